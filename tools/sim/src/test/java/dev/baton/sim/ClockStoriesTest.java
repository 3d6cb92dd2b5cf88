package dev.baton.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.FeatureLevel;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.TopicSetting;
import dev.baton.core.proto.Entry;
import dev.baton.sim.client.ScriptedProducer;
import dev.baton.sim.world.Layout;
import dev.baton.sim.world.Machine;
import dev.baton.sim.world.Wires;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Wall clocks that are wrong by more than a topic's retention. */
class ClockStoriesTest extends Stories {
  private static final long DAY_MS = Duration.ofDays(1).toMillis();

  @Test
  void aFollowersClockStampsNothingWhileTheOtherIsDown() {
    start(3, 0);
    Machine absent = follower(0);
    follower(1).skewWallClock(DAY_MS);
    absent.kill();
    scenario.runFor(1_000);

    assertThat(nextAppendTime() - realm.wallClockMs()).isBetween(-100L, 0L);
  }

  @Test
  void timestampsFollowClocksThatAreSetRight() {
    start(3, 0);
    realm.machines().forEach(it -> it.skewWallClock(DAY_MS));
    scenario.runFor(1_000);
    assertThat(nextAppendTime()).isGreaterThan(realm.wallClockMs());
    realm.machines().forEach(it -> it.skewWallClock(0));
    scenario.runFor(300);

    assertThat(nextAppendTime() - realm.wallClockMs()).isBetween(-100L, 0L);
  }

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
  void norThatOfOneWhoseClockWasBehindWhileAMemberWasDown() {
    start(3, 0);
    Machine absent = follower(0);
    absent.kill();
    leader().skewWallClock(-30 * DAY_MS);
    scenario.runFor(1_000);
    scenario.write(partition, 5);

    leader().skewWallClock(0);
    absent.start();
    scenario.runFor(5_000);
    depose(Machine::kill);
    scenario.runFor(1_000);

    assertThat(scenario.readAll(partition)).hasSize(5);
  }

  @ParameterizedTest
  @ValueSource(longs = {-60_000, 60_000})
  void aClockThatIsOnlyALittleWrongExpiresNothingEarlyEither(long skewMs) {
    start(3, 0);
    limitRetention(TopicSetting.RETENTION_MS, 30_000);
    leader().skewWallClock(Math.min(skewMs, 0));
    scenario.write(partition, 5);

    leader().skewWallClock(Math.max(skewMs, 0));
    limitRetention(TopicSetting.RETENTION_MS, 29_000);
    scenario.runFor(1_000);

    assertThat(scenario.readAll(partition)).hasSize(5);
  }

  @Test
  void aBatchThatIsDatedAYearAheadStillExpires() {
    start(3, 0);
    limitRetention(TopicSetting.RETENTION_MS, 5_000);
    follower(0).kill();
    leader().skewWallClock(365 * DAY_MS);
    scenario.runFor(1_000);
    scenario.write(partition, 1);
    leader().skewWallClock(0);

    for (int i = 0; i < 20; i++) {
      scenario.runFor(1_000);
      scenario.write(partition, 1);
    }

    assertThat(scenario.readAll(partition)).hasSizeBetween(4, 8);
  }

