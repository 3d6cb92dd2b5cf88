package dev.baton.kafka;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import dev.baton.core.api.Access;
import dev.baton.core.api.Catalog;
import dev.baton.core.model.BarrierRequest;
import dev.baton.core.model.FeatureLevel;
import dev.baton.core.model.HistoryHolders;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Stability;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.AbortedTransaction;
import dev.baton.core.proto.AccessState;
import dev.baton.core.proto.AdoptedKafka;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.Leg;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.NodeStats;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.Topic;
import dev.baton.core.service.BoundLookups;
import dev.baton.core.service.LookupBudget;
import dev.baton.core.state.AccessTable;
import dev.baton.kafka.adopted.KafkaSide;
import dev.baton.kafka.listener.Listener;
import dev.baton.kafka.listener.PortSettings;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.DefaultEventLoop;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.MessageUtil;

/** Two one-node clusters, {@code old} and {@code fresh}, that share their logs in memory. */
final class FakeRealm implements Catalog, Scheduler, AutoCloseable {
  static final class Log {
    final BoundLookups lookups = new BoundLookups(new LookupBudget(1 << 20), Long.MIN_VALUE / 2);
    final List<Batch> batches = new ArrayList<>();
    final Set<Consumer<Batch>> watchers = new LinkedHashSet<>();
    final Map<Long, Integer> nextSequences = new HashMap<>();
    Route route;
    long startOffset;
    boolean isCompacting;
    long endOffset;
    long cleanedTo;
    Stability stability = Stability.PLAIN;
    List<AbortedTransaction> aborted = List.of();

    /** The offset that a retry is given, or -1 if the partition has forgotten it. */
    long retryOffset = -1;

    void changed(Batch appended) {
      List.copyOf(watchers).forEach(watcher -> watcher.accept(appended));
    }
  }

  final Map<String, Topic> topics = new LinkedHashMap<>();
  final Map<PartitionId, Log> logs = new HashMap<>();
  final FakeBroker old = new FakeBroker(this, 1, "old");
  final FakeBroker fresh = new FakeBroker(this, 2, "new");
  final HistoryHolders holders = new HistoryHolders();
  final AccessTable access = new AccessTable(AccessState.getDefaultInstance());
  final Set<Consumer<PartitionId>> routeWatchers = new LinkedHashSet<>();
  private final Map<String, String> realmConfigs = new HashMap<>();
  final Map<PartitionId, Route> internalRoutes = new HashMap<>();
  Route shardRoute;
  long catalogVersion;
  private AdoptedKafka adoptedKafka = AdoptedKafka.getDefaultInstance();
  int featureLevel = FeatureLevel.LATEST;

  /** How far the leaders' own routes are ahead of those that the nodes know. */
  int unheardChanges;

  long nextProducerId;
  private int nextTopic = PartitionId.FIRST_USER_TOPIC;
  private final EventLoopGroup clientLoops =
      new MultiThreadIoEventLoopGroup(2, EpollIoHandler.newFactory());
  private final EventLoop loop;
  private final List<KafkaListener> listeners = new ArrayList<>();
  final List<Throwable> failures = new CopyOnWriteArrayList<>();
  static final long REFUSAL_INDEX = 77;
  static final InetSocketAddress ANY_PORT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

  private final AtomicLong lostMs = new AtomicLong();
  private final long originNanos = System.nanoTime();
  private final AtomicLong skippedMs = new AtomicLong();
  private volatile LongSupplier clockNanos = System::nanoTime;

  FakeRealm() {
    this(false);
  }

  FakeRealm(PortSettings settings) {
    this(false, settings, Optional.empty());
  }

  FakeRealm(boolean protocolLoopServesClients) {
    this(protocolLoopServesClients, PortSettings.of(Listener.open(ANY_PORT)), Optional.empty());
  }

  FakeRealm(KafkaSide adopted) {
    this(false, PortSettings.of(Listener.open(ANY_PORT)), Optional.of(adopted));
  }

