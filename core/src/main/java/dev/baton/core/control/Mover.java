package dev.baton.core.control;

import dev.baton.core.leg.Host;
import dev.baton.core.model.Routes;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.Move;
import dev.baton.core.proto.Plan;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Standing;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Brings partitions to this cluster, at the pace that the move allows. A survey finds those that
 * are left. Between surveys it plans them in small steps, and looks only at those under way.
 */
public final class Mover {
  /** Bounds the partitions that shadow at once, and so those that a cut can catch at their seal. */
  private static final int MAX_SHADOWING = 128;

  /**
   * Unless the operator sets a pace, a move starts gently and speeds up. A target's JVMs have yet
   * to compile their code, and its first partitions should warm them up, not queue behind a
   * thousand others.
   */
  private static final double FIRST_HANDOFFS_PER_SECOND = 25;

  private static final double FULL_HANDOFFS_PER_SECOND = 400;
  private static final double DOUBLING_MS = 3_000;

  /** A move yields to live traffic: it slows down while nodes lag by more than this. */
  private static final double EASY_LAG_MS = 4;

  private static final double SLOWEST_SHARE = 0.1;

  private static final long STEP_MS = 50;

  private final Host host;
  private final Steering steering;
  private Scheduler.@Nullable Timer nextStep;
  private double allowance;
  private long allowanceAtMs;
  private long pacedMoveId;
  private long pacedSinceMs;
  private long completeMoveId;
  private String gateCause = "";

  Mover(Host host, Steering steering) {
    this.host = host;
    this.steering = steering;
  }

  /** How long a move takes to hand over that many partitions, if nothing slows it. */
  public static long secondsFor(int partitions, Move move) {
    long seconds = 0;
    for (double left = partitions; left > 0; seconds++) {
      left -= handoffsPerSecond(move, seconds * 1000);
    }
    return seconds;
  }

  /** What a survey finds left of a move. */
  final class Backlog {
    private final MoveScope scope;
    private final Queue<Survey.Item> waiting = new ArrayDeque<>();
    private final List<Survey.Item> shadowing = new ArrayList<>();
    private final List<Survey.Item> withoutQuorum = new ArrayList<>();
    private boolean allReleased = true;

    Backlog(MoveScope scope) {
      this.scope = scope;
    }

    void add(Survey.Item item) {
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
      if (scope.isOnSource(item)) {
        if (!isUnderWay(item, scope.move())) {
          waiting.add(item);
        } else if (isLed(item)) {
          shadowing.add(item);
        }
      }
    }
  }

  /** Returns whether partitions are left that could not be planned yet. */
  boolean advance(Backlog left, Placer placer) {
    halt();
    Move move = left.scope.move();
    if (!isOursToRun(move)) {
      return false;
    }
    if (left.waiting.isEmpty() && left.shadowing.isEmpty()) {
      if (left.allReleased && completeMoveId != move.getFirstId()) {
        completeMoveId = move.getFirstId();
        host.observer().log("the move from " + move.getFrom() + " has released all its partitions");
      }
      return false;
    }
    if (!left.waiting.isEmpty() && !isGated(move, left.withoutQuorum)) {
      step(left, placer);
    }
    return true;
  }

  /** Whether it has work that needs no survey. */
  boolean isStepping() {
    return nextStep != null;
  }

  /** Plans nothing more until the next survey. */
  void halt() {
    if (nextStep != null) {
      nextStep.cancel();
      nextStep = null;
    }
  }

  private boolean isOursToRun(Move move) {
    return move.getState() == Move.State.RUNNING && move.getTo().equals(host.cluster());
  }

