package dev.baton.core.history;

import dev.baton.core.port.Scheduler;
import java.util.function.LongSupplier;

/** Holds a flow of bytes to a rate that may change at any time. */
final class Pace {
  /** How often a flow that is ahead looks again, and how long unused allowance is kept. */
  private static final long STEP_MS = 10;

  private static final long BURST_MS = 50;

  private final Scheduler scheduler;
  private final LongSupplier bytesPerSecond;
  private final Runnable wake;
  private double allowance;
  private long refilledAtMs;
  private boolean wakeDue;

  Pace(Scheduler scheduler, LongSupplier bytesPerSecond, Runnable wake) {
    this.scheduler = scheduler;
    this.bytesPerSecond = bytesPerSecond;
    this.wake = wake;
  }

  /** If the answer is no, the flow is woken to ask again. */
  boolean allows() {
    long nowMs = scheduler.nowMs();
    allowance = Math.min(allowance + bytesIn(nowMs - refilledAtMs), bytesIn(BURST_MS));
    refilledAtMs = nowMs;
    if (allowance <= 0 && !wakeDue) {
      wakeDue = true;
      scheduler.after(
          STEP_MS,
          () -> {
            wakeDue = false;
            wake.run();
          });
    }
    return allowance > 0;
  }

  /** A size for one step that keeps a slow flow smooth. */
  int stepBytes(int maxBytes) {
    return (int) Math.min(bytesIn(BURST_MS), maxBytes);
  }

  void spend(long bytes) {
    allowance -= bytes;
  }

  private double bytesIn(long ms) {
    return bytesPerSecond.getAsLong() / 1000.0 * ms;
  }
}