  FakeRealm(boolean protocolLoopServesClients, PortSettings settings, Optional<KafkaSide> adopted) {
    loop = protocolLoopServesClients ? clientLoops.next() : new HaltingLoop();

    for (FakeBroker broker : List.of(old, fresh)) {
      holders.apply(
          HistoryHolders.emptyReport(Member.newBuilder().setNode(broker.self().getId()).build()));
    }
    for (FakeBroker broker : List.of(old, fresh)) {
      var server = new ServerBootstrap().group(clientLoops).channel(EpollServerSocketChannel.class);
      var listener = KafkaListener.start(broker, loop, server, settings, adopted);
      listeners.add(listener);
      run(() -> broker.listenOn(listener.addresses().getFirst()));
    }
  }

  /** Returns once the client loops know of the action's effects. */
  void run(Runnable action) {
    loop.submit(
            () -> {
              action.run();
              logs.values().forEach(log -> log.changed(null));
              tellOfChange();
            })
        .syncUninterruptibly();
    clientLoops.forEach(each -> each.submit(() -> {}).syncUninterruptibly());
    // MetadataCache keeps its list of nodes for the rest of the millisecond in which it made it.
    long outdatedAtNanos = System.nanoTime() + Duration.ofMillis(1).toNanos();
    while (System.nanoTime() - outdatedAtNanos < 0) {
      Thread.onSpinWait();
    }
  }

  /** Runs the action while no client loop takes a turn. */
  void runWhileClientLoopsStall(Runnable action) {
    var stalled = new Phaser(1);
    var over = new CompletableFuture<Void>();
    for (var each : clientLoops) {
      stalled.register();
      each.execute(
          () -> {
            stalled.arrive();
            over.join();
          });
    }
    stalled.arriveAndAwaitAdvance();
    try {
      loop.submit(action).syncUninterruptibly();
    } finally {
      over.complete(null);
    }
    run(() -> {});
  }

  <T> T get(Callable<T> query) {
    return loop.submit(query).syncUninterruptibly().resultNow();
  }

  /** Waits until the condition, which is tried on the protocol loop, holds. */
  void await(Callable<Boolean> condition) throws InterruptedException {
    until(() -> get(condition));
  }

  void awaitConnections(FakeBroker broker, int atMost) throws InterruptedException {
    until(() -> connections(broker) <= atMost);
  }

  private static void until(BooleanSupplier condition) throws InterruptedException {
    Instant limit = Instant.now().plus(Duration.ofSeconds(30));
    while (!condition.getAsBoolean()) {
      if (Instant.now().isAfter(limit)) {
        throw new AssertionError("the condition never held");
      }
      Thread.sleep(5);
    }
  }

  /** Moves the clock on, as a pause of the process would. Timers keep their pace. */
  void skipMs(long ms) {
    skippedMs.addAndGet(ms);
  }

  /** From now on only {@link #skipMs} moves the clock, so a slow test misses no window. */
  void stopClock() {
    long stoppedAtNanos = System.nanoTime();
    clockNanos = () -> stoppedAtNanos;
  }

  int connections(FakeBroker broker) {
    return stats(broker).getConnections();
  }

  /** As a planned stop of the old node ends. */
  void stopOld() {
    listeners.getFirst().dismissClients();
    listeners.getFirst().close();
  }

  NodeStats stats(FakeBroker broker) {
    var stats = NodeStats.newBuilder();
    var done = new CompletableFuture<NodeStats>();
    listeners.get(broker == old ? 0 : 1).addStats(stats, () -> done.complete(stats.build()));
    return done.join();
  }

  void checkLoop() {
    if (!loop.inEventLoop()) {
      failures.add(new AssertionError("the broker was used off the protocol loop"));
    }
  }

  void createTopic(String name, int partitions) {
    run(() -> create(name, partitions, Map.of()));
  }

  void create(String name, int partitions, Map<String, String> configs) {
    grow(
        Topic.newBuilder().setNumber(nextTopic++).setName(name).putAllConfigs(configs).build(),
        partitions);
  }

