package dev.baton.storage;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Tells whether the journal spends most of its time in syncs, because they are many or slow. Any
 * other work of the disk then delays live writes.
 */
public final class JournalStrain {
  private static final long SAMPLE_NANOS = MILLISECONDS.toNanos(250);
  private static final long MEMORY_NANOS = MILLISECONDS.toNanos(1_000);

  private long sampleStartNanos;
  private long syncingNanos;
  private volatile long strainedUntilNanos;

  public JournalStrain(long nowNanos) {
    sampleStartNanos = nowNanos;
    strainedUntilNanos = nowNanos;
  }

  /** For the journal's writer. */
  public void onSync(long startNanos, long endNanos) {
    syncingNanos += endNanos - startNanos;
    long sampledNanos = endNanos - sampleStartNanos;
    if (sampledNanos >= SAMPLE_NANOS) {
      if (2 * syncingNanos > sampledNanos) {
        strainedUntilNanos = endNanos + MEMORY_NANOS;
      }
      sampleStartNanos = endNanos;
      syncingNanos = 0;
    }
  }

  /** Any thread may ask. */
  public boolean isStrained(long nowNanos) {
    return nowNanos - strainedUntilNanos < 0;
  }
}
