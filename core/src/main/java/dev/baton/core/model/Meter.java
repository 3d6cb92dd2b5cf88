package dev.baton.core.model;

import java.util.OptionalLong;

/** A total, and the rate at which it has grown in the last few seconds. */
public final class Meter {
  private static final double MEMORY_MS = 2_000;

  /** A longer pause is no part of the work that is measured. */
  private static final long MAX_PAUSE_MS = 1_000;

  private static final double BUSY_MEMORY_MS = 60_000;
  private static final long MIN_BUSY_MS = 5_000;

  private static final double LASTING_MEMORY_MS = 15_000;

  /** After a pause this long, new work has begun. */
  private static final long LASTING_PAUSE_MS = 30_000;

  private long total;
  private double lasting;
  private long lastingSinceMs;
  private double busyAmount;
  private double busyMs;
  private double recent;
  private long atMs;

  public void add(long amount, long nowMs) {
    long pauseMs = nowMs - atMs;
    if (pauseMs <= MAX_PAUSE_MS) {
      double kept = 1 - pauseMs / BUSY_MEMORY_MS;
      busyAmount = busyAmount * kept + amount;
      busyMs = busyMs * kept + pauseMs;
    }
    if (total == 0 || pauseMs > LASTING_PAUSE_MS) {
      lasting = 0;
      lastingSinceMs = nowMs;
    }
    lasting = lastingAt(nowMs) + amount;
    recent = recentAt(nowMs) + amount;
    atMs = nowMs;
    total += amount;
  }

  public long total() {
    return total;
  }

  public double perSecond(long nowMs) {
    return recentAt(nowMs) * 1000 / MEMORY_MS;
  }

  /** Over about the last minute in which the total grew, however long ago that was. */
  public OptionalLong sustainedPerSecond() {
    return busyMs < MIN_BUSY_MS
        ? OptionalLong.empty()
        : OptionalLong.of((long) (busyAmount * 1000 / busyMs));
  }

  /** The present rate, without its swings from one second to the next. */
  public long steadyPerSecond(long nowMs) {
    long present = (long) perSecond(nowMs);
    long sustained = sustainedPerSecond().orElse(present);
    return present > sustained / 2 && present < sustained * 2 ? sustained : present;
  }

  /** Over the last half minute or so, pauses included, or since the work began. */
  public long lastingPerSecond(long nowMs) {
    double filled =
        1
            - StrictMath.exp(
                -Math.max(MEMORY_MS, (double) (nowMs - lastingSinceMs)) / LASTING_MEMORY_MS);
    return (long) (lastingAt(nowMs) * 1000 / LASTING_MEMORY_MS / filled);
  }

  private double lastingAt(long nowMs) {
    return lasting == 0 ? 0 : lasting * StrictMath.exp((atMs - nowMs) / LASTING_MEMORY_MS);
  }

  private double recentAt(long nowMs) {
    return recent == 0 ? 0 : recent * StrictMath.exp((atMs - nowMs) / MEMORY_MS);
  }
}
