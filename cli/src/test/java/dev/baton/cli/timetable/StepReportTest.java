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

  @Test
  void aLongWaitIsLookedForWhereItEnds() {
    var timeline = List.of(new Report.Second(2, 12_000, 12_000, 0, 500));
    var steps = List.of(new StepRecord("control", 0, 30_000, true));

    assertThat(
            new StepReport(0, timeline, steps, List.of(waiting(1, 4, 50), waiting(2, 15, 12_000)))
                .toString())
        .containsPattern("began 2 s into it.*\nNODE +2 ");
  }

  @Test
  void aStepWithoutLoadHasNoWorstWait() {
    var timeline = List.of(new Report.Second(0, 20, 30, 0, 500));
    var steps =
        List.of(
            new StepRecord("control", 0, 10_000, true),
            new StepRecord("move", 10_000, 20_000, true));

    assertThat(new StepReport(0, timeline, steps, List.of()).toString())
        .containsPattern("move +done +10 +0 +no load +no load");
  }

  /** It takes a write in each second, and only one of them waits. */
  private static NodeUsage waiting(int node, int endsAtSecond, long waitMs) {
    List<Sample> samples =
        LongStream.range(0, 30)
            .mapToObj(
                second ->
                    new Sample(
                        second * 1_000,
                        "old",
                        node,
                        7,
                        Map.of(
                            "writes", second, "writeWaitMs", second < endsAtSecond ? 0 : waitMs)))
            .toList();
    return new NodeUsage("old", node, samples);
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
