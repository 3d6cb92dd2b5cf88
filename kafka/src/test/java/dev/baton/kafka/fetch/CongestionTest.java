package dev.baton.kafka.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.testing.ManualScheduler;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

class CongestionTest {
  private final ManualScheduler loop = new ManualScheduler();
  private int writeMs = 100;
  private final Congestion congestion = new Congestion(loop, () -> writeMs);

  @Test
  void aQueueThatDelaysAllConsumersAndWritesCounts() {
    sample(_ -> 10_000, _ -> 0);

    assertThat(congestion.delayMs()).isBetween(8.0, 10.0);
  }

  @Test
  void slowConsumersDoNotCountBesideFastOnes() {
    sample(consumer -> consumer % 2 == 0 ? 40_000 : 500, _ -> 0);

    assertThat(congestion.delayMs()).isZero();
  }

  @Test
  void slowConsumersDoNotCountWhileWritesAreFast() {
    writeMs = 1;
    sample(_ -> 40_000, _ -> 0);

    assertThat(congestion.delayMs()).isZero();
  }

  @Test
  void aLoopThatIsAlwaysLateCountsButOnePauseDoesNot() {
    sample(_ -> 0, _ -> 20);
    assertThat(congestion.delayMs()).isBetween(8.0, 12.0);

    sample(_ -> 0, turn -> turn == 30 ? 500 : 0);
    assertThat(congestion.delayMs()).isZero();
  }

  private void sample(IntUnaryOperator queueDelayMicros, IntUnaryOperator stallMs) {
    for (int i = 0; i < 32; i++) {
      assertThat(congestion.wantsSample()).isTrue();
      congestion.sample(queueDelayMicros.applyAsInt(i));
      assertThat(congestion.wantsSample()).isFalse();
      loop.stall(stallMs.applyAsInt(i));
      loop.runFor(10);
    }
  }
}
