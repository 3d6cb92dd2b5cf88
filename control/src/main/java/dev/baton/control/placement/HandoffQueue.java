package dev.baton.control.placement;

import static java.util.Objects.requireNonNull;

import dev.baton.control.placement.Windows.Kind;
import dev.baton.control.placement.Windows.Window;
import dev.baton.core.leg.Host;
import dev.baton.core.model.PartitionId;
import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.Plan;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Seats;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.Stream;
import org.agrona.collections.Int2IntCounterMap;
import org.jspecify.annotations.Nullable;

/**
 * A controller's one queue of handoffs. Planners only propose. The queue sends each plan when its
 * nodes have a place for it ({@link Windows}), by priority and then in the order of proposal.
 *
 * <p>A proposal waits in the line of the window that was last closed to it, so a node that is slow
 * holds up only the handoffs that it takes part in. Each round of the controller replaces all
 * proposals, and makes enough of them for many turns of the windows.
 */
public final class HandoffQueue {
  /** A limit that is no node's, such as an operator's. */
  public interface Gate {
    Gate OPEN = () -> true;

    boolean isOpen();

    default void onPassed() {}

    default boolean acceptsFullNodes() {
      return false;
    }

    /** What its handoffs have yet to bring, as a percentage of what they have brought. */
    default int percentToCome() {
      return Integer.MAX_VALUE;
    }
  }

  /** Each priority may propose for so many partitions in a round, or for this part of all. */
  private static final int MIN_PROPOSALS = 1_000;

  private static final int PART_PROPOSED = 8;

  /** No event marks when clients have followed, a node has room again, or a gate opens. */
  private static final long TICK_MS = 20;

  /** Bounds the work of one look at a line whose proposals all wait for other windows. */
  private static final int MAX_PASSED_OVER = 4;

  /** The proposals of one priority. */
  private static final class Lane {
    /** No line is empty. */
    final Map<Window, Queue<Proposal>> lines = new LinkedHashMap<>();

    final Int2IntCounterMap proposedByLeader = new Int2IntCounterMap(0);
    int proposed;

    void add(Window window, Proposal proposal) {
      lines
          .computeIfAbsent(
              window, _ -> new PriorityQueue<>(Comparator.comparingLong(Proposal::number)))
          .add(proposal);
    }
  }

  private final Host host;
  private final PlacementClient client;
  private final Runnable lookAgain;
  private final LeadWindows leadWindows;
  private final Windows windows;
  private final Map<Priority, Lane> lanes = new EnumMap<>(Priority.class);
  private final Map<Priority, Gate> gates = new EnumMap<>(Priority.class);
  private final Map<PartitionId, Proposal> waiting = new HashMap<>();
  private Scheduler.@Nullable Timer tick;
  private DiskReports sizes = DiskReports.NONE;
  private boolean isDueSoon;
  private long proposals;

  /** {@code lookAgain} asks for a round, once a priority that had more to propose has run dry. */
  public HandoffQueue(Host host, PlacementClient client, Runnable lookAgain) {
    this.host = host;
    this.client = client;
    this.lookAgain = lookAgain;
    leadWindows = new LeadWindows(host);
    windows = new Windows(host, leadWindows);
  }

  /** Drops what has not been sent, as the facts behind it may have changed. */
  public void withdrawAll() {
    lanes.clear();
    waiting.clear();
  }

  /** For a controller that is no longer in charge. */
  public void resign() {
    withdrawAll();
    windows.clear();
    gates.clear();
  }

  /** Takes each route that changes, and each that a round surveys. */
  public void track(PartitionId partition) {
    Route route = host.routes().get(partition);
    if (route != null && windows.update(client.expected(partition, route))) {
      sendSoon();
    }
  }

  /** Call this when a round has surveyed and counted all partitions. See {@link LeadWindows}. */
  public void onSurveyed(Placer placer, double shareOfLeads) {
    sizes = placer.reports();
    windows.forgetPurged();
    leadWindows.recount(placer, shareOfLeads);
  }

  /** It holds until another replaces it. */
  public void setGate(Priority priority, Gate gate) {
    gates.put(priority, gate);
  }

  /**
   * Whether the round may propose this partition too. Each leader may always have its even part of
   * the limit, or the proposals of one that is stuck would come to fill it in every round.
   */
  public boolean takes(Priority priority, Survey.Item item) {
    Route route = item.route();
    Lane lane = lane(priority);
    int leaders = host.directory().nodesOf(route.getLeg().getCluster()).size();
    // The group shards and the catalog come last in a survey, but must not be repaired last.
    boolean isVital = priority == Priority.REPAIR && !item.id().isData();
    return (isVital
            || lane.proposed < limit()
            || lane.proposedByLeader.get(route.getLeader()) * leaders < limit())
        && canRecordPlan(route);
  }

  private int limit() {
    int least = host.scheduler().scale().ofPartitions(MIN_PROPOSALS);
    return Math.max(least, host.routes().all().size() / PART_PROPOSED);
  }

  /**
   * Without a quorum it would only keep others from its places. The leader's word counts too, as
   * the broken links may be the controller's.
   */
  private boolean canRecordPlan(Route route) {
    NodeDirectory directory = host.directory();
    int leader = route.getLeader();
    NodeState state = directory.nodeState(leader);
    if (state == null || state.getUnreachedCount() == 0) {
      return true;
    }
    long lost =
        route.getLeg().getMembersList().stream()
            .filter(it -> !directory.isUp(it.getNode()) && directory.isCut(leader, it.getNode()))
            .count();
    return 2 * lost < route.getLeg().getMembersCount();
  }