  private void step(Backlog left, Placer placer) {
    MoveScope scope = left.scope;
    left.shadowing.removeIf(item -> !scope.isOnSource(afresh(item)));
    refillAllowance(scope.move());
    while (!left.waiting.isEmpty() && allowance >= 1 && left.shadowing.size() < MAX_SHADOWING) {
      Survey.Item item = afresh(left.waiting.remove());
      if (!scope.isOnSource(item) || !isLed(item)) {
        continue;
      }
      // The steps of the survey before went on while this one was taken.
      if (isUnderWay(item, scope.move())) {
        left.shadowing.add(item);
      } else if (plan(item, scope.move(), placer)) {
        allowance--;
        left.shadowing.add(item);
      }
    }
    nextStep =
        left.waiting.isEmpty() ? null : host.scheduler().after(STEP_MS, () -> step(left, placer));
  }

  private Survey.Item afresh(Survey.Item item) {
    return new Survey.Item(
        item.id(),
        item.topic(),
        Objects.requireNonNullElse(host.routes().get(item.id()), item.route()));
  }

  private boolean isGated(Move move, List<Survey.Item> items) {
    String cause = HealthGate.check(host, move, items).map(HealthGate.Closure::cause).orElse("");
    if (!cause.equals(gateCause)) {
      gateCause = cause;
      if (cause.isEmpty()) {
        host.observer().log("the move goes on");
      } else {
        host.observer().warn("the move waits: " + cause);
      }
    }
    return !cause.isEmpty();
  }

  private boolean isUnderWay(Survey.Item item, Move move) {
    Route route = item.route();
    return steering.awaits(item)
        || (route.getMoveId() >= move.getId()
            && Routes.isPlannedOn(route, host.cluster())
            && route.getPlanned().getNodesList().stream()
                .noneMatch(node -> Repairer.isDead(host, node)));
  }

  private boolean isLed(Survey.Item item) {
    return host.directory().isUp(item.route().getLeader());
  }

  private boolean plan(Survey.Item item, Move move, Placer placer) {
    boolean copyFirst = move.getCopyFirst() && item.id().isData();
    // Any other plan is as quick as a repair on the source, and as good.
    if (copyFirst && Routes.isPlannedOn(item.route(), move.getFrom())) {
      return false;
    }
    int count = placer.replicas(item.id(), item.topic().getReplicas());
    List<Integer> nodes =
        placer.choose(
            count,
            List.of(),
            Routes.formerNodes(item.route()),
            node -> host.directory().participant(node, item.id()) != null);
    if (nodes.size() < count) {
      return false;
    }
    steering.plan(
        item,
        Plan.newBuilder().setMoveId(move.getId()).setCopyFirst(copyFirst),
        placer.seat(nodes));
    return true;
  }

  private void refillAllowance(Move move) {
    long nowMs = host.scheduler().nowMs();
    if (pacedMoveId != move.getFirstId()) {
      pacedMoveId = move.getFirstId();
      pacedSinceMs = nowMs;
    }
    double perMs = handoffsPerSecond(move, nowMs - pacedSinceMs) * yielding(move) / 1000.0;
    double burst = Math.max(1, perMs * 2 * STEP_MS);
    allowance = Math.min(allowance + (nowMs - allowanceAtMs) * perMs, burst);
    allowanceAtMs = nowMs;
  }

  private static double handoffsPerSecond(Move move, long ageMs) {
    double ramp = FIRST_HANDOFFS_PER_SECOND * StrictMath.pow(2, (double) ageMs / DOUBLING_MS);
    int asked = move.getHandoffsPerSecond();
    return asked > 0 ? asked : Math.min(ramp, FULL_HANDOFFS_PER_SECOND);
  }

  /** The share of its pace that the move may use now. */
  private double yielding(Move move) {
    double lagMs =
        Math.max(EASY_LAG_MS, Math.max(meanLagMs(move.getFrom()), meanLagMs(move.getTo())));
    return Math.max(SLOWEST_SHARE, (EASY_LAG_MS / lagMs) * (EASY_LAG_MS / lagMs));
  }

  private double meanLagMs(String cluster) {
    return host.directory().standingsOf(cluster).mapToInt(Standing::getLagMs).average().orElse(0);
  }
}
