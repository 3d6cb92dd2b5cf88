package dev.baton.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BeatTest {
  private final Beat beat = new Beat();

  @Test
  void itGrowsOnlyWhileTheLoopWakesLate() {
    assertThat(microsAfter(500, 100)).isEqualTo(1_000);
    assertThat(microsAfter(500, 500)).isBetween(2_500L, 3_500L);
    assertThat(microsAfter(500, 50_000)).isEqualTo(8_000);
    assertThat(microsAfter(200, 100)).isLessThan(1_100);
  }

  @Test
  void oneLongPauseAddsUnderAMillisecond() {
    assertThat(microsAfter(1, 2_000_000)).isLessThan(2_000);
  }

  private long microsAfter(int wakeUps, long lateByMicros) {
    for (int n = 0; n < wakeUps; n++) {
      beat.onWoken(1_000 * lateByMicros);
    }
    return beat.nanos() / 1_000;
  }
}
