package dev.baton.control.move;

import dev.baton.control.move.MoveQueue.Urgency;
import dev.baton.control.placement.Balancer;
import dev.baton.control.placement.HandoffQueue;
import dev.baton.control.placement.HealthGate;
import dev.baton.control.placement.LeadWindows;
import dev.baton.control.placement.Placer;
import dev.baton.control.placement.Priority;
import dev.baton.control.placement.Repairer;
import dev.baton.control.placement.Reservations;
import dev.baton.control.placement.Survey;
import dev.baton.core.leg.Host;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.port.Slices;
import dev.baton.core.proto.Move;
import dev.baton.core.proto.NodeCount;
import dev.baton.core.proto.Plan;
import dev.baton.core.proto.Route;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Proposes the handoffs that bring a move's partitions to this cluster, and holds them to the
 * health gates and the operator's limits.
 */
public final class Mover {
  /** State grows while a move waits or runs, so the target's heaps are checked again and again. */
  private static final long RECOUNT_MS = 5_000;

  /** Each costs a look at every node. Past so many, a round tries as many more, by turns. */
  private static final int MAX_UNPLACED_IN_A_ROUND = 1_000;

  /** What estimates take a node's loop to manage, as the leader of so many new legs. */
  private static final double LEADS_PER_NODE_SECOND = 100;

  /** A source with so many times the mean of the leads that are left gives its own first. */
  private static final double HEAVY = 1.25;

  private static final long RECHECK_MS = 100;

  /** An operator's rate is saved up for no longer, so that a pause is not followed by a burst. */
  private static final double SAVED_MS = 100;

  private final Host host;
  private final HandoffQueue queue;
  private final BiConsumer<Move, Consumer<Map<Integer, NodeCount>>> counter;
  private final Reservations reservations;

  /** The sources that had clearly more leads left than the others, at the last survey. */
  private Set<Integer> heaviest = Set.of();

  private long rounds;
  private double nextHandoffAtMs;
  private boolean hasWork;
  private long completeMoveId;
  private String gateCause = "";

  private Map<Integer, NodeCount> counts = Map.of();
  private long countedMoveId;
  private long countedAtMs;
  private boolean isCounting;

  public Mover(
      Host host, HandoffQueue queue, BiConsumer<Move, Consumer<Map<Integer, NodeCount>>> counter) {
    this.counter = counter;
    this.host = host;
    this.queue = queue;
    this.reservations = new Reservations(host.directory());
  }

  /** How long a move takes to hand over so many partitions, if its target has room. */
  public static long secondsFor(long partitions, Move move, int targetNodes) {
    double perSecond = LEADS_PER_NODE_SECOND * Math.max(1, targetNodes);
    if (move.getHandoffsPerSecond() > 0) {
      perSecond = Math.min(perSecond, move.getHandoffsPerSecond());
    }
    return (long)
        Math.ceil(
            Math.max(partitions / perSecond, LeadWindows.secondsToTake(partitions, targetNodes)));
  }

  /** What a survey finds left of a move. It is also the gate of the handoffs proposed for that. */
  public final class Backlog implements HandoffQueue.Gate {
    private final MoveScope scope;
    private final BooleanSupplier isCurrent;
    private final MoveQueue waiting = new MoveQueue();
    private final List<Survey.Item> withoutQuorum = new ArrayList<>();
    private final Map<Integer, Integer> leadsLeft = new TreeMap<>();
    private int dataOnSource;
    private int dataMoved;
    private boolean someAreUnderWay;
    private boolean allReleased = true;
    private int proposed;
    private int unplaced;
    private int stride;
    private long turn;
    private long recheckAtMs;

    public Backlog(MoveScope scope, BooleanSupplier isCurrent) {
      this.isCurrent = isCurrent;
      this.scope = scope;
    }

    @Override
    public boolean isOpen() {
      long nowMs = host.scheduler().nowMs();
      if (nowMs >= recheckAtMs) {
        recheckAtMs = nowMs + RECHECK_MS;
        checkGates(scope.move(), withoutQuorum);
      }
      return gateCause.isEmpty() && nowMs >= nextHandoffAtMs && isCurrent.getAsBoolean();
    }

    /** The way back may be the escape from something worse. */
    @Override
    public boolean acceptsFullNodes() {
      return scope.move().getIgnoresHealth() || scope.move().getBack();
    }

    @Override
    public int percentToCome() {
      return dataMoved == 0 ? Integer.MAX_VALUE : (int) (100L * dataOnSource / dataMoved);
    }

