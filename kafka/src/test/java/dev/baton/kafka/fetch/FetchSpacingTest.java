package dev.baton.kafka.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class FetchSpacingTest {
  private int writeMs;
  private double congestionMs;
  private final FetchSpacing spacing = new FetchSpacing(1, () -> writeMs, () -> congestionMs);

  @Test
  void aQuietNodeSpacesNothing() {
    deliverForASecond(1);

    assertThat(spacing.nextAnswerAtMs(1, 500, 1_000)).isEqualTo(1_000);
  }

  @Test
  void aBusyNodeSpacesOnlySmallAnswersWithRecords() {
    deliverForASecond(25);

    assertThat(spacing.nextAnswerAtMs(1, 500, 1_000)).isBetween(1_002L, 1_010L);
    assertThat(spacing.nextAnswerAtMs(0, 0, 1_000)).isEqualTo(1_000);
    assertThat(spacing.nextAnswerAtMs(1, 1 << 20, 1_000)).isEqualTo(1_000);
  }

  @Test
  void theSpacingGrowsWithTheWaitOfWritesOnlyOnABusyNode() {
    writeMs = 30;
    deliverForASecond(25);
    assertThat(spacing.nextAnswerAtMs(1, 500, 1_000)).isEqualTo(1_030);

    assertThat(spacing.nextAnswerAtMs(1, 500, 60_000)).isEqualTo(60_000);
  }

  @Test
  void theSpacingEndsWithTheLoad() {
    deliverForASecond(25);

    assertThat(spacing.nextAnswerAtMs(1, 500, 60_000)).isEqualTo(60_000);
  }

  @Test
  void aFewMillisecondsOfQueueLeaveAThirdOfTheFetchesUntilTheQueueIsGone() {
    assertThat(fetchesAMessage(0)).isGreaterThan(0.85);

    congestionMs = 7;
    assertThat(fetchesAMessage(6_000)).isBetween(0.2, 0.33);
    assertThat(spacing.nextAnswerAtMs(1, 1 << 20, 12_000)).isEqualTo(12_000);

    congestionMs = 0;
    assertThat(fetchesAMessage(12_000)).isGreaterThan(0.85);
  }

  @Test
  void noQueueMakesAQuietNodeWaitOrABusyOneWaitLong() {
    congestionMs = 5_000;
    deliverForASecond(1);
    assertThat(spacing.spacingMs(1_000)).isZero();

    fetchesAMessage(1_000);
    assertThat(spacing.spacingMs(7_000)).isEqualTo(200);
  }

  /** In the last second of six, in which 400 consumers get 62 messages a second each. */
  private double fetchesAMessage(long fromMs) {
    var random = new Random(fromMs);
    var waiting = new int[400];
    var nextAtMs = new long[waiting.length];
    int fetches = 0;
    for (long nowMs = fromMs; nowMs < fromMs + 6_000; nowMs++) {
      random.ints(25, 0, waiting.length).forEach(consumer -> waiting[consumer]++);
      for (int consumer = 0; consumer < waiting.length; consumer++) {
        if (waiting[consumer] > 0 && nowMs >= nextAtMs[consumer]) {
          nextAtMs[consumer] = spacing.nextAnswerAtMs(waiting[consumer], 500, nowMs);
          waiting[consumer] = 0;
          fetches += nowMs >= fromMs + 5_000 ? 1 : 0;
        }
      }
    }
    return fetches / 25_000.0;
  }

  private void deliverForASecond(int batchesAMs) {
    for (long nowMs = 0; nowMs < 1_000; nowMs++) {
      spacing.nextAnswerAtMs(batchesAMs, 500, nowMs);
    }
  }
}
