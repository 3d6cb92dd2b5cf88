package dev.baton.storage;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** Tells from the journal's latest syncs whether they queue behind other work, of any process. */
final class JournalStrain {
  /** Several times what a sync takes on an SSD that has nothing else to do. */
  private static final long SLOW_SYNC_NANOS = MILLISECONDS.toNanos(3);

  private static final long MEMORY_NANOS = MILLISECONDS.toNanos(500);
  private static final int SYNCS_IN_MEAN = 16;

  private long meanNanos;
  private volatile long strainedUntilNanos;

  JournalStrain(long nowNanos) {
    strainedUntilNanos = nowNanos;
  }

  /** For the journal's writer. */
  void onSync(long startNanos, long endNanos) {
    meanNanos += (endNanos - startNanos - meanNanos) / SYNCS_IN_MEAN;
    if (meanNanos > SLOW_SYNC_NANOS) {
      strainedUntilNanos = endNanos + MEMORY_NANOS;
    }
  }

  /** Any thread may ask. */
  boolean isStrained(long nowNanos) {
    return nowNanos - strainedUntilNanos < 0;
  }
}
