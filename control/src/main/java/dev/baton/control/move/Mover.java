package dev.baton.control.move;

import static java.util.Objects.requireNonNull;

import dev.baton.control.placement.HealthGate;
import dev.baton.control.placement.PlacementClient;
import dev.baton.control.placement.Placer;
import dev.baton.control.placement.Repairer;
import dev.baton.control.placement.Reservations;
import dev.baton.control.placement.Survey;
import dev.baton.control.placement.WaitLimit;
import dev.baton.core.leg.Host;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.Move;
import dev.baton.core.proto.NodeCount;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.Plan;
import dev.baton.core.proto.Route;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Brings partitions to this cluster, at the pace that the move allows. A survey finds those that
 * are left. Between surveys it plans them in small steps, and looks only at those under way.
 */
public final class Mover {
  /** Bounds the partitions that shadow at once, and so those that a cut can catch at their seal. */
  private static final int SHADOWING_PER_NODE = 4;

  private static final int MIN_SHADOWING = 128;

  /** State grows while a move waits or runs, so the target's heaps are checked again and again. */
  private static final long RECOUNT_MS = 5_000;

  /** Each costs a look at every node, and none uses up the pace. */
  private static final int MAX_UNPLACED_IN_A_STEP = 100;

  /** How long the end of a move waits for a congested target, if others could take its seats. */
  private static final int LONGEST_TAIL_SECONDS = 10;

  private final Host host;
  private final PlacementClient placementClient;
  private final BiConsumer<Move, Consumer<Map<Integer, NodeCount>>> counter;
  private final Reservations reservations;
  private final MovePace pace = new MovePace();
  private final NodePaces nodePaces = new NodePaces();

  private Scheduler.@Nullable Timer nextStep;

  private boolean hasWork;
  private long completeMoveId;
  private String gateCause = "";

  private Map<Integer, NodeCount> counts = Map.of();
  private long countedMoveId;
  private long countedAtMs;
  private boolean isCounting;

  public Mover(
      Host host,
      PlacementClient placementClient,
      BiConsumer<Move, Consumer<Map<Integer, NodeCount>>> counter) {
    this.counter = counter;
    this.host = host;
    this.placementClient = placementClient;
    this.reservations = new Reservations(host.directory());
  }

  /** What a survey finds left of a move. */
  public final class Backlog {
    private final MoveScope scope;
    private final MoveQueue waiting = new MoveQueue();

    /** The partitions that wait for each congested node. No queue is empty. */
    private final Map<Integer, Queue<Survey.Item>> heldBack = new TreeMap<>();

    private Survey.@Nullable Item catalog;
    private final List<Survey.Item> shadowing = new ArrayList<>();
    private final List<Survey.Item> withoutQuorum = new ArrayList<>();
    private boolean allReleased = true;

    public Backlog(MoveScope scope) {
      this.scope = scope;
    }

    private boolean hasUnplanned() {
      return !waiting.isEmpty() || !heldBack.isEmpty() || catalog != null;
    }

    /** Null if all that are left must wait. The catalog goes after all the others. */
    private Survey.@Nullable Item next() {
      Integer freed = heldBack.keySet().stream().filter(nodePaces::allows).findFirst().orElse(null);
      if (freed != null) {
        Queue<Survey.Item> held = requireNonNull(heldBack.get(freed));
        if (held.size() == 1) {
          heldBack.remove(freed);
        }
        return held.remove();
      }
      while (!waiting.isEmpty()) {
        Survey.Item item = waiting.remove();
        if (!item.id().equals(PartitionId.CATALOG)) {
          return item;
        }
        catalog = item;
      }
      Survey.Item last = heldBack.isEmpty() ? catalog : null;
      catalog = last == null ? catalog : null;
      return last;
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
      waiting.add(item, waits);
      if (waits) {
        placer.expect(item);
      }
      if (underWay && isLed(item)) {
        shadowing.add(item);
      }
    }
  }

  /** Returns whether partitions are left that could not be planned yet. */
  public boolean advance(Backlog left, Placer placer) {
    halt();
    Move move = left.scope.move();
    hasWork = !left.waiting.isEmpty() || !left.shadowing.isEmpty();
    if (!isOursToRun(move)) {
      return false;
    }
    if (!hasWork) {
      if (left.allReleased && completeMoveId != move.getFirstId()) {
        completeMoveId = move.getFirstId();
        host.observer().log("the move from " + move.getFrom() + " has released all its partitions");
      }
      return false;
    }
    boolean isMeasured = left.waiting.isEmpty() || placer.isMeasured(left.waiting.partitions());
    if (!left.waiting.isEmpty()
        && hasCounts(move)
        && !isGated(move, left.withoutQuorum)
        && isMeasured) {
      reservations.renew(placer, left.waiting.partitions());
      step(left, placer);
    }
    return true;
  }

  /** Whether the last survey found partitions of a running move that have yet to come here. */
  public boolean hasWork() {
    return hasWork;
  }

