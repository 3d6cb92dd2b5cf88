package dev.baton.faults.suite;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.bench.report.Report.Second;
import java.util.List;
import org.junit.jupiter.api.Test;

class WaitsTest {
  @Test
  void aWindowIsChargedForWhatWasDueInItOrTheSecondBefore() {
    List<Second> timeline =
        List.of(
            new Second(0, 9_000, 0, 0, 0),
            new Second(1, 700, 0, 0, 0),
            new Second(2, 20, 0, 0, 0),
            new Second(3, 10, 800, 0, 0),
            new Second(4, 9_000, 9_000, 0, 0));
    var window = new Waits.Window("kill", 52_100, 53_900, 3_000, "");

    assertThat(window.worstMs(50_000, timeline, Second::ackMs)).isEqualTo(700);
    assertThat(window.worstMs(50_000, timeline, Second::deliveryMs)).isEqualTo(800);
  }

  @Test
  void aLateWriteOrDeliveryFailsItsWindow() {
    var window = new Waits.Window("move, no fault", 0, 900, 3_000, "");

    assertThat(window.isKept(0, List.of(new Second(0, 3_000, 3_000, 0, 0)))).isTrue();
    assertThat(window.isKept(0, List.of(new Second(0, 3_001, 10, 0, 0)))).isFalse();
    assertThat(window.isKept(0, List.of(new Second(0, 10, 3_001, 0, 0)))).isFalse();
  }
}
