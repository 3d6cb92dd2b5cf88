package dev.baton.core.control;

import dev.baton.core.leg.Host;
import dev.baton.core.proto.Move;
import dev.baton.core.proto.Standing;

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

  /** A move yields to live traffic: it slows down while nodes lag by more than this. */
  private static final double EASY_LAG_MS = 4;

  private static final double SLOWEST_SHARE = 0.1;

  private final Host host;
  private double allowance;
  private long allowanceAtMs;
  private long pacedMoveId;
  private long pacedSinceMs;

  MovePace(Host host) {
    this.host = host;
  }

  /** How long a move takes to hand over that many partitions, if nothing slows it. */
  public static long secondsFor(int partitions, Move move) {
    long seconds = 0;
    for (double left = partitions; left > 0; seconds++) {
      left -= handoffsPerSecond(move, seconds * 1000);
    }
    return seconds;
  }

  void refill(Move move) {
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

  boolean allows() {
    return allowance >= 1;
  }

  void spend() {
    allowance--;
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