    @Override
    public void onPassed() {
      int perSecond = scope.move().getHandoffsPerSecond();
      if (perSecond > 0) {
        nextHandoffAtMs =
            Math.max(nextHandoffAtMs, host.scheduler().nowMs() - SAVED_MS)
                + 1_000.0 * host.scheduler().scale().partitions() / perSecond;
      }
    }

    public void add(Survey.Item item, Placer placer) {
      if (!isOursToRun(scope.move())) {
        return;
      }
      if (HealthGate.lacksQuorumOn(host.cluster(), item.route(), host.directory())) {
        withoutQuorum.add(item);
      }
      if (!scope.selects(item)) {
        return;
      }
      allReleased &= scope.phase(item.route()) == MoveScope.Phase.RELEASED;
      boolean underWay = scope.isOnSource(item) && isUnderWay(item, scope.move());
      boolean waits = scope.isOnSource(item) && !underWay;
      waiting.add(item, waits, waits ? urgencyOf(item.route()) : Urgency.NONE);
      if (waits) {
        placer.expect(item);
        leadsLeft.merge(item.route().getLeader(), Routes.weight(item.route()), Integer::sum);
      }
      someAreUnderWay |= underWay && isLed(item);
      if (item.id().isData()) {
        dataOnSource += scope.isOnSource(item) ? 1 : 0;
        dataMoved += scope.isOnSource(item) ? 0 : 1;
      }
    }
  }

  /** A move is the repair of a partition with a member down, and the relief of a full leader. */
  private Urgency urgencyOf(Route route) {
    NodeDirectory directory = host.directory();
    int leader = route.getLeader();
    if (directory.isSlow(leader)
        || !Routes.nodes(route.getLeg()).stream().allMatch(directory::isUp)) {
      return Urgency.AT_RISK;
    }
    if (queue.needsRelief(leader)) {
      return heaviest.contains(leader) ? Urgency.FULL_AND_HEAVY : Urgency.FULL;
    }
    return heaviest.contains(leader) ? Urgency.HEAVY : Urgency.NONE;
  }

  /** Proposes what it can of the backlog, a few partitions in each turn of the loop. */
  public void advance(Backlog left, Placer placer, Runnable done) {
    Move move = left.scope.move();
    double meanLeads =
        (double) left.leadsLeft.values().stream().mapToInt(it -> it).sum()
            / Math.max(1, host.directory().nodesOf(move.getFrom()).size());
    heaviest =
        left.leadsLeft.entrySet().stream()
            .filter(it -> it.getValue() > HEAVY * meanLeads)
            .map(Map.Entry::getKey)
            .collect(Collectors.toSet());
    hasWork = !left.waiting.isEmpty() || left.someAreUnderWay;
    if (isOursToRun(move) && !hasWork && left.allReleased && completeMoveId != move.getFirstId()) {
      completeMoveId = move.getFirstId();
      host.observer().log("the move from " + move.getFrom() + " has released all its partitions");
    }
    boolean isMeasured = left.waiting.isEmpty() || placer.isMeasured(left.waiting.partitions());
    if (left.waiting.isEmpty()
        || !hasCounts(move)
        || !checkGates(move, left.withoutQuorum)
        || !isMeasured) {
      done.run();
      return;
    }
    Balancer.spareColdAndFull(host, placer);
    reservations.setSpareHeap(new TargetHeap(host.directory(), move, counts).spareShare());
    reservations.renew(placer, left.waiting.partitions());
    queue.setGate(Priority.MOVE, left);
    left.stride = Math.ceilDiv(left.waiting.size(), MAX_UNPLACED_IN_A_ROUND);
    left.turn = rounds++;
    Stream<Survey.Item> items =
        Stream.generate(() -> left.waiting).takeWhile(it -> !it.isEmpty()).map(MoveQueue::remove);
    Slices.run(host.scheduler(), items.iterator(), item -> consider(item, left, placer), done);
  }

  /** Whether the last survey found partitions of a running move that have yet to come here. */
  public boolean hasWork() {
    return hasWork;
  }

  private boolean isOursToRun(Move move) {
    return move.getState() == Move.State.RUNNING
        && move.getTo().equals(host.cluster())
        && !move.getWithKafka();
  }

