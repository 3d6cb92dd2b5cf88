package dev.baton.cli.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.bench.report.ClockOffsets;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class NodeClocksTest {
  private static final long HOUR_MS = 3_600_000;
  private static final NodeClocks.Clock DOWN =
      () -> {
        throw new IOException("refused");
      };

  @Test
  void theRangeHoldsEveryClockThatAnswers() throws InterruptedException {
    ClockOffsets offsets =
        NodeClocks.measure(List.of(ahead(2 * HOUR_MS), DOWN, ahead(-HOUR_MS), ahead(0)))
            .orElseThrow();

    assertThat(offsets.mostMs()).isBetween(2 * HOUR_MS, 2 * HOUR_MS + 10_000);
    assertThat(offsets.leastMs()).isBetween(-HOUR_MS - 10_000, -HOUR_MS);
    assertThat(NodeClocks.measure(List.of(DOWN))).isEmpty();
  }

  @Test
  void oneClockThatRunsAheadExcusesNoEarlyMessage() throws InterruptedException {
    ClockOffsets first = NodeClocks.measure(List.of(ahead(0), ahead(0), ahead(0))).orElseThrow();
    ClockOffsets one = NodeClocks.measure(List.of(ahead(HOUR_MS), DOWN, DOWN)).orElseThrow();
    ClockOffsets two =
        NodeClocks.measure(List.of(ahead(HOUR_MS), ahead(0), ahead(5 * HOUR_MS))).orElseThrow();

    assertThat(first.mostMsGiven(one)).isLessThan(10_000);
    assertThat(first.mostMsGiven(two)).isBetween(HOUR_MS - 10_000, HOUR_MS + 10_000);
  }

  private static NodeClocks.Clock ahead(long ms) {
    return () -> System.currentTimeMillis() + ms;
  }
}
