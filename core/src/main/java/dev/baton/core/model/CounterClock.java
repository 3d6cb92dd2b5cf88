package dev.baton.core.model;

/** The time in a form that fits a leader epoch, for counters that must pass forgotten values. */
public final class CounterClock {
  /** The start of 2025, in seconds since 1970. */
  private static final long ORIGIN_S = 1_735_689_600;

  private static final long MAX_S = 50L * 365 * 24 * 3_600;

  private CounterClock() {}

  /** Seconds since 2025. Zero for a clock that is not within 50 years from then. */
  public static long seconds(long wallClockMs) {
    long seconds = wallClockMs / 1_000 - ORIGIN_S;
    return 0 < seconds && seconds < MAX_S ? seconds : 0;
  }
}
