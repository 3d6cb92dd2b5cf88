package dev.baton.core.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

class QueueDelayTest {
  private final QueueDelay delay = new QueueDelay(60, 25);
  private long nowMs;

  @Test
  void theQueueIsWhatWaitsHaveGainedOverTheShortest() {
    waitFor(1_000, _ -> 80);
    assertThat(delay.percent()).isZero();

    waitFor(200, _ -> 130);
    assertThat(delay.percent()).isEqualTo(200);
  }

  @Test
  void aPauseIsNoQueue() {
    waitFor(1_000, _ -> 80);
    waitFor(40, _ -> 900);

    assertThat(delay.percent()).isZero();
  }

  @Test
  void aStandingQueueNeverBecomesTheShortestWait() {
    waitFor(1_000, _ -> 80);
    // Other connections fill a buffer, lose a packet, back off and fill it again.
    waitFor(3_600_000, atMs -> 130 + atMs % 2_000 / 60);

    assertThat(delay.percent()).isGreaterThanOrEqualTo(200);
  }

  @Test
  void norDoesASteadyOneThatBackgroundWorkMayBeKeepingUp() {
    waitFor(1_000, _ -> 80);
    waitFor(60_000, _ -> 100);

    assertThat(delay.percent()).isEqualTo(80);
  }

  @Test
  void aLongerPathDoes() {
    waitFor(1_000, _ -> 80);
    waitFor(21_000, atMs -> 150 + atMs % 3);

    assertThat(delay.percent()).isZero();
    assertThat(delay.baseMs()).isEqualTo(150);
  }

  private void waitFor(long durationMs, LongUnaryOperator waitMs) {
    for (long endMs = nowMs + durationMs; nowMs < endMs; nowMs += 20) {
      delay.add(waitMs.applyAsLong(nowMs), nowMs);
    }
  }
}