  void grow(Topic topic, int partitions) {
    var grown = topic.toBuilder();
    for (int index = topic.getFirstLegsCount(); index < partitions; index++) {
      var log = new Log();
      var partition = new PartitionId(topic.getNumber(), index);
      log.route =
          Route.newBuilder()
              .setPartition(partition.packed())
              .setLeader(1)
              .setLeg(legOn(1))
              .setOpen(true)
              .build();
      logs.put(partition, log);
      announce(partition);
      grown.addFirstLegs(legOn(1));
    }
    publish(grown.build());
  }

  void publish(Topic topic) {
    topics.put(
        topic.getName(),
        topic.toBuilder().clearRealmConfigs().putAllRealmConfigs(realmConfigs).build());
    catalogVersion++;
    tellOfChange();
  }

  Log log(String topic, int index) {
    return logs.get(new PartitionId(topics.get(topic).getNumber(), index));
  }

  /** Hands the partition to the fresh node. */
  void move(String topic, int index) {
    reroute(topic, index, route -> route.setLeader(2).setLeg(legOn(2)).setLeaderEpoch(5));
  }

  /** Sets what the old node gets back for each group request that it forwards. */
  void answerGroupsWith(ApiMessage response, int version) {
    var bytes = MessageUtil.toByteBufferAccessor(response, (short) version).buffer();
    run(() -> old.groupReply = Reply.newBuilder().setGroup(ByteString.copyFrom(bytes)).build());
  }

  /** Hands every group shard to the fresh node. */
  void moveGroups() {
    leadGroupsAt(2);
  }

  void leadGroupsAt(int node) {
    run(
        () -> {
          shardRoute = Route.newBuilder().setLeader(node).setOpen(true).build();
          IntStream.range(0, PartitionId.GROUP_SHARDS)
              .forEach(shard -> announce(new PartitionId(PartitionId.GROUPS_TOPIC, shard)));
        });
  }

  void reroute(String topic, int index, UnaryOperator<Route.Builder> change) {
    run(
        () -> {
          Log log = log(topic, index);
          log.route =
              change.apply(log.route.toBuilder()).setVersion(log.route.getVersion() + 1).build();
          var partition = new PartitionId(topics.get(topic).getNumber(), index);
          announce(partition);
        });
  }

  Reply apply(PartitionId partition, Request request) {
    Log log = logs.get(partition);
    var reply = Reply.newBuilder().setOffset(log.endOffset);
    if (log.isCompacting && request.getBarrier().getBeforeTrimTo() > 0) {
      return Replies.of(Status.NOT_YET);
    } else if (request.getWrite().hasTrim()) {
      long before = request.getWrite().getTrim().getBeforeOffset();
      if (before > log.endOffset) {
        return Replies.of(Status.OFFSET_OUT_OF_RANGE);
      }
      log.startOffset = Math.max(log.startOffset, before);
      log.changed(null);
    } else if (request.hasFindRetry() && !isRetry(log, request.getFindRetry())) {
      return Reply.newBuilder().setStatus(Status.REFUSED).setRefusedAtIndex(REFUSAL_INDEX).build();
    } else if (request.hasFindRetry() || isRetry(log, request.getWrite().getRecords())) {
      reply
          .setOffset(log.retryOffset)
          .setPresumedRetry(log.retryOffset < 0)
          .setStoredBefore(log.endOffset);
    } else if (request.getWrite().getRecords().getTooFar().getUntilMs() > wallClockMs()) {
      return Replies.refused(request.getWrite().getRecords().getTooFar().getRefusal());
    } else if (request.hasWrite() && !append(log, request.getWrite().getRecords())) {
      return Replies.of(Status.SEQUENCE_GAP);
    }
    if (request.hasBarrier()) {
      reply.setRouteVersion(log.route.getVersion() + unheardChanges);
    }
    reply.setStartOffset(log.startOffset);
    return log.lookups.onAnswer(BarrierRequest.of(request), reply.build(), old.scheduler().nowMs());
  }

  void tellOfChange() {
    old.changeListener.run();
    fresh.changeListener.run();
  }

