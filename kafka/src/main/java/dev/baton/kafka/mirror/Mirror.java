package dev.baton.kafka.mirror;

import dev.baton.core.api.Broker;
import dev.baton.core.api.Broker.Reading;
import dev.baton.core.api.Broker.Watch;
import dev.baton.core.api.Catalog;
import dev.baton.core.api.RealmView;
import dev.baton.core.model.HistoryHolders;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.PartitionMap;
import dev.baton.core.model.Routes;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Topic;
import dev.baton.groups.routing.CoordinatorLocator;
import dev.baton.kafka.mirror.ReadRoom.Loan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Broker}, for one client loop. What it knows of the realm is a copy, a moment old, as
 * any node's is. Requests go to the protocol loop in order, and by the time of each reply the copy
 * shows all that the broker did then.
 */
public final class Mirror implements RealmView {
  /** Asks the broker something, on the protocol loop. */
  public interface Question<T> {
    void ask(Broker broker, Consumer<T> answer);
  }

  private static final int CALLS_PER_SAMPLE = 64;

  /** Only the protocol loop uses it. */
  private final Broker broker;

  private final LoopScheduler scheduler;
  private final TaskQueue toProtocol;
  private final ReadRoom readRoom;
  private final Publisher.Subscriber subscriber;
  private final PartitionMap<Route> routes = new PartitionMap<>();
  private final HistoryHolders holders = new HistoryHolders();
  private final Int2ObjectHashMap<NodeInfo> nodesById = new Int2ObjectHashMap<>();
  private final Int2ObjectHashMap<NodeInfo> brokersById = new Int2ObjectHashMap<>();
  private final Map<Integer, Long> suspectedAtMs = new HashMap<>();
  private final List<Consumer<PartitionId>> routeListeners = new ArrayList<>();
  private Runnable cutOffListener = () -> {};
  private volatile CatalogSnapshot catalog;
  private final Map<Integer, Long> brokersSinceMs = new HashMap<>();
  private NodesSnapshot nodes;
  private long brokersChangedAtMs = Long.MIN_VALUE;
  private long calls;
  private int usualCallMs;

  Mirror(
      Broker broker,
      LoopScheduler scheduler,
      TaskQueue toProtocol,
      ReadRoom readRoom,
      Update first,
      Function<Runnable, Publisher.Subscriber> subscribe) {
    this.broker = broker;
    this.scheduler = scheduler;
    this.toProtocol = toProtocol;
    this.readRoom = readRoom;
    this.catalog = first.catalog();
    this.nodes = first.nodes();
    indexNodes();
    first.routes().forEach(route -> routes.put(Routes.partition(route), route));
    first.reports().forEach(holders::apply);
    this.subscriber = subscribe.apply(this::catchUp);
  }

  /** Takes all that the protocol loop has published, and runs the actions that waited for it. */
  public void catchUp() {
    for (Update update = subscriber.poll(); update != null; update = subscriber.poll()) {
      Update next = update;
      scheduler.guard(() -> apply(next));
    }
  }

  /** The one way to the protocol loop. Whatever crosses must not change afterwards. */
  public <T> void ask(Question<T> question, Consumer<T> then) {
    toProtocol.execute(
        () -> question.ask(broker, answer -> subscriber.post(() -> then.accept(answer))));
  }

  /** Runs the action on this mirror's loop. */
  public void fromAnyThread(Runnable action) {
    scheduler.fromAnyThread(action);
  }

  /** Runs the action once the protocol loop has taken up all that was asked of it before. */
  public void afterRoundTrip(Runnable action) {
    toProtocol.execute(() -> subscriber.post(action));
  }

  /** See {@link Broker#call}. */
  public void call(PartitionId partition, Request request, Consumer<Reply> done) {
    toProtocol.execute(
        new PartitionCall(
            broker,
            subscriber,
            partition,
            request,
            calls++ % CALLS_PER_SAMPLE == 0 ? timed(done) : done));
  }

  /** How long calls have lately taken. It follows the median, by a millisecond at a time. */
  public int usualCallMs() {
    return usualCallMs;
  }

  public ReadRoom readRoom() {
    return readRoom;
  }

  /** See {@link ReadRoom#lend}. */
  public void awaitRoom(long bytes, boolean ahead, Consumer<Loan> granted) {
    readRoom.lend(bytes, ahead, scheduler::fromAnyThread, granted);
  }

  /** See {@link Broker#read}. The payloads last until the caller releases the loan. */
  public void read(
      PartitionId partition, long offset, int maxBytes, Loan loan, Consumer<Reading> done) {
    ask((core, answer) -> core.read(partition, offset, maxBytes, loan, answer), done);
  }

  /**
   * The same for a search, which waits for room ahead of consumers. So few may run at a time. The
   * payloads last only until {@code done} returns.
   */
  public void read(PartitionId partition, long offset, int maxBytes, Consumer<Reading> done) {
    search(
        maxBytes,
        true,
        loan -> (core, answer) -> core.read(partition, offset, maxBytes, loan, answer),
        done);
  }

