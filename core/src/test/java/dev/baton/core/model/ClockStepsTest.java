package dev.baton.core.model;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.proto.ClockStep;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ClockStepsTest {
  private final ClockSteps none = new ClockSteps(List.of());

  @Test
  void aStepThatWasUndoneHidesNoLaterOne() {
    ClockSteps undone = none.with(step(0, 9_000_000));

    assertThat(undone.covers(step(100, 200))).isFalse();
    assertThat(undone.with(step(100, 200)).standingAt(200).redate(50)).isEqualTo(150);
  }

  @Test
  void aStepThatSeveralNodesReportCountsOnce() {
    ClockSteps steps = none.with(step(100, 200)).with(step(500, 510)).with(step(101, 201));

    assertThat(LongStream.of(50, 150, 300, 600).map(steps::redate))
        .containsExactly(161L, 211L, 310L, 600L);
  }

  @Test
  void manyShortStepsCrowdOutNoLongOne() {
    ClockSteps steps = none.with(step(0, 1_000_000));
    for (int i = 1; i <= 100; i++) {
      steps = steps.with(step(1_000_000 + 100 * i, 1_000_001 + 100 * i));
    }

    assertThat(steps.all()).hasSize(ClockSteps.MAX_STEPS).startsWith(step(0, 1_000_000));
  }

  private static ClockStep step(int fromMs, int toMs) {
    return ClockStep.newBuilder().setFromMs(fromMs).setToMs(toMs).build();
  }
}
