package dev.baton.cli.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.bench.report.HostCounters;
import java.util.List;
import org.junit.jupiter.api.Test;

class HostSampleTest {
  @Test
  void countsOnlyTheSpan() {
    List<String> lines =
        List.of(
            "host 0 a1 0 0 0 0 0 0 0 0",
            "host 1000 a1 1000 100 10 1 2 3 7 8",
            "host 5000 a1 5000 500 50 2 4 6 17 28",
            "host 5000 a2 5000 500 50 2 4 6 17 28");
    List<HostSample> samples = lines.stream().map(HostSample::parse).toList();

    assertThat(samples).map(HostSample::toString).isEqualTo(lines);
    assertThat(HostSample.between(1000, 9000, samples))
        .containsExactly(new HostCounters("a1", 4_000, 400, 40, 1, 2, 3, 10, 20));
  }
}