  @Test
  void aLeaderWhoseClockIsAheadDeliversNothingEarly() {
    start(3, 0);
    leader().skewWallClock(5_000);
    scenario.schedule(partition, List.of(6_000L));

    scenario.runFor(5_500);
    assertThat(scenario.readAll(partition)).isEmpty();
    scenario.runFor(1_000);
    assertThat(scenario.readAll(partition)).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"-8, 0", "0, 30"})
  void recordsAgeOnlyByTheTimeThatPassesThoughMostClocksJumpAndAllNodesRestart(
      int daysBefore, int daysAfter) {
    start(3, 0);
    limitRetention(TopicSetting.RETENTION_MS, 60_000);
    List<Machine> most = List.of(leader(), follower(0));
    setInTurn(most, daysBefore);
    scenario.write(partition, 5);

    setInTurn(most, daysAfter);
    realm.machines().forEach(Machine::kill);
    realm.machines().forEach(Machine::start);
    scenario.runFor(50_000);
    assertThat(scenario.readAll(partition)).hasSize(5);

    scenario.runFor(15_000);
    assertThat(scenario.readAll(partition)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20})
  void aJumpThatIsUndoneWhollyOrInPartChangesNoAge(int daysLeft) {
    start(3, 0);
    scenario.write(partition, 5);
    setInTurn(realm.machines(), 30);
    setInTurn(realm.machines(), daysLeft);

    limitRetention(TopicSetting.RETENTION_MS, 20_000);
    scenario.runFor(5_000);
    assertThat(scenario.readAll(partition)).hasSize(5);

    scenario.runFor(20_000);
    assertThat(scenario.readAll(partition)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesOneThatOvershotAndIsCorrectedAfterRestartsOrAnotherJump(boolean restarts) {
    start(3, 0);
    setInTurn(realm.machines(), -8);
    scenario.write(partition, 5);
    setInTurn(realm.machines(), 1);
    if (restarts) {
      realm.machines().forEach(Machine::kill);
      realm.machines().forEach(Machine::start);
    } else {
      setInTurn(realm.machines(), 2);
    }
    scenario.runFor(10_000);
    setInTurn(realm.machines(), 0);

    limitRetention(TopicSetting.RETENTION_MS, 40_000);
    scenario.runFor(5_000);
    assertThat(scenario.readAll(partition)).hasSize(5);

    // They may stay for one more retention.
    scenario.runFor(40_000);
    assertThat(scenario.readAll(partition)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void recordsAgeByTheTrueLengthOfAnOutageInWhichTheClocksAreSetForward(int nodes) {
    start(nodes, 0);
    limitRetention(TopicSetting.RETENTION_MS, 60_000);
    scenario.write(partition, 5);
    scenario.runFor(1_000);

    realm.machines().forEach(Machine::kill);
    setInTurn(realm.machines(), 8);
    scenario.runFor(25_000);
    realm.machines().forEach(Machine::start);
    scenario.runFor(25_000);
    assertThat(scenario.readAll(partition)).hasSize(5);

    scenario.runFor(20_000);
    assertThat(scenario.readAll(partition)).isEmpty();
  }

  @Test
  void aJumpThatTheCatalogCouldNotRecordOutlastsARestart() {
    start(3, 0);
    limitRetention(TopicSetting.RETENTION_MS, 6 * DAY_MS);
    scenario.write(partition, 5);
    scenario.runFor(1_000);
    realm.machines().forEach(Machine::kill);
    setInTurn(realm.machines(), 8);

    Wires.Mend noQuorum =
        wires.alter(
            (_, _, it) -> it.hasAppend() && it.getPartition() == PartitionId.CATALOG.packed(),
            it -> it.toBuilder().clearKind().build());
    realm.machines().forEach(Machine::start);
    scenario.runFor(5_000);
    realm.machines().forEach(Machine::kill);
    noQuorum.mend();
    realm.machines().forEach(Machine::start);
    scenario.runFor(20_000);

    assertThat(scenario.readAll(partition)).hasSize(5);
  }

  @ParameterizedTest
  @CsvSource({"1, 8", "3, 8", "3, 0"})
  void recordsAgeByRunningTimeOnceEveryMachineHasBeenOff(int nodes, int daysForward) {
    start(nodes, 0);
    limitRetention(TopicSetting.RETENTION_MS, 100_000);
    scenario.write(partition, 5);
    scenario.runFor(65_000);

    realm.machines().forEach(Machine::powerOff);
    setInTurn(realm.machines(), daysForward);
    scenario.runFor(120_000);
    realm.machines().forEach(Machine::start);
    scenario.runFor(30_000);
    assertThat(scenario.readAll(partition)).hasSize(5);

    scenario.runFor(25_000);
    assertThat(scenario.readAll(partition)).isEmpty();
  }

  @Test
  void soTheyDoIfAnOvershootIsCorrectedMeanwhile() {
    start(3, 0);
    limitRetention(TopicSetting.RETENTION_MS, 6 * DAY_MS);
    setInTurn(realm.machines(), -8);
    scenario.write(partition, 5);
    setInTurn(realm.machines(), 1);
    scenario.runFor(2_000);

    realm.machines().forEach(Machine::powerOff);
    setInTurn(realm.machines(), 0);
    realm.machines().forEach(Machine::start);
    scenario.runFor(20_000);

    assertThat(scenario.readAll(partition)).hasSize(5);
  }

  @ParameterizedTest
  @ValueSource(ints = {2_000, 5_000, 10_000})
  void orIfThePowerFailsAgain(int afterMs) {
    start(3, 0);
    limitRetention(TopicSetting.RETENTION_MS, 6 * DAY_MS);
    scenario.write(partition, 5);
    realm.machines().forEach(Machine::powerOff);
    setInTurn(realm.machines(), 8);

    realm.machines().forEach(Machine::start);
    scenario.runFor(afterMs);
    realm.machines().forEach(Machine::powerOff);
    realm.machines().forEach(Machine::start);
    scenario.runFor(20_000);

    assertThat(scenario.readAll(partition)).hasSize(5);
  }

  @Test
  void machinesThatRebootInTurnDelayNoExpiry() {
    start(3, 0);
    limitRetention(TopicSetting.RETENTION_MS, 60_000);
    scenario.write(partition, 5);

    for (Machine machine : realm.machines()) {
      machine.powerOff();
      scenario.runFor(10_000);
      machine.start();
      scenario.runFor(8_000);
    }
    assertThat(scenario.readAll(partition)).hasSize(5);

    scenario.runFor(8_000);
    assertThat(scenario.readAll(partition)).isEmpty();
  }

  /** The catalog is in the old cluster. Without it, the new one waits for as long as it takes. */
  @ParameterizedTest
  @CsvSource({"old, 20000", "new, 70000"})
  void norDoesOneClusterThatWasOffAndWhoseLinkReturnsLate(String cluster, int lateMs) {
    start(3, 3);
    limitRetention(TopicSetting.RETENTION_MS, 150_000);
    scenario.write(partition, 5);
    List<Machine> off = realm.cluster(cluster);
    off.forEach(Machine::powerOff);
    scenario.runFor(60_000);

    Wires.Mend link = wires.cut(realm.cluster(Layout.OLD), realm.cluster(Layout.NEW));
    off.forEach(Machine::start);
    scenario.runFor(lateMs);
    link.mend();
    scenario.runFor(100_000 - lateMs);

    assertThat(scenario.readAll(partition)).isEmpty();
  }

  @Test
  void norDoRestartsAfterAnOutageThatTheFeatureLevelCannotRecord() {
    start(Layout.of(3, 0), 1, it -> it.foundAt(FeatureLevel.CLOCK_STEPS - 1));
    limitRetention(TopicSetting.RETENTION_MS, 60_000);
    realm.machines().forEach(Machine::powerOff);
    realm.machines().forEach(Machine::start);
    scenario.runFor(10_000);
    scenario.write(partition, 5);

    for (int i = 0; i < 3; i++) {
      realm.machines().forEach(Machine::kill);
      realm.machines().forEach(Machine::start);
      scenario.runFor(25_000);
    }

    assertThat(scenario.readAll(partition)).isEmpty();
  }

  private void setInTurn(List<Machine> machines, int days) {
    for (Machine machine : machines) {
      machine.skewWallClock(days * DAY_MS);
      scenario.runFor(1_000);
    }
  }

  /** The batch is kept from committing, as the checks know only payloads as they were sent. */
  private long nextAppendTime() {
    realm.machines().forEach(machine -> machine.drive().slowDownEvenly(2_000));
    var producer = new ScriptedProducer(scenario, partition);
    var seen = new ArrayList<Entry>();
    var proposed =
        sent(appending(it -> it.getRecords().getProducerId() == producer.id() && seen.add(it)));
    producer.post(0, records -> records.clearPayload().clearChecksum().setSentTimestamp(1));
    scenario.runUntil("it is proposed", proposed);
    return seen.getFirst().getRecords().getMaxTimestamp();
  }
}