  /** The same for batches that this node may not have, or not yet. */
  public void readHereOrAtLeader(
      PartitionId partition, long offset, int maxBytes, Consumer<Reading> done) {
    search(
        Math.max(maxBytes, ReadRoom.USUAL_READ_BYTES),
        true,
        loan ->
            (core, answer) -> {
              if (core.endOffset(partition) > offset) {
                core.read(partition, offset, maxBytes, loan, answer);
              } else {
                core.readAtLeader(partition, offset, maxBytes, loan, answer);
              }
            },
        done);
  }

  /** As {@link #readByTimeInTurn}, but ahead of consumers. */
  public void readByTime(
      PartitionId partition, long offset, long timestamp, Consumer<Reading> done) {
    search(ReadRoom.USUAL_READ_BYTES, true, byTime(partition, offset, timestamp), done);
  }

  /** See {@link Broker#readByTime}. The payload lasts only until {@code done} returns. */
  public void readByTimeInTurn(
      PartitionId partition, long offset, long timestamp, Consumer<Reading> done) {
    search(ReadRoom.USUAL_READ_BYTES, false, byTime(partition, offset, timestamp), done);
  }

  /**
   * See {@link Broker#watch}. The watcher first hears the bounds as they are. Batches go to {@code
   * onBatch} instead, which must evict each in time.
   */
  public Watch watch(PartitionId partition, Broker.Watcher watcher, Consumer<CachedBatch> onBatch) {
    var forwarder = new WatchForwarder(subscriber, watcher, onBatch);
    toProtocol.execute(() -> forwarder.start(broker, partition));
    return () -> toProtocol.execute(forwarder::cancel);
  }

  /** Known in mid-turn, as a starved loop takes seconds to come to the next update. */
  public boolean isStarved() {
    return subscriber.isStarved();
  }

  /** See {@link Broker#isOutOfCredit}. */
  public boolean isOutOfCredit() {
    return subscriber.isOutOfCredit();
  }

  /** The one listener hears as soon as the node is cut off. */
  public void onCutOff(Runnable listener) {
    cutOffListener = listener;
  }

  /**
   * The nodes that Metadata may have left out within that time, which is at most that of a listing.
   * The protocol loop may already take one for a broker that this copy does not.
   */
  public Set<Integer> latelyUnnamed(long withinMs) {
    long nowMs = scheduler().nowMs();
    brokersSinceMs
        .values()
        .removeIf(sinceMs -> nowMs - sinceMs >= CoordinatorLocator.LONGEST_LISTING_MS);
    return nodes.nodes().stream()
        .map(NodeInfo::getId)
        .filter(
            node ->
                broker(node) == null
                    || nowMs - withinMs < brokersSinceMs.getOrDefault(node, Long.MIN_VALUE))
        .collect(Collectors.toUnmodifiableSet());
  }

  /** When a node last became a broker, or ceased to be one. */
  public long brokersChangedAtMs() {
    return brokersChangedAtMs;
  }

  private void noteNewBrokers(NodesSnapshot next) {
    if (next.brokers().size() != brokersById.size()) {
      brokersChangedAtMs = scheduler().nowMs();
    }
    for (NodeInfo node : next.brokers()) {
      if (!brokersById.containsKey(node.getId())) {
        brokersChangedAtMs = scheduler().nowMs();
        brokersSinceMs.put(node.getId(), brokersChangedAtMs);
      }
    }
  }

  /** This loop's part of {@link Broker#setDependentClients}. */
  public void setDependentClients(int connections) {
    toProtocol.execute(() -> subscriber.setDependentClients(connections));
  }

  /** This loop's part of {@link Broker#setLeaseLapsed}. */
  public void setLeaseLapsed(boolean lapsed) {
    toProtocol.execute(() -> subscriber.setLeaseLapsed(lapsed));
  }

  @Override
  public NodeInfo self() {
    return nodes.self();
  }

  @Override
  public long incarnation() {
    return nodes.incarnation();
  }

  @Override
  public Scheduler scheduler() {
    return scheduler;
  }

  /** Any thread may ask. */
  @Override
  public Catalog catalog() {
    return catalog;
  }

  @Override
  public List<NodeInfo> brokers() {
    return nodes.brokers();
  }

  @Override
  public @Nullable NodeInfo broker(int id) {
    return brokersById.get(id);
  }

  @Override
  public List<NodeInfo> sheddingBrokers() {
    return nodes.shedding();
  }

  @Override
  public List<NodeInfo> stalledBrokers() {
    return nodes.stalled();
  }

  /** See {@link Broker#departedNodes}. */
  public List<Integer> departedNodes() {
    return nodes.departed();
  }

