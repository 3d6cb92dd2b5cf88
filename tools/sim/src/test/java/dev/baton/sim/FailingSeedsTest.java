package dev.baton.sim;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A seed for each open bug that has no story. Any change of timing can make one pass, so a pass is
 * no proof of a fix.
 */
class FailingSeedsTest {
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void aRecoveryAmidFaultsKeepsWhatSurvives() {
    keepsEveryPromise(1_016_793);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void aRecoveryAmidFaultsHaltsNoNode() {
    keepsEveryPromise(1_021_191);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void nothingIsReleasedWhileAMemberHasAGarbledBatch() {
    keepsEveryPromise(1_032_976);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void noAbortedBatchJoinsTheNextTransaction() {
    keepsEveryPromise(1_001_580);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void everyDateComesFromAClock() {
    keepsEveryPromise(1_009_429);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void aDecommissionEndsBesideDrainedNodes() {
    keepsEveryPromise(1_005_418);
  }

  private static void keepsEveryPromise(long seed) {
    assertThat(Simulation.run(seed, null).violation()).isNull();
  }
}
