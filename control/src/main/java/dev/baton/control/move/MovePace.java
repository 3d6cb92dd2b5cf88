package dev.baton.control.move;

import dev.baton.control.placement.WaitLimit;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Move;

/** How many handoffs a whole move may start, and when. {@link NodePaces} slows some of them. */
public final class MovePace {
  static final long STEP_MS = 50;

  /**
   * Unless the operator sets a pace, a move starts gently and speeds up. A target's JVMs have yet
   * to compile their code, and its first partitions should warm them up, not queue behind a
   * thousand others.
   */
  private static final double FIRST_HANDOFFS_PER_SECOND = 25;

  private static final double FULL_HANDOFFS_PER_SECOND = 400;

  /** A target of over 50 nodes goes faster than that. */
  private static final double FULL_HANDOFFS_PER_NODE_SECOND = 8;

  private static final double DOUBLING_MS = 3_000;

  /** While writes wait over half of their limit. */
  private static final double HALVING_MS = 1_000;

  static final double SLOWEST_SHARE = 0.1;

  /**
   * A group shard takes the members of a thirty-second of all groups with it, so it counts as one
   * more handoff for each so many partitions. Together the shards then get an eighth of the time.
   */
  private static final int PARTITIONS_PER_SHARD_HANDOFF = 8 * PartitionId.GROUP_SHARDS;

  private double allowance;
  private long allowanceAtMs;
  private long pacedMoveId;

  /** The time for which the pace has risen, less its falls. Congested nodes slow it. */
  private double rampMs;

  /** How many plain handoffs this partition's counts as. */
  public static int costOf(PartitionId partition, int partitionsInRealm) {
    boolean shard = partition.topic() == PartitionId.GROUPS_TOPIC;
    return shard ? 1 + partitionsInRealm / PARTITIONS_PER_SHARD_HANDOFF : 1;
  }

  /** How long a move takes to start handoffs of that total {@link #costOf}, if nothing slows it. */
  public static long secondsFor(long cost, Move move, int targetNodes) {
    long seconds = 0;
    for (double left = cost; left > 0; seconds++) {
      left -= handoffsPerSecond(move, targetNodes, seconds * 1000.0 + 500);
    }
    return seconds;
  }

  /** The part of a pace that is left while writes wait so long. */
  static double shareAt(int waitMs, double easyWaitMs) {
    double ease = easyWaitMs / Math.max(easyWaitMs, waitMs);
    return Math.max(SLOWEST_SHARE, ease * ease);
  }

  /** An allowance keeps no more than two steps' worth, so a pause is not followed by a burst. */
  static double refilled(double allowance, double perSecond, long elapsedMs) {
    return Math.min(
        allowance + elapsedMs * perSecond / 1000, Math.max(1, 2 * STEP_MS * perSecond / 1000));
  }

  /**
   * Returns the handoffs a second that it now allows.
   *
   * @param waitMs of live writes. The move slows down from half of its {@link WaitLimit}, and stops
   *     past it
   * @param nodesShare the part of the pace that congested nodes allow
   */
  double refill(Move move, int targetNodes, long nowMs, int waitMs, double nodesShare) {
    int limitMs = WaitLimit.limitMs(move);
    double share = shareAt(waitMs, limitMs / 2.0);
    long elapsedMs = nowMs - allowanceAtMs;
    double slope = share < 1 ? -DOUBLING_MS / HALVING_MS : nodesShare;
    double topMs =
        DOUBLING_MS
            * StrictMath.log(fullPace(targetNodes) / FIRST_HANDOFFS_PER_SECOND)
            / StrictMath.log(2);
    rampMs =
        pacedMoveId == move.getFirstId() ? Math.clamp(rampMs + elapsedMs * slope, 0, topMs) : 0;
    pacedMoveId = move.getFirstId();
    double perSecond = handoffsPerSecond(move, targetNodes, rampMs) * share;
    allowance =
        waitMs > limitMs ? Math.min(allowance, 0) : refilled(allowance, perSecond, elapsedMs);
    allowanceAtMs = nowMs;
    return perSecond;
  }

  /** After a stop it starts gently again, as nothing has shown that there is room for more. */
  void stop() {
    pacedMoveId = -1;
  }

  boolean allows() {
    return allowance >= 1;
  }

  void spend(PartitionId moved, int partitionsInRealm) {
    allowance -= costOf(moved, partitionsInRealm);
  }

  private static double handoffsPerSecond(Move move, int targetNodes, double ageMs) {
    double ramp = FIRST_HANDOFFS_PER_SECOND * StrictMath.pow(2, ageMs / DOUBLING_MS);
    int asked = move.getHandoffsPerSecond();
    return asked > 0 ? asked : Math.min(ramp, fullPace(targetNodes));
  }

  private static double fullPace(int targetNodes) {
    return Math.max(FULL_HANDOFFS_PER_SECOND, FULL_HANDOFFS_PER_NODE_SECOND * targetNodes);
  }
}
