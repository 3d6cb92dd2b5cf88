package dev.baton.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.bench.client.Recorder;
import dev.baton.bench.load.Plan;
import dev.baton.bench.load.Preset;
import dev.baton.bench.load.Share;
import dev.baton.bench.report.ClockOffsets;
import dev.baton.bench.report.Results;
import dev.baton.bench.run.Tally;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AdminFindingsTest {
  /** The clocks agree to 1 ms at the start and at the end, and are read once in between. */
  private record Ports(ClockOffsets inMidRun, CountDownLatch readings) implements AdminPorts {
    @Override
    public Optional<ClockOffsets> measureClocks() {
      readings.countDown();
      return Optional.of(readings.getCount() == 1 ? inMidRun : new ClockOffsets(-1, -1, 1));
    }

    @Override
    public String verify(String topic, int partition) {
      return "whole";
    }
  }

  @ParameterizedTest
  @CsvSource({
    "NeverEarly, 26, 24, 26, 0",
    "NeverEarly, 27, 24, 26, 1",
    // A late answer bounds the clock loosely, and proves no drift.
    "NeverEarly, 26, -1, 900, 1",
    "NoGaps, 0, 24, 26, 1"
  })
  void onlyADriftThatWasProvedExplainsAnEarlyRead(
      String check, long earlyMs, long leastMs, long mostMs, int violations) throws Exception {
    var recorder = new Recorder(Map.of("t", 1));
    recorder.violations.add(check, "the worst", null, earlyMs);
    recorder.violations.add(check, "a later one", null, 2);
    Results results =
        new Tally(Plan.fresh(Preset.SMALL.load()), recorder)
            .results("run", new Share(0, 1), recorder.clock.nowNanos(), List.of());
    var ports = new Ports(new ClockOffsets(leastMs, leastMs, mostMs), new CountDownLatch(3));

    try (var findings = new AdminFindings(ports, Duration.ofMillis(1), _ -> {})) {
      ports.readings().await();

      assertThat(findings.complete(results).violations()).hasSize(violations);
    }
  }
}
