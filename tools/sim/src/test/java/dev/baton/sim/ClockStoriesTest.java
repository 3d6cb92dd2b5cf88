package dev.baton.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.TopicSetting;
import dev.baton.sim.world.Machine;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Wall clocks that are wrong by more than a topic's retention. */
class ClockStoriesTest extends Stories {
  private static final long DAY_MS = Duration.ofDays(1).toMillis();

  @Test
  void aLeaderWhoseClockIsAheadExpiresNothingEarly() {
    start(3, 0);
    scenario.write(partition, 5);
    leader().skewWallClock(30 * DAY_MS);

    limitRetention(TopicSetting.RETENTION_MS, 6 * DAY_MS);
    scenario.runFor(1_000);

    assertThat(scenario.readAll(partition)).hasSize(5);
  }

  @Test
  void norDoesTheSuccessorOfOneWhoseClockWasBehind() {
    start(3, 0);
    leader().skewWallClock(-30 * DAY_MS);
    scenario.write(partition, 5);

    depose(Machine::kill);
    scenario.runFor(1_000);

    assertThat(scenario.readAll(partition)).hasSize(5);
  }

  @Test
  void recordsExpireOnceMostClocksAgree() {
    start(3, 0);
    scenario.write(partition, 5);
    leader().skewWallClock(30 * DAY_MS);
    follower(0).skewWallClock(30 * DAY_MS);
    scenario.runFor(1_000);

    limitRetention(TopicSetting.RETENTION_MS, 6 * DAY_MS);
    scenario.runFor(1_000);

    assertThat(scenario.readAll(partition)).isEmpty();
  }
}
