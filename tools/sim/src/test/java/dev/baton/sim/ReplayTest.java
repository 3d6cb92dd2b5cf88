package dev.baton.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.sim.Simulation.Kind;
import dev.baton.sim.Simulation.Outcome;
import dev.baton.sim.schedule.FaultSchedule;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

class ReplayTest {
  private static final int TIMINGS = 4;

  static List<Path> kept() throws IOException {
    try (Stream<Path> files = Files.list(Path.of("schedules"))) {
      return files.sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("kept")
  void whatOnceFailedPassesUnderEachTiming(Path file) throws IOException {
    assertThat(
            FaultSchedule.parse(Files.readString(file)).underTimings(TIMINGS).parallelStream()
                .map(it -> Simulation.replay(it, null).violation()))
        .containsOnlyNulls();
  }

  @ParameterizedTest
  @EnumSource(names = {"STORMS", "RECOVER", "TRANSACTIONS"})
  void theScheduleOfARunRepeatsItExactly(Kind kind) {
    Outcome drawn =
        LongStream.rangeClosed(1, 20)
            .mapToObj(seed -> Simulation.run(seed, kind, null))
            .filter(it -> it.schedule().steps().stream().anyMatch(s -> !s.trigger().isEmpty()))
            .findFirst()
            .orElseThrow();

    Outcome replayed = Simulation.replay(FaultSchedule.parse(drawn.schedule().text("")), null);

    assertThat(replayed.traceHash()).isEqualTo(drawn.traceHash());
    assertThat(replayed.schedule()).isEqualTo(drawn.schedule());
  }

  @Test
  void anotherTimingGivesAnotherRunWithTheSameSteps() {
    FaultSchedule schedule =
        FaultSchedule.parse(
            """
            seed 1, kind storms, timing 0
            move1 0 s: start old new (1)
            storm1 0.5 s: KILL n1 (1)
            """);

    List<Outcome> runs =
        schedule.underTimings(2).stream().map(it -> Simulation.replay(it, null)).toList();

    assertThat(runs).map(it -> it.schedule().steps()).containsOnly(schedule.steps());
    assertThat(runs).map(it -> it.counts().get("fault: KILL")).containsOnly(1L);
    assertThat(runs).map(Outcome::traceHash).doesNotHaveDuplicates();
  }

  @Test
  void aScheduleThatNoLongerFitsItsSeedDoesNotPass() {
    FaultSchedule schedule =
        FaultSchedule.parse("seed 1, kind wipes, timing 0\nstorm2 1 s: KILL n1 (1)");

    assertThatThrownBy(() -> Simulation.replay(schedule, null)).hasMessageContaining("no storm2");
  }
}
