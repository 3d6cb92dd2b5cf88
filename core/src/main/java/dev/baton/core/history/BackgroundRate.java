package dev.baton.core.history;

import java.util.Arrays;

/**
 * Finds how many bytes a second of background work a node's live writes can bear. The rate rises
 * while writes wait about as long as they do without that work, and falls when they wait longer.
 *
 * <p>A copy lasts for hours, in which the load changes, and a move's target has no writes before
 * it. So the usual wait is measured again and again: in one second of every ten, background work
 * drops to its minimum. That second goes by the wall clock, so that a leader and its followers rest
 * together. A wrong clock only makes the usual wait seem longer. See journal/background-pace.md.
 */
final class BackgroundRate {
  /** Repairs and moves must end, however long writes wait. */
  static final double MIN_BYTES_PER_SECOND = 50e6;

  private static final double FIRST_BYTES_PER_SECOND = 200e6;
  private static final double MAX_BYTES_PER_SECOND = 100e9;

  // The first two balance when one interval in six is late.
  private static final double RISE = 1.045;
  private static final double FALL = 0.8;
  private static final double RISE_WITHOUT_WRITES = 1.5;
  private static final double FALL_WHILE_UNUSED = 0.99;

  private static final long REST_EVERY_MS = 10_000;
  private static final long REST_MS = 1_000;

  /** The store goes on writing what it has been given for about this long. */
  private static final int INTERVALS_TO_SETTLE = 3;

  private static final int INTERVALS_UNTIL_WORK_IS_OVER = 100;

  /** After so many intervals with no write, there is nobody to make way for. */
  private static final int INTERVALS_UNTIL_IDLE = 20;

  private static final int MIN_SAMPLES = 4;

  /** The longest wait in each of the latest intervals that had next to no background work. */
  private final long[] quietWaitsMs = new long[20];

  private long samples;
  private long lateAboveMs;
  private long quietIntervals = INTERVALS_UNTIL_WORK_IS_OVER;
  private long intervalsWithoutWrites = INTERVALS_UNTIL_IDLE;
  private double bytesPerSecond = FIRST_BYTES_PER_SECOND;
  private boolean resting;

  double bytesPerSecond() {
    return resting ? MIN_BYTES_PER_SECOND : bytesPerSecond;
  }

  /**
   * See {@link BackgroundPacer#onInterval}.
   *
   * @param heldBack whether some work would have gone faster at a higher rate
   */
  void onInterval(
      long wallClockMs,
      long longestWriteMs,
      boolean hasRoom,
      long usedBytesPerSecond,
      boolean heldBack) {
    boolean wrote = longestWriteMs > 0;
    intervalsWithoutWrites = wrote ? 0 : intervalsWithoutWrites + 1;
    boolean idle = intervalsWithoutWrites >= INTERVALS_UNTIL_IDLE;
    boolean quiet = resting || (!heldBack && usedBytesPerSecond < MIN_BYTES_PER_SECOND);
    quietIntervals = quiet ? quietIntervals + 1 : 0;
    // In a short lull that is no rest, the other members may well be copying.
    long settling = resting ? INTERVALS_TO_SETTLE : INTERVALS_UNTIL_WORK_IS_OVER;
    if (wrote && quietIntervals > settling) {
      noteQuietWait(longestWriteMs);
    }

    if (!quiet && wrote && (longestWriteMs > lateAboveMs || !hasRoom)) {
      scale(FALL);
    } else if (!quiet && heldBack) {
      scale(idle ? RISE_WITHOUT_WRITES : RISE);
    } else if (!resting && bytesPerSecond > FIRST_BYTES_PER_SECOND) {
      // A rate that nothing uses has not been shown to be harmless.
      scale(FALL_WHILE_UNUSED);
    }
    resting =
        !idle && (samples < MIN_SAMPLES || Math.floorMod(wallClockMs, REST_EVERY_MS) < REST_MS);
  }

  /** Late is half as long again as the upper quartile, and a millisecond for the clock's grain. */
  private void noteQuietWait(long waitMs) {
    quietWaitsMs[(int) (samples++ % quietWaitsMs.length)] = waitMs;
    long[] sorted = Arrays.copyOf(quietWaitsMs, (int) Math.min(samples, quietWaitsMs.length));
    Arrays.sort(sorted);
    lateAboveMs = sorted[(sorted.length - 1) * 3 / 4] * 3 / 2 + 1;
  }

  private void scale(double factor) {
    bytesPerSecond =
        Math.clamp(bytesPerSecond * factor, MIN_BYTES_PER_SECOND, MAX_BYTES_PER_SECOND);
  }
}
