package dev.baton.bench.check;

import org.jspecify.annotations.Nullable;

/** A scheduled message is not read before its time, by this machine's clock. */
public final class NeverEarly implements Check {
  private final int clockSkewMs;
  private long lastMissMs;

  /** A broker on another host may have a clock that is ahead by this much. */
  NeverEarly(int clockSkewMs) {
    this.clockSkewMs = clockSkewMs;
  }

  /**
   * Whether these are early reads that a broker's clock, so far ahead, explains without exception.
   */
  public static boolean isExplained(Violations.Violation found, long aheadMs) {
    return found.check().equals(NeverEarly.class.getSimpleName()) && found.worstMissMs() <= aheadMs;
  }

  @Override
  public long lastMissMs() {
    return lastMissMs;
  }

  @Override
  public @Nullable String inspect(Event event, History history) {
    if (event instanceof Event.Read(Reader reader, long offset, var stamp)
        && stamp != null
        && stamp.isScheduled()) {
      long earlyMs = stamp.deliverAtEpochMs() - System.currentTimeMillis();
      if (earlyMs > clockSkewMs) {
        lastMissMs = earlyMs;
        return "%s read message %d, at offset %d, %d ms before its time"
            .formatted(reader, stamp.message(), offset, earlyMs);
      }
    }
    return null;
  }
}
