package dev.baton.kafka.mirror;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import dev.baton.core.api.Broker;
import dev.baton.core.model.PartitionId;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.HistoryReport;
import dev.baton.core.proto.Route;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the client loops' {@link Mirror}s up to date. It belongs to the protocol loop.
 *
 * <p>A turn's updates become visible to all loops at one instant. So what a client has been told on
 * one connection is known on its next, whichever loop has that.
 */
public final class Publisher implements AutoCloseable {
  /**
   * How old the view of the nodes may get. Looking at all of them takes longer in a large realm.
   */
  private static final long LOOK_MS = 25;

  private static final int NODES_PER_MS_OF_AGE = 4;

  /** How long a node is watched for silence after a client loop has asked. */
  static final long SUSPICION_MS = 1_000;

  /** Replication does not wait for a client loop that stalls, so its batches must not pile up. */
  private static final long MAX_UNTAKEN_BATCH_BYTES = 8 << 20;

  private static final int OVERHEAD_BYTES_PER_BATCH = 128;

  /** One client loop, as the protocol loop sees it. */
  final class Subscriber {
    final BatchChunks chunks = new BatchChunks();
    private final Queue<Update> updates = new ConcurrentLinkedQueue<>();
    private final Runnable wake;
    private final List<Runnable> events = new ArrayList<>();
    private long postedBatchBytes;
    private volatile long takenBatchBytes;
    private int dependentClients;
    private boolean leaseLapsed;

    private Subscriber(Runnable wake) {
      this.wake = wake;
    }

    /** Has the event run on the client loop, which by then knows all that this loop does now. */
    void post(Runnable event) {
      events.add(event);
      publishSoon();
    }

    /**
     * Counts a batch that is about to be posted, unless it is large or the client loop far behind.
     */
    boolean takesBatch(int payloadBytes) {
      if (payloadBytes > BatchChunks.CHUNK_BYTES
          || postedBatchBytes - takenBatchBytes >= MAX_UNTAKEN_BATCH_BYTES) {
        return false;
      }
      postedBatchBytes += payloadBytes + OVERHEAD_BYTES_PER_BATCH;
      return true;
    }

    /** For the client loop. */
    @Nullable Update poll() {
      Update next = updates.peek();
      if (next == null || next.number() > published) {
        return null;
      }
      takenBatchBytes = next.postedBatchBytes();
      return updates.poll();
    }

    /** For the client loop. */
    boolean isStarved() {
      return starved;
    }

    /** For the client loop. */
    boolean isOutOfCredit() {
      return outOfCredit;
    }

    void setDependentClients(int connections) {
      dependentClients = connections;
      broker.setDependentClients(subscribers.stream().mapToInt(it -> it.dependentClients).sum());
    }

    void setLeaseLapsed(boolean lapsed) {
      leaseLapsed = lapsed;
      broker.setLeaseLapsed(subscribers.stream().anyMatch(it -> it.leaseLapsed));
    }

    void suspect(int node) {
      suspectedAtMs.put(node, broker.scheduler().nowMs());
      look();
    }

    private void queue(long number, List<Route> changedRoutes, List<HistoryReport> newReports) {
      updates.add(
          new Update(
              number,
              catalog,
              nodes,
              changedRoutes,
              newReports,
              new ArrayList<>(events),
              postedBatchBytes));
      events.clear();
    }
  }

  private final Broker broker;
  private final Executor protocolLoop;
  private final ReadRoom readRoom;
  private final List<Subscriber> subscribers = new ArrayList<>();
  private final List<Subscriber> toWake = new ArrayList<>();
  private final Map<Integer, Long> suspectedAtMs = new HashMap<>();
  private final Broker.Watch routeWatch;
  private final Runnable publishIfDue = this::publishIfDue;
  private CatalogSnapshot catalog;
  private NodesSnapshot nodes;
  private final List<Route> routes = new ArrayList<>();
  private final List<HistoryReport> reports = new ArrayList<>();
  private final Consumer<HistoryReport> onReport = this::onReport;
  private Scheduler.Timer nextLook = () -> {};
  private Runnable starvationListener = () -> {};
  private boolean changedForAll;
  private boolean due;
  private volatile long published;
  private volatile boolean starved;
  private volatile boolean outOfCredit;