  /** Whether it has work that needs no survey. */
  public boolean isStepping() {
    return nextStep != null;
  }

  /** Plans nothing more until the next survey. */
  public void halt() {
    if (nextStep != null) {
      nextStep.cancel();
      nextStep = null;
    }
  }

  private boolean isOursToRun(Move move) {
    return move.getState() == Move.State.RUNNING
        && move.getTo().equals(host.cluster())
        && !move.getWithKafka();
  }

  private void step(Backlog left, Placer placer) {
    MoveScope scope = left.scope;
    left.shadowing.removeIf(item -> !scope.isOnSource(afresh(item)));
    int nodes = host.directory().nodesOf(host.cluster()).size();
    long nowMs = host.scheduler().nowMs();
    int waitMs = WaitLimit.waitOf(host.directory(), scope.move()).ms();
    double perSecond = pace.refill(scope.move(), nodes, nowMs, waitMs, nodePaces.share());
    nodePaces.refill(host.directory(), scope.move(), nowMs, perSecond);
    int maxShadowing =
        host.scheduler().scale().ofPartitions(Math.max(MIN_SHADOWING, SHADOWING_PER_NODE * nodes));
    int unplaced = 0;
    while (pace.allows()
        && left.shadowing.size() < maxShadowing
        && unplaced < MAX_UNPLACED_IN_A_STEP) {
      Survey.Item next = left.next();
      if (next == null) {
        next = divertOne(left, placer);
      }
      if (next == null) {
        break;
      }
      Survey.Item item = afresh(next);
      if (!scope.isOnSource(item) || isUnderWay(item, scope.move())) {
        // The steps of the survey before went on while this one was taken, so it missed their
        // seats.
        reservations.replace(item, placementClient.expected(item), placer);
      }
      if (!scope.isOnSource(item) || !isLed(item)) {
        continue;
      }

      if (isUnderWay(item, scope.move())) {
        left.shadowing.add(item);
      } else if (item.id().equals(PartitionId.CATALOG) && placer.hasLeftAnyBehind()) {
        break;
      } else if (plan(item, left, placer)) {
        left.shadowing.add(item);
      } else {
        unplaced++;
      }
    }
    nextStep =
        left.hasUnplanned()
            ? host.scheduler().after(MovePace.STEP_MS, () -> step(left, placer))
            : null;
  }

  /**
   * Once all that are left must wait, gives other seats to one that would wait long for its target.
   * In a large cluster one node's pace is a few thousandths of the move's.
   */
  private Survey.@Nullable Item divertOne(Backlog left, Placer placer) {
    for (NodeInfo target : host.directory().nodesOf(host.cluster())) {
      int node = target.getId();
      Queue<Survey.Item> held = left.heldBack.get(node);
      if (held != null && nodePaces.secondsFor(held.size() - 1, node) > LONGEST_TAIL_SECONDS) {
        Survey.Item item = afresh(held.remove());
        if (reservations.divert(item, nodePaces::isCongested, placer)) {
          return item;
        }
        held.add(item);
      }
    }
    return null;
  }

  private Survey.Item afresh(Survey.Item item) {
    return new Survey.Item(
        item.id(),
        item.topic(),
        Objects.requireNonNullElse(host.routes().get(item.id()), item.route()));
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

  private boolean isGated(Move move, List<Survey.Item> items) {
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
        pace.stop();
        host.observer().warn("the move waits: " + cause);
      }
    }
    return !cause.isEmpty();
  }

  private boolean isUnderWay(Survey.Item item, Move move) {
    Route route = item.route();
    return placementClient.awaits(item)
        || (route.getMoveId() >= move.getId()
            && Routes.isPlannedOn(route, host.cluster())
            && !host.directory().slowNodes().wouldLead(route.getPlanned())
            && route.getPlanned().getNodesList().stream()
                .noneMatch(node -> Repairer.isLostToPlans(host, node)));
  }

  private boolean isLed(Survey.Item item) {
    return host.directory().isLed(item.route());
  }

  private boolean plan(Survey.Item item, Backlog left, Placer placer) {
    Move move = left.scope.move();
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
    List<Integer> touched =
        Stream.concat(Stream.of(item.route().getLeader()), nodes.stream()).toList();
    for (int node : touched) {
      if (!nodePaces.allows(node)) {
        reservations.keep(item, nodes, placer);
        left.heldBack.computeIfAbsent(node, _ -> new ArrayDeque<>()).add(item);
        return false;
      }
    }
    for (int i = 0; i < host.scheduler().scale().partitions(); i++) {
      touched.forEach(nodePaces::spend);
      pace.spend(item.id(), host.routes().all().size());
    }
    placementClient.plan(
        item,
        Plan.newBuilder()
            .setMoveId(move.getId())
            .setCopyFirst(copyFirst)
            .setWave(move.getWave())
            .setHold(move.getHold()),
        placer.seatNewcomer(item.route(), nodes));
    return true;
  }
}
