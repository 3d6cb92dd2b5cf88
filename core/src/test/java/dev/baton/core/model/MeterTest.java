package dev.baton.core.model;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MeterTest {
  private final Meter rate = new Meter();
  private long nowMs;

  @Test
  void theTimeBetweenCopiesDoesNotCount() {
    copy(3, 1_000);
    assertThat(rate.sustainedPerSecond()).isEmpty();
    nowMs += 3_600_000;
    copy(3, 1_000);
    nowMs += 3_600_000;

    assertThat(rate.sustainedPerSecond().orElseThrow()).isBetween(990L, 1_010L);
    assertThat(rate.steadyPerSecond(nowMs)).isZero();
  }

  @Test
  void aShortRestHardlyShowsButANewLimitSoonDoes() {
    copy(60, 10_000);
    copy(1, 1_000);
    assertThat(rate.steadyPerSecond(nowMs)).isBetween(9_500L, 10_000L);

    copy(10, 1_000);
    assertThat(rate.steadyPerSecond(nowMs)).isBetween(1_000L, 1_200L);
  }

  private void copy(int seconds, long bytesPerSecond) {
    for (int step = 0; step < seconds * 10; step++) {
      nowMs += 100;
      rate.add(bytesPerSecond / 10, nowMs);
    }
  }
}
