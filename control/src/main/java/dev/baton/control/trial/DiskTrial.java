package dev.baton.control.trial;

import dev.baton.core.port.DataFolder;
import dev.baton.core.port.Scale;
import dev.baton.core.port.Scheduler;
import java.util.function.LongConsumer;

/**
 * Finds how fast the store's disk writes. One write is under way at a time, and it is kept so short
 * that a sync of the journal hardly waits for it.
 */
final class DiskTrial {
  private static final int FIRST_STEP_BYTES = 64 << 10;

  /** A smaller write times the sync more than the disk, so it grows unless it is very slow. */
  private static final int SMALL_STEP_BYTES = 1 << 20;

  private static final long SMALL_STEP_MS = 100;

  private static final int MAX_STEP_BYTES = 16 << 20;

  /** Beyond the time of the quickest write. */
  private static final long STEP_MS = 25;

  /** A disk that is rationed may allow a burst, so the start does not count. */
  private static final long WARM_UP_MS = 400;

  private static final long DURATION_MS = 1_000;

  private final Scheduler scheduler;
  private final DataFolder folder;
  private final LongConsumer done;
  private final long beganAtMs;
  private int stepBytes;
  private long quickestMs = Long.MAX_VALUE;
  private long measuredBytes;
  private long measuredMs;

  /** {@code done} gets the bytes a second, or zero if a write has failed. */
  DiskTrial(Scheduler scheduler, DataFolder folder, LongConsumer done) {
    this.scheduler = scheduler;
    this.folder = folder;
    this.done = done;
    beganAtMs = scheduler.nowMs();
    stepBytes = scheduler.scale().ofTraffic(FIRST_STEP_BYTES);
  }

  void step() {
    long atMs = scheduler.nowMs();
    folder.writeScratch(stepBytes, succeeded -> onWritten(atMs, succeeded));
  }

  private void onWritten(long atMs, boolean succeeded) {
    long nowMs = scheduler.nowMs();
    long tookMs = nowMs - atMs;
    if (nowMs - beganAtMs >= WARM_UP_MS) {
      measuredBytes += stepBytes;
      measuredMs += tookMs;
    }
    if (!succeeded || nowMs - beganAtMs >= DURATION_MS) {
      folder.dropScratch();
      done.accept(succeeded ? measuredBytes * 1000 / Math.max(1, measuredMs) : 0);
      return;
    }
    quickestMs = Math.min(quickestMs, tookMs);
    Scale scale = scheduler.scale();
    long wantedMs =
        quickestMs + (stepBytes < scale.ofTraffic(SMALL_STEP_BYTES) ? SMALL_STEP_MS : STEP_MS);
    double factor = Math.clamp(wantedMs / (double) Math.max(1, tookMs), 0.7, 1.5);
    stepBytes =
        Math.clamp(
            (long) (stepBytes * factor),
            scale.ofTraffic(FIRST_STEP_BYTES),
            scale.ofTraffic(MAX_STEP_BYTES));
    // A disk that takes no time at all must not keep the trial from ending.
    scheduler.after(tookMs == 0 ? 1 : 0, this::step);
  }
}
