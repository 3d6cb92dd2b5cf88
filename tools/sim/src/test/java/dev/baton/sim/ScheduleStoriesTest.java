package dev.baton.sim;

import static dev.baton.sim.world.Layout.NEW;
import static dev.baton.sim.world.Layout.OLD;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.core.model.TopicSetting;
import dev.baton.core.port.Observer.Event;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.PeerMessage;
import dev.baton.sim.check.Timed;
import dev.baton.sim.client.Producer;
import dev.baton.sim.world.Garbling;
import dev.baton.sim.world.Machine;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Scheduled messages through faults and moves. The number is a row in known-failures.md. */
class ScheduleStoriesTest extends Stories {
  /** A minute, an hour, a day, a month and a year, which take a lane each. */
  private static final List<Long> DISTANT_MS =
      List.of(60_000L, 3_600_000L, 86_400_000L, 2_592_000_000L, 31_536_000_000L);

  @ParameterizedTest // 25
  @EnumSource
  void timersFireOnceAndNeverEarlyWhileLeadersWithSkewedClocksChange(Change change) {
    start(3, 3);
    realm.machines().forEach(machine -> machine.skewWallClock(machine.id() % 3 * 700L - 700));
    for (int batch = 0; batch < 10; batch++) {
      scenario.schedule(partition, LongStream.range(0, 500).mapToObj(i -> 4_000 + 12 * i).toList());
    }
    scenario.runUntil("timers fire", () -> count(Event.DELIVERED) > 20);

    changeLeader(change);
    realm.heal();
    scenario.runFor(1_000);
    assertThat(scenario.checks().schedule.owed(partition, Long.MAX_VALUE)).isNotEmpty();
    depose(Machine::powerOff);
    scenario.runFor(12_000);

    assertThat(scenario.readAll(partition)).hasSize(5_000);
  }

  @Test
  void messagesForOneTimeKeepTheirOrderWhenEveryClockStepsBack() {
    start(3, 0);
    var producer = new Producer(scenario.clients(), partition);
    long dueMs = realm.wallClockMs() + 7_000;
    producer.schedule(0, List.of(dueMs - realm.wallClockMs()));
    scenario.drain(List.of(producer));
    ByteString first = pending().getFirst().message().payload();
    realm.machines().forEach(machine -> machine.skewWallClock(-3_000));
    scenario.runFor(500);

    producer.schedule(0, List.of(dueMs - realm.wallClockMs()));
    scenario.runFor(11_000);

    assertThat(scenario.readAll(partition)).hasSize(2).first().returns(first, Batch::getPayload);
  }

  @Test
  void pendingMessagesOutliveRetentionTheSourceAndAPowerLoss() {
    start(3, 3);
    limitRetention(TopicSetting.RETENTION_MS, 2_000);
    var producer = new Producer(scenario.clients(), partition);
    producer.schedule(3, DISTANT_MS);
    scenario.drain(List.of(producer));
    assertThat(scenario.readAll(partition)).hasSize(1);
    scenario.runFor(3_000);
    assertThat(scenario.readAll(partition)).isEmpty();

    scenario.startMove(OLD, NEW);
    retireTheOldCluster();
    realm.machines().forEach(Machine::powerOff);
    scenario.recover();
    assertThat(pending()).hasSameSizeAs(DISTANT_MS);
    scenario.skipAhead();

    assertThat(pending()).isEmpty();
  }

  @Test
  void aDueMessageThatTheTargetHasNotCopiedIsFetchedFromTheSource() {
    start(3, 3);
    scenario.schedule(partition, List.of(3_000L));
    var copying = drop(message -> message.getHistoryRequest().getMaxBytes() > 0);
    changeLeader(Change.HANDOFF);
    assertThat(pending()).hasSize(1);

    scenario.runUntil("the delivery", () -> pending().isEmpty());

    assertThat(count(Event.HISTORY_COPIED)).isZero();
    copying.mend();
    assertThat(scenario.readAll(partition)).hasSize(1);
  }

  @Test
  void aLeaderWhoseClockIsSetBackWhileItReadsAPayloadWaitsForItsOwnClock() {
    start(3, 3);
    scenario.schedule(partition, List.of(3_000L));
    drop(message -> message.getHistoryRequest().getMaxBytes() > 0);
    changeLeader(Change.HANDOFF);
    realm.allBut(List.of(leader())).forEach(machine -> machine.skewWallClock(3_600_000));
    scenario.runUntil("it asks for the payload", sent(ScheduleStoriesTest::asksForOneBatch));

    leader().skewWallClock(-3_600_000);
    scenario.runFor(2_000);
    assertThat(pending()).hasSize(1);

    leader().skewWallClock(3_600_000);
    scenario.runUntil("the delivery", () -> pending().isEmpty());
  }

  @Test
  void aPendingPayloadThatIsCopiedWrongIsCopiedAgainBeforeTheSourceIsReleased() {
    start(3, 3);
    scenario.schedule(partition, DISTANT_MS);
    realm.cluster(NEW).forEach(machine -> machine.drive().garbleNext(_ -> true));

    scenario.startMove(OLD, NEW);
    retireTheOldCluster();
    scenario.skipAhead();

    assertThat(count(Event.DIGEST_MISMATCH)).isGreaterThanOrEqualTo(3);
    assertThat(scenario.readAll(partition))
        .hasSizeGreaterThanOrEqualTo(DISTANT_MS.size())
        .noneMatch(Garbling::isGarbled);
  }

  private static boolean asksForOneBatch(PeerMessage message) {
    return message.hasHistoryRequest() && message.getHistoryRequest().getMaxBytes() == 0;
  }

  private List<Timed> pending() {
    return scenario.checks().schedule.owed(partition, Long.MAX_VALUE);
  }
}
