package dev.baton.server.net;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * The time between a busy loop's turns. It grows while the loop wakes late, as threads then queue
 * for the host's cores. Each turn has a fixed cost, so fewer and fuller ones leave more to the
 * threads that are behind. See journal/overload.md.
 */
final class Beat {
  private static final long SHORTEST_NANOS = MILLISECONDS.toNanos(1);
  private static final long LONGEST_NANOS = MILLISECONDS.toNanos(8);

  /** The timer's slack, and the time to wake an idle core. */
  private static final long USUAL_LATENESS_NANOS = MICROSECONDS.toNanos(150);

  /** A pause of the collector counts for no more, as it says nothing of the next wake-ups. */
  private static final long MAX_LATENESS_NANOS = MILLISECONDS.toNanos(4);

  private static final int WAKE_UPS_IN_MEAN = 32;
  private static final int GROWTH_PER_LATENESS = 6;

  private long meanLatenessNanos;

  long nanos() {
    return Math.min(SHORTEST_NANOS + GROWTH_PER_LATENESS * meanLatenessNanos, LONGEST_NANOS);
  }

  void onWoken(long lateByNanos) {
    long lateness = Math.clamp(lateByNanos - USUAL_LATENESS_NANOS, 0, MAX_LATENESS_NANOS);
    meanLatenessNanos += Math.floorDiv(lateness - meanLatenessNanos, WAKE_UPS_IN_MEAN);
  }
}