  @Override
  public @Nullable NodeInfo node(int id) {
    return nodesById.get(id);
  }

  @Override
  public @Nullable Route route(PartitionId partition) {
    return routes.get(partition);
  }

  @Override
  public HistoryHolders holders() {
    return holders;
  }

  @Override
  public Set<PartitionId> lostLeads() {
    return nodes.lostLeads();
  }

  @Override
  public boolean isVacating() {
    return nodes.vacating();
  }

  @Override
  public boolean isDraining() {
    return nodes.draining();
  }

  @Override
  public boolean isAboutToStop() {
    return nodes.aboutToStop();
  }

  @Override
  public boolean isSlow() {
    return nodes.slow();
  }

  @Override
  public boolean isCutOff() {
    return nodes.cutOff();
  }

  @Override
  public boolean isIsolated() {
    return nodes.isolated();
  }

  /** Whether it was starved when it last said if it is cut off. */
  public boolean wasStarved() {
    return nodes.starved();
  }

  @Override
  public boolean isSilent(int node) {
    long nowMs = scheduler.nowMs();
    Long askedAtMs = suspectedAtMs.get(node);
    if (askedAtMs == null || nowMs - askedAtMs > Publisher.SUSPICION_MS / 2) {
      suspectedAtMs.put(node, nowMs);
      toProtocol.execute(() -> subscriber.suspect(node));
    }
    return nodes.silent().contains(node);
  }

  @Override
  public Watch watchRoutes(Consumer<PartitionId> listener) {
    routeListeners.add(listener);
    return () -> routeListeners.remove(listener);
  }

  private static Function<Loan, Question<Reading>> byTime(
      PartitionId partition, long offset, long timestamp) {
    return loan -> (core, answer) -> core.readByTime(partition, offset, timestamp, loan, answer);
  }

  private void search(
      long bytes, boolean ahead, Function<Loan, Question<Reading>> read, Consumer<Reading> done) {
    awaitRoom(
        bytes,
        ahead,
        loan ->
            ask(
                read.apply(loan),
                reading -> {
                  if (reading.batches().isEmpty() && loan.refusedCost() > 0) {
                    search(loan.refusedCost(), true, read, done);
                  } else {
                    done.accept(reading);
                  }
                  loan.release();
                }));
  }

  @SuppressWarnings("ReferenceEquality") // The publisher keeps a snapshot until something changes.
  private void apply(Update update) {
    if (update.catalog() != catalog) {
      forgetRoutesOfDeletedTopics(update.catalog());
      catalog = update.catalog();
    }
    boolean wasCutOff = nodes.cutOff();
    Set<PartitionId> lostBefore = nodes.lostLeads();
    if (update.nodes() != nodes) {
      noteNewBrokers(update.nodes());
      nodes = update.nodes();
      indexNodes();
    }
    if (!update.reports().isEmpty()) {
      update.reports().forEach(holders::apply);
    }
    if (!update.routes().isEmpty()) {
      reroute(update.routes());
    }
    if (nodes.lostLeads() != lostBefore) {
      nodes.lostLeads().stream()
          .filter(partition -> !lostBefore.contains(partition))
          .forEach(partition -> routeListeners.forEach(listener -> listener.accept(partition)));
    }
    if (nodes.cutOff() && !wasCutOff) {
      cutOffListener.run();
    }
    update.events().forEach(Runnable::run);
  }

  /** Listeners hear of each route in turn, as they may tell an election from a handoff. */
  private void reroute(List<Route> changed) {
    // The catalog may already show partitions whose first routes come later in the list.
    changed.forEach(route -> routes.computeIfAbsent(Routes.partition(route), _ -> route));
    for (Route route : changed) {
      PartitionId partition = Routes.partition(route);
      routes.put(partition, route);
      routeListeners.forEach(listener -> listener.accept(partition));
      if (route.getDeleted()) {
        routes.remove(partition);
      }
    }
  }

  private void forgetRoutesOfDeletedTopics(Catalog latest) {
    for (Topic topic : catalog.topics()) {
      if (latest.topic(topic.getNumber()) == null) {
        for (int index = 0; index < topic.getFirstLegsCount(); index++) {
          var partition = new PartitionId(topic.getNumber(), index);
          routes.remove(partition);
          scheduler.soon(() -> routeListeners.forEach(listener -> listener.accept(partition)));
        }
      }
    }
  }

  private Consumer<Reply> timed(Consumer<Reply> done) {
    long startMs = scheduler.nowMs();
    return reply -> {
      usualCallMs += Long.signum(scheduler.nowMs() - startMs - usualCallMs);
      done.accept(reply);
    };
  }

  private void indexNodes() {
    nodesById.clear();
    brokersById.clear();
    nodes.nodes().forEach(node -> nodesById.put(node.getId(), node));
    nodes.brokers().forEach(node -> brokersById.put(node.getId(), node));
  }
}
