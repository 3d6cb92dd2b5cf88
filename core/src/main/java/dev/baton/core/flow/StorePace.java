package dev.baton.core.flow;

import dev.baton.core.port.Scale;

/**
 * How fast credit returns while the store or the checkpoints are behind.
 *
 * <p>The rate is a multiple of what the node has taken lately, which falls evenly from 2 with no
 * backlog to 0 at its limit. So the backlog settles half way, at whatever rate the store sustains,
 * and a backlog that swings with each checkpoint moves the rate only a little.
 */
final class StorePace {
  /** Longer than a full disk takes from one checkpoint to the next. */
  private static final double MEMORY_MS = 10_000;

  /** A node that has been idle or stuck starts from this. */
  private static final int LEAST_BYTES_PER_MS = 2 << 10;

  /** A loop that was busy for this long still gets all of its allowance. */
  private static final long SAVED_MS = 100;

  private final double leastPerMs;
  private double recentBytes;
  private double allowance;
  private long refilledAtMs;
  private boolean pacing;

  StorePace(Scale scale) {
    leastPerMs = (double) LEAST_BYTES_PER_MS / scale.traffic();
  }

  void refill(double backlog, long nowMs) {
    long elapsedMs = nowMs - refilledAtMs;
    refilledAtMs = nowMs;
    recentBytes *= Math.max(0, 1 - elapsedMs / MEMORY_MS);
    pacing = backlog > 0;
    double perMs = Math.max(recentBytes / MEMORY_MS, leastPerMs) * 2 * Math.max(0, 1 - backlog);
    allowance = pacing ? Math.min(allowance + perMs * elapsedMs, perMs * SAVED_MS) : 0;
  }

  boolean allows() {
    return !pacing || allowance > 0;
  }

  void spend(long bytes) {
    recentBytes += bytes;
    allowance -= bytes;
  }
}