  private void announce(PartitionId partition) {
    routeWatchers.forEach(watcher -> watcher.accept(partition));
  }

  private static boolean isRetry(Log log, Records records) {
    int next = log.nextSequences.getOrDefault(records.getProducerId(), 0);
    return records.hasProducerId() && records.getFirstSequence() < next;
  }

  static boolean append(Log log, Records records) {
    if (records.hasProducerId()) {
      int expected = log.nextSequences.getOrDefault(records.getProducerId(), 0);
      if (records.getFirstSequence() != expected) {
        return false;
      }
      log.nextSequences.put(records.getProducerId(), expected + records.getCount());
    }
    log.batches.add(
        Batch.newBuilder()
            .setBaseOffset(log.endOffset)
            .setCount(records.getCount())
            .setLeaderEpoch(log.route.getLeaderEpoch())
            .setMaxTimestamp(records.getMaxTimestamp())
            .setPayload(ByteString.copyFrom(records.getPayload().toByteArray()))
            .build());
    log.endOffset += records.getCount();
    log.changed(log.batches.getLast());
    return true;
  }

  private static Leg legOn(int node) {
    return Leg.newBuilder().addMembers(Member.newBuilder().setNode(node)).build();
  }

  @Override
  public long realmId() {
    return 0x1234_5678_9ABCL;
  }

  @Override
  public long version() {
    return catalogVersion;
  }

  void beginAdoption() {
    run(
        () -> {
          adoptedKafka = AdoptedKafka.newBuilder().setClusterId("theirs").build();
          catalogVersion++;
          tellOfChange();
        });
  }

  void retireKafka() {
    run(
        () -> {
          adoptedKafka = adoptedKafka.toBuilder().setRetired(true).build();
          catalogVersion++;
        });
  }

  @Override
  public AdoptedKafka adoptedKafka() {
    return adoptedKafka;
  }

  void lowerLevelTo(int level) {
    run(
        () -> {
          featureLevel = level;
          catalogVersion++;
        });
  }

  @Override
  public int featureLevel() {
    return featureLevel;
  }

  @Override
  public Collection<Topic> topics() {
    return topics.values();
  }

  @Override
  public Topic topic(String name) {
    return topics.get(name);
  }

  @Override
  public Topic topic(int number) {
    return topics().stream().filter(topic -> topic.getNumber() == number).findAny().orElse(null);
  }

  @Override
  public Map<String, String> realmConfigs() {
    return realmConfigs;
  }

  @Override
  public Access access() {
    return access;
  }

  @Override
  public long nowMs() {
    return (clockNanos.getAsLong() - originNanos) / 1_000_000 + skippedMs.get();
  }

  @Override
  public long lostMs() {
    return lostMs.get();
  }

  @Override
  public void addLostTime(long ms) {
    lostMs.addAndGet(ms);
  }

  @Override
  public long wallClockMs() {
    return System.currentTimeMillis();
  }

  @Override
  public Timer after(long delayMs, Runnable action) {
    checkLoop();
    var future = loop.schedule(() -> guard(action), delayMs, MILLISECONDS);
    return () -> future.cancel(false);
  }

  @Override
  public void soon(Runnable action) {
    checkLoop();
    loop.execute(() -> guard(action));
  }

  /** As on a node, whatever a task throws is a failure of the whole. */
  private final class HaltingLoop extends DefaultEventLoop {
    @Override
    public void execute(Runnable task) {
      super.execute(() -> guard(task));
    }
  }

  private void guard(Runnable action) {
    try {
      action.run();
    } catch (RuntimeException e) {
      failures.add(e);
    }
  }

  @Override
  public void close() {
    listeners.forEach(KafkaListener::close);
    clientLoops.shutdownGracefully(0, 1_000, MILLISECONDS).syncUninterruptibly();
    loop.shutdownGracefully(0, 1_000, MILLISECONDS).syncUninterruptibly();
    if (!failures.isEmpty()) {
      throw new AssertionError("the protocol loop failed", failures.getFirst());
    }
  }
}