  /** The catalog goes after all the others. */
  private void consider(Survey.Item item, Backlog left, Placer placer) {
    if (!isLed(item)
        || !queue.takes(Priority.MOVE, item)
        || (left.unplaced >= MAX_UNPLACED_IN_A_ROUND && left.turn++ % left.stride != 0)
        || (item.id().equals(PartitionId.CATALOG)
            && (left.proposed > 0 || placer.hasLeftAnyBehind()))) {
      return;
    }
    if (propose(item, left.scope.move(), placer)) {
      left.proposed++;
    } else {
      left.unplaced++;
    }
  }

  /** Asks again well before the last counts are too old, so that a running move does not wait. */
  private boolean hasCounts(Move move) {
    long ageMs =
        countedMoveId == move.getId() ? host.scheduler().nowMs() - countedAtMs : Long.MAX_VALUE;
    if (ageMs >= RECOUNT_MS && !isCounting) {
      isCounting = true;
      counter.accept(
          move,
          fresh -> {
            isCounting = false;
            counts = withLastOfTheSilent(move, fresh);
            countedMoveId = move.getId();
            countedAtMs = host.scheduler().nowMs();
          });
    }
    return ageMs < 6 * RECOUNT_MS;
  }

  /** One late answer must not open the gate. A node that is down leads and takes nothing. */
  private Map<Integer, NodeCount> withLastOfTheSilent(Move move, Map<Integer, NodeCount> fresh) {
    var all = new TreeMap<>(countedMoveId >= move.getFirstId() ? counts : Map.of());
    all.keySet().removeIf(node -> !host.directory().isUp(node));
    all.putAll(fresh);
    return all;
  }

  /** Returns whether all are open. */
  private boolean checkGates(Move move, List<Survey.Item> items) {
    String cause =
        HealthGate.check(host, move, items)
            .or(() -> new TargetHeap(host.directory(), move, counts).shortage())
            .map(HealthGate.Closure::cause)
            .orElse("");
    if (!cause.equals(gateCause)) {
      gateCause = cause;
      if (cause.isEmpty()) {
        host.observer().log("the move goes on");
      } else {
        host.observer().warn("the move waits: " + cause);
      }
    }
    return cause.isEmpty();
  }

  private boolean isUnderWay(Survey.Item item, Move move) {
    Route route = item.route();
    return queue.awaits(item)
        || (route.getMoveId() >= move.getId()
            && Routes.isPlannedOn(route, host.cluster())
            && !route.getCopyPaused()
            && !host.directory().slowNodes().wouldLead(route.getPlanned())
            && !awaitsAFullLeader(route)
            && route.getPlanned().getNodesList().stream()
                .noneMatch(node -> Repairer.isLostToPlans(host, node)));
  }

  /** A handoff waits for its next leader, which may never catch up where another member has. */
  private boolean awaitsAFullLeader(Route route) {
    List<Integer> nodes = route.getPlanned().getNodesList();
    return host.directory().usualRoom(nodes.getFirst()).isLoopFull()
        && !nodes.stream().allMatch(node -> Balancer.isColdOrFull(host, node));
  }

  private boolean isLed(Survey.Item item) {
    return host.directory().isLed(item.route());
  }

  private boolean propose(Survey.Item item, Move move, Placer placer) {
    boolean copyFirst = move.getCopyFirst() && item.id().isData();
    // Any other plan is as quick as a repair on the source, and as good.
    if (copyFirst && Routes.isPlannedOn(item.route(), move.getFrom())) {
      return false;
    }
    // Its topic may have been created or changed since the move was checked.
    if (move.getKeepsReplicas() && placer.isTooSmallFor(item)) {
      return false;
    }
    if (TargetHeap.awaitsCount(host.directory(), move, counts, item.route())) {
      return false;
    }
    List<Integer> nodes = reservations.take(item, placer);
    if (nodes.isEmpty()) {
      return false;
    }
    queue.propose(
        Priority.MOVE,
        item,
        Plan.newBuilder()
            .setMoveId(move.getId())
            .setCopyFirst(copyFirst)
            .setWave(move.getWave())
            .setHold(move.getHold()),
        canResume(item.route(), nodes.size())
            ? item.route().getPlanned()
            : placer.seatNewcomer(item.route(), nodes));
    return true;
  }

  /** A copy that was paused goes on with the same nodes, and the same one of them first. */
  private boolean canResume(Route route, int replicas) {
    return route.getCopyPaused()
        && Routes.isPlannedOn(route, host.cluster())
        && route.getPlanned().getNodesCount() == replicas
        && !host.directory().slowNodes().wouldLead(route.getPlanned())
        && route.getPlanned().getNodesList().stream()
            .allMatch(node -> Placer.takesSeats(host.directory(), node, Routes.partition(route)));
  }
}
