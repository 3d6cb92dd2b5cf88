package dev.baton.core.flow;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.port.Scale;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StorePaceTest {
  @ParameterizedTest
  @ValueSource(ints = {2_000, 20_000, 200_000})
  void writesSettleAtWhatTheStoreTakesBeforeItStopsThemAll(long storedPerMs) {
    var pace = new StorePace(Scale.FULL);
    double limit = 40 << 20;
    long unstored = 0;
    long taken = 0;
    for (int ms = 1; ms <= 30_000; ms++) {
      pace.refill(unstored / limit, ms);
      for (int offered = 0; offered < 400 && pace.allows(); offered++) {
        pace.spend(1_000);
        unstored += 1_000;
        taken += 1_000;
      }
      unstored = Math.max(unstored - storedPerMs, 0);
      assertThat(unstored / limit).isLessThan(1);
    }

    assertThat(taken).as("the store never ran dry").isGreaterThanOrEqualTo(30_000 * storedPerMs);
  }
}
