package dev.baton.control.move;

import dev.baton.control.placement.HealthGate;
import dev.baton.core.model.PartitionId;
import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.proto.Move;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.NodeState;
import java.util.Comparator;
import java.util.stream.Stream;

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

  /** A target of over 50 nodes goes faster than that. */
  private static final double FULL_HANDOFFS_PER_NODE_SECOND = 8;

  private static final double DOUBLING_MS = 3_000;

  /**
   * A move yields to live traffic: it slows down while writes wait more than twice as long as they
   * did at its start. That mark stays within these bounds, as a realm may be idle or swamped then,
   * and within half of the operator's limit.
   */
  private static final double MIN_EASY_WAIT_MS = 150;

  private static final double MAX_EASY_WAIT_MS = 500;
  private static final double SLOWEST_SHARE = 0.1;

  /**
   * A group shard takes the members of a thirty-second of all groups with it, so it counts as one
   * more handoff for each so many partitions. Together the shards then get an eighth of the time.
   */
  private static final int PARTITIONS_PER_SHARD_HANDOFF = 8 * PartitionId.GROUP_SHARDS;

  private double allowance;
  private long allowanceAtMs;
  private long pacedMoveId;

  /** The time for which the pace has been rising. It passes only as fast as the move may go. */
  private double rampMs;

  private double easyWaitMs;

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

  /** The source whose writes wait longest, among those that are not judged slow, or zero. */
  static int busiestSource(NodeDirectory directory, Move move) {
    return directory.nodesOf(move.getFrom()).stream()
        .map(NodeInfo::getId)
        .filter(node -> !directory.isSlow(node))
        .max(Comparator.comparingInt(node -> waitMsOf(directory, node)))
        .orElse(0);
  }

  /**
   * The longest recent wait of writes on any node but a slow source and the one that is left out.
   * Only the operator's limit makes a move yield to those too.
   */
  static int waitToYieldTo(NodeDirectory directory, Move move, int leftOut) {
    if (move.getMaxWaitMs() > 0) {
      return HealthGate.worstWait(directory, move).ms();
    }
    return Stream.concat(
            directory.nodesOf(move.getFrom()).stream().filter(it -> !directory.isSlow(it.getId())),
            directory.nodesOf(move.getTo()).stream())
        .mapToInt(NodeInfo::getId)
        .filter(node -> node != leftOut)
        .map(node -> waitMsOf(directory, node))
        .max()
        .orElse(0);
  }

  private static int waitMsOf(NodeDirectory directory, int node) {
    NodeState stands = directory.nodeState(node);
    return stands == null ? 0 : stands.getWriteWaitMs();
  }

  /** {@code waitMs} is the {@link #waitToYieldTo}. */
  void refill(Move move, int targetNodes, long nowMs, int waitMs) {
    boolean isNew = pacedMoveId != move.getFirstId();
    if (isNew) {
      pacedMoveId = move.getFirstId();
      easyWaitMs = Math.clamp(2.0 * waitMs, MIN_EASY_WAIT_MS, MAX_EASY_WAIT_MS);
    }
    int limitMs = move.getMaxWaitMs() > 0 ? move.getMaxWaitMs() : Integer.MAX_VALUE;
    double easyMs = Math.min(easyWaitMs, limitMs / 2.0);
    double ease = easyMs / Math.max(easyMs, waitMs);
    double share = Math.max(SLOWEST_SHARE, ease * ease);
    rampMs = isNew ? 0 : rampMs + (nowMs - allowanceAtMs) * share;
    double perMs = handoffsPerSecond(move, targetNodes, rampMs) * share / 1000.0;
    double burst = Math.max(1, perMs * 2 * STEP_MS);
    allowance = Math.min(allowance + (nowMs - allowanceAtMs) * perMs, waitMs > limitMs ? 0 : burst);
    allowanceAtMs = nowMs;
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
    double full = Math.max(FULL_HANDOFFS_PER_SECOND, FULL_HANDOFFS_PER_NODE_SECOND * targetNodes);
    return asked > 0 ? asked : Math.min(ramp, full);
  }
}