  /** Whether the node's leads should go before those of others, and many at a time. */
  public boolean needsRelief(int node) {
    return Windows.needsRelief(host.directory(), node);
  }

  public boolean isEmpty() {
    return waiting.isEmpty();
  }

  /** Whether the round has proposed nothing of these priorities. */
  public boolean isClearOf(Priority... priorities) {
    return Stream.of(priorities).allMatch(it -> lane(it).proposed == 0);
  }

  /** Tells every node, for its status, what the last round's handoffs have come to wait for. */
  public void publishBottlenecks() {
    String ofMove = bottleneck(Priority.MOVE);
    String ofOthers =
        Stream.of(Priority.values())
            .filter(priority -> priority != Priority.MOVE)
            .map(this::bottleneck)
            .filter(text -> !text.isEmpty())
            .findFirst()
            .orElse("");
    NodeState own = host.directory().nodeState();
    if (!own.getMoveWaitsFor().equals(ofMove) || !own.getHandoffsWaitFor().equals(ofOthers)) {
      host.directory()
          .setNodeState(own.toBuilder().setMoveWaitsFor(ofMove).setHandoffsWaitFor(ofOthers));
    }
  }

  /** What most of that priority's handoffs wait for, or nothing if none waits for a node. */
  private String bottleneck(Priority priority) {
    return lane(priority).lines.entrySet().stream()
        .filter(_ -> gates.getOrDefault(priority, Gate.OPEN).isOpen())
        .filter(it -> it.getKey().equals(closedTo(it.getValue().element())))
        .max(Comparator.comparingInt(it -> it.getValue().size()))
        .map(it -> windows.describe(it.getKey()))
        .orElse("");
  }

  /** Whether some priority had more to propose, and has nothing left to send. */
  public boolean needsRound() {
    return lanes.values().stream().anyMatch(it -> it.lines.isEmpty() && it.proposed >= limit());
  }

  /** Whether something is proposed or sent for the partition that its route does not answer yet. */
  public boolean awaits(Survey.Item item) {
    return waiting.containsKey(item.id()) || client.awaits(item);
  }

  /** The route as it will be if that is granted. */
  public Route expected(Survey.Item item) {
    Proposal proposal = waiting.get(item.id());
    return proposal != null ? proposal.expected() : client.expected(item.id(), item.route());
  }

  public void propose(Priority priority, Survey.Item item, Seats target) {
    propose(priority, item, Plan.newBuilder().setMoveId(item.route().getMoveId()), target);
  }

  public void propose(Priority priority, Survey.Item item, Plan.Builder plan, Seats target) {
    Proposal proposal =
        windows.prepare(
            proposals++,
            priority,
            item,
            sizes.bytesAtMost(item.id()),
            plan.setTarget(target).build());
    Lane lane = lane(priority);
    lane.proposed++;
    lane.proposedByLeader.incrementAndGet(item.route().getLeader());
    lane.add(new Window(Kind.SENDING, item.route().getLeader()), proposal);
    waiting.put(item.id(), proposal);
    sendSoon();
  }

  /** Sends at once a plan that begins no handoff. */
  public void note(Survey.Item item, Plan.Builder plan) {
    client.plan(item, plan);
  }

  private Lane lane(Priority priority) {
    return lanes.computeIfAbsent(priority, _ -> new Lane());
  }

  private void sendSoon() {
    if (!isDueSoon && !isEmpty()) {
      isDueSoon = true;
      host.scheduler()
          .soon(
              () -> {
                isDueSoon = false;
                send();
              });
    }
  }

  /** Sends all that the windows have places for. */
  public void send() {
    if (isEmpty()) {
      return;
    }
    for (Lane lane : List.copyOf(lanes.values())) {
      lane.lines.entrySet().stream()
          .sorted(Comparator.comparingLong(it -> it.getValue().element().number()))
          .map(Map.Entry::getKey)
          .toList()
          .forEach(window -> send(lane, window));
    }
    if (needsRound()) {
      lookAgain.run();
    }
    if (tick == null && !isEmpty()) {
      tick = host.scheduler().after(TICK_MS, this::onTick);
    }
  }

  private void onTick() {
    tick = null;
    send();
  }

  private void send(Lane lane, Window window) {
    Queue<Proposal> line = requireNonNull(lane.lines.get(window));
    Gate gate = gates.getOrDefault(line.element().priority(), Gate.OPEN);
    int passedOver = 0;
    while (!line.isEmpty() && passedOver < MAX_PASSED_OVER && !client.isFull() && gate.isOpen()) {
      Proposal first = line.element();
      Window closed = closedTo(first);
      if (window.equals(closed)) {
        break;
      }
      line.remove();
      if (closed != null) {
        lane.add(closed, first);
        passedOver++;
      } else if (waiting.remove(first.item().id(), first) && isCurrent(first.item())) {
        gate.onPassed();
        begin(first);
      }
    }
    if (line.isEmpty()) {
      lane.lines.remove(window);
    }
  }

  private @Nullable Window closedTo(Proposal proposal) {
    Priority priority = proposal.priority();
    Gate gate = gates.getOrDefault(priority, Gate.OPEN);
    return windows.closedTo(
        proposal, priority.waitsForRoom() && !gate.acceptsFullNodes(), gate.percentToCome());
  }

  /** If it is not, the change of its route has called for another round. */
  private boolean isCurrent(Survey.Item item) {
    Route route = host.routes().get(item.id());
    return route != null && route.getVersion() == item.route().getVersion();
  }

  private void begin(Proposal proposal) {
    windows.begin(proposal);
    if (proposal.priority().event != null) {
      host.observer().on(proposal.priority().event, proposal.item().id());
    }
    client.plan(proposal.item(), proposal.plan().toBuilder());
  }
}
