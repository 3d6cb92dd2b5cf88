package dev.baton.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.api.MoveStatus;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MovePhaseTest {
  @ParameterizedTest
  @CsvSource({"kafka, 50, true", "kafka, 0, false", "old, 50, false"})
  void withNoHoldOnlyAShareOfKafkaIsDoneWhileHeld(String from, int percent, boolean isDone) {
    var terms = new MoveStatus.Terms(List.of(), List.of(), percent, false, false, false, 0, 1);
    var progress = new MoveStatus.Progress(0, 0, 0, 0, 0, null, null);
    var move =
        new MoveStatus(
            1, from, "new", "running", true, 0, 0, 0, 0, 0, 4, 0, List.of(), 0, "", terms, progress,
            List.of(), null, null, null);

    assertThat(MovePhase.DONE.isReachedBy(move)).isEqualTo(isDone);
  }
}
