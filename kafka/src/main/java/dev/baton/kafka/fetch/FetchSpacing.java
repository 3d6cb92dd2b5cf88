package dev.baton.kafka.fetch;

import java.util.function.DoubleSupplier;
import java.util.function.IntSupplier;

/**
 * How long a busy node lets records gather for a consumer that it has just answered.
 *
 * <p>A fetch costs about as much as the write that it delivers, whether it carries one record or
 * twenty. The wait counts from the last answer, so a lone record never waits. It follows the load,
 * so neither does a client that works in lockstep with a quiet node.
 *
 * <p>Producers choose how many requests they send, so fetches are the only load that a node can
 * shed without refusing anything. At the first few milliseconds of {@link Congestion} the spacing
 * therefore grows steeply, and the more so the more fetches there are to save. See
 * journal/spacing-fetches.md.
 */
final class FetchSpacing {
  private static final long SAMPLE_MS = 125;

  /** Each millisecond of spacing takes this many delivered batches a second. */
  private static final int BATCHES_A_SECOND_PER_MS = 750;

  private static final int USUAL_SPACING_MS = 8;

  /** Spacing by the writes' own wait at most doubles a delivery's, whatever makes them wait. */
  private static final int MAX_SPACING_FOR_WRITES_MS = 64;

  /** At this rate, each millisecond of congestion adds one of spacing. */
  private static final int ANSWERS_A_SECOND_PER_GAIN = 750;

  private static final int MAX_SPACING_MS = 200;

  /** It shrinks slowly, or the fetches would be back as soon as their absence had helped. */
  private static final int SAMPLES_TO_GROW = 2;

  private static final int SAMPLES_TO_SHRINK = 8;

  /**
   * After 40 ms Linux acknowledges a waiting fetch with a packet of its own, which makes three
   * packets of two. So spacings between these two cost more packets than the shorter does.
   */
  private static final int BEFORE_DELAYED_ACK_MS = 38;

  private static final int WORTH_DELAYED_ACK_MS = 60;

  /** A larger answer is worth its fetch, and its consumer may be short of time. */
  private static final int MAX_SPACED_BYTES = 64 << 10;

  private final int loops;
  private final IntSupplier usualWriteMs;
  private final DoubleSupplier congestionMs;
  private long sampleStartMs;
  private long batchesInSample;
  private long answersInSample;
  private double forCongestionMs;
  private int spacingMs;

  /** It sees one of so many client loops, which it takes to be equally busy. */
  FetchSpacing(int loops, IntSupplier usualWriteMs, DoubleSupplier congestionMs) {
    this.loops = loops;
    this.usualWriteMs = usualWriteMs;
    this.congestionMs = congestionMs;
  }

  /** Counts an answer, and gives the time before which its consumer should get no other. */
  long nextAnswerAtMs(int batches, int bytes, long nowMs) {
    int waitMs = spacingMs(nowMs);
    batchesInSample += batches;
    if (batches == 0 || bytes > MAX_SPACED_BYTES) {
      return nowMs;
    }
    answersInSample++;
    return nowMs + waitMs;
  }

  int spacingMs(long nowMs) {
    if (nowMs - sampleStartMs >= SAMPLE_MS) {
      endSample(nowMs - sampleStartMs);
      sampleStartMs = nowMs;
    }
    return spacingMs;
  }

  private void endSample(long lengthMs) {
    double perSecond = 1_000.0 * loops / lengthMs;
    int forLoadMs = (int) (perSecond * batchesInSample / BATCHES_A_SECOND_PER_MS);
    double gain = perSecond * answersInSample / ANSWERS_A_SECOND_PER_GAIN;
    batchesInSample = 0;
    answersInSample = 0;
    // Below two, the wait would hardly be longer than the consumer's own round trip.
    if (forLoadMs < 2) {
      forCongestionMs = 0;
      spacingMs = 0;
      return;
    }
    double changeMs = Math.min(gain * congestionMs.getAsDouble(), MAX_SPACING_MS) - forCongestionMs;
    forCongestionMs += changeMs / (changeMs > 0 ? SAMPLES_TO_GROW : SAMPLES_TO_SHRINK);
    int wantedMs = Math.min(forLoadMs, USUAL_SPACING_MS) + (int) forCongestionMs;
    if (forLoadMs >= USUAL_SPACING_MS) {
      wantedMs = Math.max(wantedMs, Math.min(usualWriteMs.getAsInt(), MAX_SPACING_FOR_WRITES_MS));
    }
    spacingMs =
        Math.min(
            wantedMs, wantedMs < WORTH_DELAYED_ACK_MS ? BEFORE_DELAYED_ACK_MS : MAX_SPACING_MS);
  }
}
