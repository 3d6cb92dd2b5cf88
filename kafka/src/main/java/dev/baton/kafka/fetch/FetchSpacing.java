package dev.baton.kafka.fetch;

import java.util.function.IntSupplier;

/**
 * How long a busy node lets records gather for a consumer that it has just answered.
 *
 * <p>A fetch costs about as much as the write that it delivers, whether it carries one record or
 * twenty. The wait counts from the last answer, so a lone record never waits. It follows the load,
 * so neither does a client that works in lockstep with a quiet node.
 *
 * <p>Where writes themselves wait long, the node or its network is near its limit. The spacing then
 * grows with their wait, which at most doubles a delivery's, and leaves the packets to them.
 */
final class FetchSpacing {
  private static final long SAMPLE_MS = 250;

  /** Each millisecond of spacing takes this many delivered batches a second. */
  private static final int BATCHES_A_SECOND_PER_MS = 750;

  private static final int USUAL_SPACING_MS = 8;
  private static final int MAX_SPACING_MS = 64;

  /** A larger answer is worth its fetch, and its consumer may be short of time. */
  private static final int MAX_SPACED_BYTES = 64 << 10;

  private final int loops;
  private final IntSupplier usualWriteMs;
  private long sampleStartMs;
  private long batchesInSample;
  private int spacingMs;

  /** It sees one of so many client loops, which it takes to be equally busy. */
  FetchSpacing(int loops, IntSupplier usualWriteMs) {
    this.usualWriteMs = usualWriteMs;
    this.loops = loops;
  }

  /** Counts an answer, and gives the time before which its consumer should get no other. */
  long nextAnswerAtMs(int batches, int bytes, long nowMs) {
    if (nowMs - sampleStartMs >= SAMPLE_MS) {
      long batchesASecond = 1_000L * loops * batchesInSample / (nowMs - sampleStartMs);
      // Below two, the wait would hardly be longer than the consumer's own round trip.
      long wantedMs = batchesASecond / BATCHES_A_SECOND_PER_MS;
      int mostMs = Math.clamp(usualWriteMs.getAsInt(), USUAL_SPACING_MS, MAX_SPACING_MS);
      spacingMs = wantedMs < 2 ? 0 : wantedMs < USUAL_SPACING_MS ? (int) wantedMs : mostMs;
      sampleStartMs = nowMs;
      batchesInSample = 0;
    }
    batchesInSample += batches;
    return batches == 0 || bytes > MAX_SPACED_BYTES ? nowMs : nowMs + spacingMs;
  }
}
