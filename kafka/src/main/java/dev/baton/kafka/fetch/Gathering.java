package dev.baton.kafka.fetch;

/**
 * When one session's next answer may go, under its node's {@link FetchSpacing}.
 *
 * <p>The first few milliseconds of the spacing count from the first news after an answer. For the
 * same longest wait, that saves three times as many fetches as a gap after the answer, which mostly
 * passes with nothing to gather.
 */
final class Gathering {
  private static final int MAX_WAIT_MS = 8;

  /** News that comes so many times its wait after an answer is unlikely to get company. */
  private static final int WAITS_UNTIL_LONE = 8;

  private long answeredAtMs;
  private long untilMs;

  /** What the next news waits for, if that has yet to come. */
  private int waitMs;

  long untilMs() {
    return untilMs;
  }

  void onAnswer(long nowMs, int spacingMs) {
    answeredAtMs = nowMs;
    waitMs = Math.min(spacingMs, MAX_WAIT_MS);
    untilMs = spacingMs > waitMs ? nowMs + spacingMs : nowMs;
  }

  boolean awaitsNews() {
    return waitMs > 0;
  }

  void onFirstNews(long nowMs) {
    if (nowMs - answeredAtMs < (long) WAITS_UNTIL_LONE * waitMs) {
      untilMs = Math.max(untilMs, nowMs + waitMs);
    }
    waitMs = 0;
  }
}
