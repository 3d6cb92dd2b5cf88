package dev.baton.bench.timing;

import java.util.concurrent.TimeUnit;

/** Nanoseconds since a run started, and the moment from which it is timed. Thread-safe. */
public final class RunClock {
  private static final long NEVER = Long.MAX_VALUE;

  private final long originNanos = System.nanoTime();
  private final long originEpochMs = System.currentTimeMillis();
  private volatile long timedFromNanos = NEVER;

  public long nowNanos() {
    return System.nanoTime() - originNanos;
  }

  public long toEpochMs(long nanos) {
    return originEpochMs + TimeUnit.NANOSECONDS.toMillis(nanos);
  }

  public void startTiming() {
    timedFromNanos = nowNanos();
  }

  public long timedFromNanos() {
    return timedFromNanos;
  }

  /** Whether the moment lies after the warm-up. */
  public boolean isTimed(long nanos) {
    return nanos >= timedFromNanos;
  }

  /** How long after the warm-up the moment lies; 0 if it does not. */
  public long timedNanosAt(long nanos) {
    return isTimed(nanos) ? nanos - timedFromNanos : 0;
  }
}
