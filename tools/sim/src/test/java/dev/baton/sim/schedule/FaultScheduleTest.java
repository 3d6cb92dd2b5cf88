package dev.baton.sim.schedule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.sim.world.Step;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FaultScheduleTest {
  @Test
  void readsAFileAsAnyEditorSavesIt() {
    String text =
        String.join(
            "\r\n",
            "\uFEFF# Why",
            "seed 4, kind storms, timing 1",
            "",
            " storm1 0.12 s after SEALED of catalog #2: KILL (7) ");

    assertThat(FaultSchedule.parse(text))
        .isEqualTo(
            new FaultSchedule(
                4,
                "storms",
                1,
                List.of(new Step("storm1", 120_000, "SEALED of catalog #2", "KILL", 7))));
  }

  @Test
  void namesTheLineThatIsWrong() {
    assertThatThrownBy(() -> FaultSchedule.parse("seed 4, kind storms, timing 1\nKILL n1"))
        .hasMessageStartingWith("'KILL n1' is not of the form");
  }

  @Test
  void shrinksToTheStepsThatTheFailureNeeds() {
    List<Step> steps =
        IntStream.range(0, 37).mapToObj(i -> new Step("storm1", i, "", "KILL n1", i)).toList();
    List<Step> needed = List.of(steps.get(0), steps.get(17), steps.get(36));

    FaultSchedule least =
        Shrinker.shrink(
            new FaultSchedule(1, "storms", 0, steps),
            fewer -> Optional.of(fewer).filter(it -> it.steps().containsAll(needed)));

    assertThat(least.steps()).isEqualTo(needed);
  }
}
