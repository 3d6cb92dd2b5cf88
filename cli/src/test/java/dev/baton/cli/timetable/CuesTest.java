package dev.baton.cli.timetable;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CuesTest {
  @Test
  void aWholeTimetableIsFollowedToItsEnd() {
    Cues cues = cues(Step.values());

    cues.observe(at(70), Map.of("move", 1L, "move.planned", 75L, "move.held", 25L));
    assertThat(cues.step()).isEqualTo(Step.MOVE);
    assertThat(cues.cutOver()).isEqualTo(0.25);
    cues.observe(at(80), Map.of("move", 1L, "move.held", 100L));
    assertThat(cues.step()).isEqualTo(Step.MOVE);
    cues.observe(at(90), Map.of("move", 3L, "move.planned", 100L));
    cues.observe(at(91), Map.of("move", 2L, "move.held", 100L)); // From a node that is behind.
    assertThat(cues.step()).isEqualTo(Step.FORWARD);
    assertThat(cues.since()).isEqualTo(at(90));
    assertThat(cues.cutOver()).isZero();
    cues.observe(at(200), Map.of("move", 3L, "move.held", 100L, "clusters", 2L));
    assertThat(cues.step()).isEqualTo(Step.RETIRE);
    assertThat(cues.isSourceRetired()).isFalse();
    cues.observe(at(210), Map.of("move", 3L, "clusters", 1L, "upgrading", 0L, "ready", 1L));
    assertThat(cues.isSourceRetired()).isTrue();
    cues.observe(at(220), Map.of("upgrading", 1L));
    cues.observe(at(230), Map.of("upgrading", 0L, "ready", 0L)); // From one that is starting.
    assertThat(cues.isOver(at(250))).isFalse();
    cues.observe(at(260), Map.of("upgrading", 0L, "ready", 1L));

    assertThat(cues.isOver(at(265))).isFalse();
    assertThat(cues.isOver(at(271))).isTrue();
    assertThat(cues.failure()).isNull();
  }

  @Test
  void aSourceThatIsStillAloneIsNotRetired() {
    Cues cues = cues(Step.values());

    cues.observe(at(-30), Map.of("move", 0L, "clusters", 1L));

    assertThat(cues.isSourceRetired()).isFalse();
  }

  @Test
  void aControlAloneEndsByTheClock() {
    Cues cues = cues(Step.CONTROL);

    for (int second = 0; second <= 61; second++) {
      assertThat(cues.isOver(at(second))).isFalse();
      cues.observe(at(second), Map.of());
    }

    assertThat(cues.isOver(at(62))).isTrue();
    assertThat(cues.failure()).isNull();
  }

  @Test
  void aPauseOrSilenceStopsEveryHost() {
    Cues paused = cues(Step.values());
    paused.observe(at(70), Map.of("move", 1L, "move.paused", 1L));
    assertThat(paused.isOver(at(70))).isTrue();
    assertThat(paused.failure()).contains("paused");

    Cues silent = cues(Step.values());
    silent.observe(at(70), Map.of("move", 1L));
    silent.observe(at(270), Map.of());
    assertThat(silent.isOver(at(270))).isFalse();
    silent.observe(at(290), Map.of());
    assertThat(silent.failure()).contains("no progress beyond the step 'move'");
  }

  @Test
  void stepsThatCannotFollowEachOtherAreRefused() {
    assertThatThrownBy(() -> cues(Step.CONTROL, Step.MOVE, Step.BACK))
        .hasMessage("back and forward go together");
    assertThatThrownBy(() -> cues(Step.CONTROL, Step.RETIRE)).hasMessage("retire needs move");
  }

  private static Cues cues(Step... steps) {
    return new Cues(
        new Timetable(
            List.of(steps),
            at(0),
            Duration.ofSeconds(60),
            Duration.ofSeconds(200),
            Duration.ofSeconds(20)));
  }

  private static Instant at(int second) {
    return Instant.ofEpochSecond(1_000 + second);
  }
}