  public Publisher(Broker broker, Executor protocolLoop, ReadRoom readRoom) {
    this.readRoom = readRoom;
    this.broker = broker;
    this.protocolLoop = protocolLoop;
    this.catalog = CatalogSnapshot.of(broker.catalog());
    this.nodes = NodesSnapshot.of(broker, Set.of());
    this.routeWatch = broker.watchRoutes(this::onRouteChanged);
    broker.holders().onReport(onReport);
    broker.onUrgentChange(this::onUrgentChange);
    keepLooking();
  }

  /** A mirror that only this loop may use. */
  public Mirror mirrorOn(ScheduledExecutorService loop, LongSupplier nanos) {
    var scheduler = new LoopScheduler(loop, broker.scheduler(), nanos, protocolLoop);
    var toProtocol =
        new TaskQueue(
            loop,
            tasks -> {
              var sent = new ArrayList<>(tasks);
              TaskQueue.offer(protocolLoop, () -> PartitionCall.runAll(broker, sent));
            });
    return new Mirror(
        broker,
        scheduler,
        toProtocol,
        readRoom,
        new Update(
            published,
            catalog,
            nodes,
            List.copyOf(broker.routes()),
            broker.holders().completeReports(),
            List.of(),
            0),
        catchUp -> subscribe(() -> TaskQueue.offer(loop, catchUp)));
  }

  /** The one listener hears before the mirrors do that the node is starved. */
  public void onStarved(Runnable listener) {
    starvationListener = listener;
  }

  @Override
  public void close() {
    routeWatch.cancel();
    broker.holders().stopTelling(onReport);
    nextLook.cancel();
    broker.onUrgentChange(() -> {});
  }

  private Subscriber subscribe(Runnable wake) {
    subscribers.add(new Subscriber(wake));
    return subscribers.getLast();
  }

  private void onRouteChanged(PartitionId partition) {
    routes.add(requireNonNull(broker.route(partition)));
    changedForAll = true;
    publishSoon();
  }

  private void onReport(HistoryReport report) {
    reports.add(report);
    changedForAll = true;
    publishSoon();
  }

  private void onUrgentChange() {
    if (broker.isStarved()) {
      starved = true;
      starvationListener.run();
    }
    look();
  }

  private void keepLooking() {
    long ageMs = LOOK_MS + nodes.nodes().size() / NODES_PER_MS_OF_AGE;
    nextLook = broker.scheduler().after(ageMs, this::keepLooking);
    look();
  }

  /** Publishes at once, as a starved loop's turn can last for seconds. */
  private void look() {
    starved = broker.isStarved();
    outOfCredit = broker.isOutOfCredit();
    long nowMs = broker.scheduler().nowMs();
    Set<Integer> silent = suspectedAtMs.keySet().stream().filter(broker::isSilent).collect(toSet());
    suspectedAtMs
        .entrySet()
        .removeIf(it -> !silent.contains(it.getKey()) && nowMs - it.getValue() > SUSPICION_MS);
    var latest = NodesSnapshot.of(broker, silent);
    if (!latest.equals(nodes)) {
      nodes = latest;
      changedForAll = true;
    }
    publish();
  }

  private void publishSoon() {
    if (!due) {
      due = true;
      broker.scheduler().soon(publishIfDue);
    }
  }

  private void publishIfDue() {
    due = false;
    publish();
  }

  private void publish() {
    CatalogSnapshot latest = catalog.following(broker.catalog());
    changedForAll |= !latest.equals(catalog);
    catalog = latest;
    List<Route> changedRoutes = List.copyOf(routes);
    routes.clear();
    List<HistoryReport> newReports = List.copyOf(reports);
    reports.clear();
    long number = published + 1;
    for (Subscriber subscriber : subscribers) {
      if (changedForAll || !subscriber.events.isEmpty()) {
        subscriber.queue(number, changedRoutes, newReports);
        toWake.add(subscriber);
      }
    }
    changedForAll = false;
    published = number;
    toWake.forEach(subscriber -> subscriber.wake.run());
    toWake.clear();
  }
}
