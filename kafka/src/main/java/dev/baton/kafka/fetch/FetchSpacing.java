package dev.baton.kafka.fetch;

/**
 * How long a busy node lets records gather for a consumer that it has just answered.
 *
 * <p>A fetch costs about as much as the write that it delivers, whether it carries one record or
 * twenty. The wait counts from the last answer, so a lone record never waits. It follows the load,
 * so neither does a client that works in lockstep with a quiet node.
 */
final class FetchSpacing {
  private static final long SAMPLE_MS = 250;

  /** Each millisecond of spacing takes this many delivered batches a second. */
  private static final int BATCHES_A_SECOND_PER_MS = 750;

  private static final int MAX_SPACING_MS = 8;

  /** A larger answer is worth its fetch, and its consumer may be short of time. */
  private static final int MAX_SPACED_BYTES = 64 << 10;

  private final int loops;
  private long sampleStartMs;
  private long batchesInSample;
  private int spacingMs;

  /** It sees one of so many client loops, which it takes to be equally busy. */
  FetchSpacing(int loops) {
    this.loops = loops;
  }

  /** Counts an answer, and gives the time before which its consumer should get no other. */
  long nextAnswerAtMs(int batches, int bytes, long nowMs) {
    if (nowMs - sampleStartMs >= SAMPLE_MS) {
      long batchesASecond = 1_000L * loops * batchesInSample / (nowMs - sampleStartMs);
      // Below two, the wait would hardly be longer than the consumer's own round trip.
      long wantedMs = batchesASecond / BATCHES_A_SECOND_PER_MS;
      spacingMs = wantedMs < 2 ? 0 : (int) Math.min(wantedMs, MAX_SPACING_MS);
      sampleStartMs = nowMs;
      batchesInSample = 0;
    }
    batchesInSample += batches;
    return batches == 0 || bytes > MAX_SPACED_BYTES ? nowMs : nowMs + spacingMs;
  }
}
