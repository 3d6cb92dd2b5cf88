package dev.baton.kafka.quota;

/**
 * What one tenant may still use of one quota on this node. It can go into debt, as a request's cost
 * is known only once it has been taken. Any loop may use it.
 */
public final class TokenBucket {
  /** Kafka averages over 10 s, so a client that it lets burst is not throttled here either. */
  static final long BURST_MS = 10_000;

  /** A larger debt is forgiven, so that a tenant which has calmed down is soon free. */
  static final long LONGEST_DEBT_MS = 60_000;

  private double unitsPerMs;

  /** What has been taken, and not yet made good by time. */
  private double used;

  private long refilledAtMs;

  TokenBucket(double unitsPerMs, long nowMs) {
    this.unitsPerMs = unitsPerMs;
    this.refilledAtMs = nowMs;
  }

  /** Takes units, or gives them back if negative. Returns the time until the debt is paid. */
  public synchronized long take(double units, long nowMs) {
    // Another loop may have read the clock later, and come here first.
    if (nowMs > refilledAtMs) {
      used = Math.max(used - (nowMs - refilledAtMs) * unitsPerMs, 0);
      refilledAtMs = nowMs;
    }
    used = Math.clamp(used + units, 0, (BURST_MS + LONGEST_DEBT_MS) * unitsPerMs);
    return Math.max(Math.round(used / unitsPerMs) - BURST_MS, 0);
  }

  public long debtMs(long nowMs) {
    return take(0, nowMs);
  }

  public synchronized double unitsPerSecond() {
    return unitsPerMs * 1_000;
  }

  synchronized void setRate(double unitsPerMs, long nowMs) {
    take(0, nowMs);
    // What was within a high quota must not become a long debt under a lower one.
    used *= unitsPerMs < this.unitsPerMs ? unitsPerMs / this.unitsPerMs : 1;
    this.unitsPerMs = unitsPerMs;
  }
}
