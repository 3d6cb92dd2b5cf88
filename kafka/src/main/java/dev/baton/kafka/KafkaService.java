package dev.baton.kafka;

import dev.baton.core.api.Broker;
import dev.baton.core.model.BarrierRequest.AwaitEarlierWrites;
import dev.baton.core.model.Gather;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.NodeStats;
import dev.baton.groups.AnswerRooms;
import dev.baton.groups.GroupApi;
import dev.baton.kafka.adopted.KafkaSide;
import dev.baton.kafka.listener.PortSettings;
import dev.baton.kafka.memory.Limits;
import dev.baton.kafka.memory.ProcessMemory;
import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.mirror.Publisher;
import dev.baton.kafka.mirror.ReadRoom;
import dev.baton.kafka.mirror.TaskQueue;
import dev.baton.kafka.quota.TokenBuckets;
import dev.baton.kafka.rejoin.FetchPauses;
import dev.baton.kafka.roster.ClientLists;
import dev.baton.kafka.roster.Roster;
import dev.baton.kafka.shedding.SharedByLoops;
import dev.baton.kafka.socket.Platform;
import dev.baton.kafka.socket.Stalls;
import dev.baton.kafka.stranding.ArrivalWatch;
import dev.baton.kafka.stranding.SentClients;
import dev.baton.kafka.transaction.WakeUps;
import dev.baton.kafka.wire.Acceptor;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicLong;

/**
 * All of a node's Kafka port above its sockets, which the simulator runs too. Each client loop
 * serves its own connections, with a {@link Mirror} of the broker. Only writes, reads from the
 * store and coordinators' requests reach the protocol loop.
 */
public final class KafkaService implements AutoCloseable {
  /**
   * The event loops that a request passes.
   *
   * @param accepting those that take new connections
   */
  public record Loops(
      ScheduledExecutorService protocol,
      List<? extends ScheduledExecutorService> clients,
      List<? extends ScheduledExecutorService> accepting) {}

  private final ScheduledExecutorService protocolLoop;
  private final Publisher publisher;
  private final Map<Executor, ClientServices> services = new LinkedHashMap<>();
  private final ClientServices.Shared shared;
  private final Acceptor acceptor;
  private final Stalls stalls;
  private final ArrivalWatch arrivals;

  /** Call it off the event loops, once the node may serve. */
  public KafkaService(Broker broker, Loops loops, Platform platform, PortSettings settings) {
    this(broker, loops, platform, settings, Optional.empty());
  }

  KafkaService(
      Broker broker,
      Loops loops,
      Platform platform,
      PortSettings settings,
      Optional<KafkaSide> adopted) {
    protocolLoop = loops.protocol();
    var all = new ArrayList<ScheduledExecutorService>(loops.clients());
    all.addAll(loops.accepting());
    all.add(protocolLoop);
    stalls = new Stalls(all, platform.bootNanos(), broker.scheduler()::lostMs);
    var roster = new Roster(ProcessMemory.PLAN);
    shared =
        new ClientServices.Shared(
            settings,
            adopted,
            on(protocolLoop, () -> new GroupApi(broker)),
            new AnswerRooms(broker.scheduler(), ProcessMemory.PLAN),
            new SharedByLoops(loops.clients().size(), broker.scheduler()::nowMs),
            new FetchPauses(broker.scheduler()::nowMs),
            roster,
            new ClientLists(roster),
            on(protocolLoop, () -> new SentClients(broker.self().getCluster())),
            new WakeUps(),
            stalls,
            new TokenBuckets(),
            platform.nanos(),
            new AtomicLong());
    var readRoom = new ReadRoom(Limits.NODE_READ_BYTES);
    publisher = on(protocolLoop, () -> new Publisher(broker, protocolLoop, readRoom));
    var handlers = new LinkedHashMap<ScheduledExecutorService, Acceptor.Handlers>();
    for (ScheduledExecutorService loop : loops.clients()) {
      Mirror mirror = on(protocolLoop, () -> publisher.mirrorOn(loop, platform.nanos()));
      ClientServices own = on(loop, () -> new ClientServices(mirror, shared, loop));
      services.put(loop, own);
      handlers.put(loop, own.handlers());
    }
    acceptor =
        new Acceptor(handlers, protocolLoop, broker.scheduler()::nowMs, platform.random(), stalls);
    arrivals = new ArrivalWatch(broker, shared.roster(), shared.sent());
  }

  /** Lets the broker ask about clients. Call it once connections can come. */
  public void attachTo(Broker broker) {
    protocolLoop.execute(
        () -> {
          broker.setIntake(this::afterUnreadWrites);
          broker.onRejoinNotice(shared.pauses()::begin);
          arrivals.start();
          shared.lists().start(broker);
          broker.setClientPort(
              new ClientInquiries(broker, protocolLoop, shared, arrivals, services));
        });
  }

  public Acceptor acceptor() {
    return acceptor;
  }

  /** See {@link Publisher#onStarved}. */
  public void onStarved(Runnable listener) {
    protocolLoop.execute(
        () ->
            publisher.onStarved(
                () -> {
                  listener.run();
                  acceptor.hangUpInMidTurn();
                }));
  }

  /** Visits each client loop, one after another, and ends on the protocol loop. */
  void addStats(NodeStats.Builder stats, Runnable done) {
    stats.setDeferredRequests(acceptor.deferredRequests());
    stats.setFetchedBytes(acceptor.counts().fetchedBytes());
    CompletableFuture<Void> visits = CompletableFuture.completedFuture(null);
    for (var each : services.entrySet()) {
      visits = visits.thenRunAsync(() -> each.getValue().addStats(stats), each.getKey());
    }
    var _ = visits.whenComplete((_, _) -> protocolLoop.execute(done));
  }

  Optional<String> whyRefusing() {
    return services.values().stream().flatMap(own -> own.whyRefusing().stream()).findAny();
  }

  /** The latch opens once producers have their last answers. */
  CountDownLatch dismissClients() {
    var answered = new CountDownLatch(services.size());
    services.forEach(
        (loop, own) -> TaskQueue.offer(loop, () -> own.clients().dismissAll(answered::countDown)));
    return answered;
  }

  @Override
  public void close() {
    stalls.close();
    protocolLoop.execute(arrivals::close);
    protocolLoop.execute(shared.lists()::close);
    services.forEach((loop, own) -> loop.execute(own::close));
    protocolLoop.execute(publisher::close);
  }

  private void afterUnreadWrites(
      PartitionId partition, AwaitEarlierWrites question, Runnable done) {
    var gather = new Gather();
    services.forEach(
        (loop, own) -> {
          gather.partStarted();
          TaskQueue.offer(
              loop, () -> own.unreadWrites().await(partition, question, gather::partDone));
        });
    gather.then(done);
  }

  private static <T> T on(ExecutorService loop, Callable<T> work) {
    try {
      return loop.submit(work).get();
    } catch (ExecutionException e) {
      throw new IllegalStateException("the Kafka port failed to start", e.getCause());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted while the Kafka port started", e);
    }
  }
}
