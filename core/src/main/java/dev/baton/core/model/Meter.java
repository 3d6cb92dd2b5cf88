package dev.baton.core.model;

/** A total, and the rate at which it has grown in the last few seconds. */
public final class Meter {
  private static final double MEMORY_MS = 2_000;

  private long total;
  private double recent;
  private long atMs;

  public void add(long amount, long nowMs) {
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

  private double recentAt(long nowMs) {
    return recent == 0 ? 0 : recent * StrictMath.exp((atMs - nowMs) / MEMORY_MS);
  }
}
