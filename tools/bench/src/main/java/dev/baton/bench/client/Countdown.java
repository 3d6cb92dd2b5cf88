package dev.baton.bench.client;

import java.time.Duration;
import java.util.function.LongSupplier;

/** Follows an amount of work down to zero, for as long as it keeps falling. */
public final class Countdown {
  private static final Duration LOOK_EVERY = Duration.ofMillis(50);

  private final LongSupplier remaining;
  private final Duration patience;
  private long lowest = Long.MAX_VALUE;
  private long lowestAtNanos = System.nanoTime();
  private long lookAtNanos = lowestAtNanos;

  public Countdown(LongSupplier remaining, Duration patience) {
    this.remaining = remaining;
    this.patience = patience;
  }

  /** Whether the work got done. */
  public boolean await() throws InterruptedException {
    while (isRunning()) {
      Thread.sleep(LOOK_EVERY);
    }
    return lowest <= 0;
  }

  /** False once the work is done or patience has run out. Cheap enough for a tight loop. */
  boolean isRunning() {
    long nowNanos = System.nanoTime();
    if (nowNanos - lookAtNanos >= 0) {
      lookAtNanos = nowNanos + LOOK_EVERY.toNanos();
      long left = remaining.getAsLong();
      if (left < lowest) {
        lowest = left;
        lowestAtNanos = nowNanos;
      }
    }
    return lowest > 0 && nowNanos - lowestAtNanos < patience.toNanos();
  }
}
