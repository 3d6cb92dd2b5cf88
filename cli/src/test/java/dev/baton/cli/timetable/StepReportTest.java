package dev.baton.cli.timetable;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.bench.report.Report;
import dev.baton.cli.usage.NodeUsage;
import dev.baton.cli.usage.Sample;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class StepReportTest {
  @Test
  void namesTheTailAndWhereALongWaitBegan() {
    List<Report.Second> timeline =
        LongStream.range(0, 40)
            .mapToObj(second -> new Report.Second(second, second == 17 ? 4_000 : 20, 30, 0, 500))
            .toList();
    var steps =
        List.of(
            new StepRecord("control", 0, 10_000, true),
            new StepRecord("move", 10_000, 35_000, false));
    List<NodeUsage> nodes = IntStream.rangeClosed(1, 10).mapToObj(StepReportTest::source).toList();

    assertThat(new StepReport(0, timeline, steps, nodes).toString())
        .containsPattern("control +done +10 +500 +20.0 ms +30.0 ms")
        .containsPattern("move +FAILED +25 +500 +4.00 s")
        .containsPattern("old: their leads +10 +5 +9 +20 +1010")
        .containsPattern("began 7 s into it.*\nNODE +1004 ");
  }

  /** Node n gives its leads away n seconds into the move, but the last takes 20. */
  private static NodeUsage source(int n) {
    int leadsUntil = 10 + (n == 10 ? 20 : n);
    List<Sample> samples =
        LongStream.range(0, 40)
            .mapToObj(
                second ->
                    new Sample(
                        second * 1_000,
                        "old",
                        1000 + n,
                        7,
                        Map.of(
                            "led",
                            second < leadsUntil ? 400L : 0L,
                            "writes",
                            second,
                            "writeWaitMs",
                            second * (n == 4 ? 900 : 5))))
            .toList();
    return new NodeUsage("old", 1000 + n, samples);
  }
}
