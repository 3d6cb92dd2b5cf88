package dev.baton.control.controller;

import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Move;

/** How many handoffs a move may start, and when. */
public final class MovePace {
  static final long STEP_MS = 50;

  /**
   * Unless the operator sets a pace, a move starts gently and speeds up. A target's JVMs have yet
   * to compile their code, and its first partitions should warm them up, not queue behind a
   * thousand others.
   */
  private static final double FIRST_HANDOFFS_PER_SECOND = 25;

  private static final double FULL_HANDOFFS_PER_SECOND = 400;
  private static final double DOUBLING_MS = 3_000;

  /**
   * A move yields to live traffic: it slows down while nodes lag by more than twice what they did
   * at its start. That mark stays within these bounds, as a realm may be idle or swamped then.
   */
  private static final double MIN_EASY_LAG_MS = 4;

  private static final double MAX_EASY_LAG_MS = 25;
  private static final double SLOWEST_SHARE = 0.1;

  /**
   * A group shard takes the members of a thirty-second of all groups with it, so it counts as one
   * more handoff for each so many partitions. Together the shards then get an eighth of the time.
   */
  private static final int PARTITIONS_PER_SHARD_HANDOFF = 8 * PartitionId.GROUP_SHARDS;

  private double allowance;
  private long allowanceAtMs;
  private long pacedMoveId;
  private long pacedSinceMs;
  private double easyLagMs;

  /** How many plain handoffs this partition's counts as. */
  public static int costOf(PartitionId partition, int partitionsInRealm) {
    boolean shard = partition.topic() == PartitionId.GROUPS_TOPIC;
    return shard ? 1 + partitionsInRealm / PARTITIONS_PER_SHARD_HANDOFF : 1;
  }

  /** How long a move takes to start handoffs of that total {@link #costOf}, if nothing slows it. */
  public static long secondsFor(long cost, Move move) {
    long seconds = 0;
    for (double left = cost; left > 0; seconds++) {
      left -= handoffsPerSecond(move, seconds * 1000 + 500);
    }
    return seconds;
  }

  /** {@code lagMs} is how late the nodes of the busier cluster run. */
  void refill(Move move, long nowMs, double lagMs) {
    if (pacedMoveId != move.getFirstId()) {
      pacedMoveId = move.getFirstId();
      pacedSinceMs = nowMs;
      easyLagMs = Math.clamp(2 * lagMs, MIN_EASY_LAG_MS, MAX_EASY_LAG_MS);
    }
    double ease = easyLagMs / Math.max(easyLagMs, lagMs);
    double share = Math.max(SLOWEST_SHARE, ease * ease);
    double perMs = handoffsPerSecond(move, nowMs - pacedSinceMs) * share / 1000.0;
    double burst = Math.max(1, perMs * 2 * STEP_MS);
    allowance = Math.min(allowance + (nowMs - allowanceAtMs) * perMs, burst);
    allowanceAtMs = nowMs;
  }

  boolean allows() {
    return allowance >= 1;
  }

  void spend(PartitionId moved, int partitionsInRealm) {
    allowance -= costOf(moved, partitionsInRealm);
  }

  private static double handoffsPerSecond(Move move, long ageMs) {
    double ramp = FIRST_HANDOFFS_PER_SECOND * StrictMath.pow(2, (double) ageMs / DOUBLING_MS);
    int asked = move.getHandoffsPerSecond();
    return asked > 0 ? asked : Math.min(ramp, FULL_HANDOFFS_PER_SECOND);
  }
}
