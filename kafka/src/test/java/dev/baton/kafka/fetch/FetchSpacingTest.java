package dev.baton.kafka.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FetchSpacingTest {
  private int writeMs;
  private final FetchSpacing spacing = new FetchSpacing(1, () -> writeMs);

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
    writeMs = 40;
    deliverForASecond(25);
    assertThat(spacing.nextAnswerAtMs(1, 500, 1_000)).isEqualTo(1_040);

    assertThat(spacing.nextAnswerAtMs(1, 500, 60_000)).isEqualTo(60_000);
  }

  @Test
  void theSpacingEndsWithTheLoad() {
    deliverForASecond(25);

    assertThat(spacing.nextAnswerAtMs(1, 500, 60_000)).isEqualTo(60_000);
  }

  private void deliverForASecond(int batchesAMs) {
    for (long nowMs = 0; nowMs < 1_000; nowMs++) {
      spacing.nextAnswerAtMs(batchesAMs, 500, nowMs);
    }
  }
}
