package dev.baton.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.core.model.Digests;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Scheduled;
import dev.baton.core.proto.Status;
import dev.baton.sim.client.Producer;
import dev.baton.sim.client.ScriptedProducer;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A port finds a scheduled record's time past, or too far ahead, and the leader decides. */
class PastRecordStoriesTest extends Stories {
  private ScriptedProducer producer;

  @BeforeEach
  void begin() {
    start(3, 0);
    producer = new ScriptedProducer(scenario, partition);
  }

  @Test
  void itKeepsItsPlaceThoughTheOtherClocksHaveYetToShowItsTime() {
    realm.allBut(List.of(leader())).forEach(machine -> machine.skewWallClock(-50));
    scenario.runFor(1_000);

    producer.post(0, dueAt(realm.wallClockMs()));

    assertThat(producer.store(1)).isOne();
  }

  @Test
  void itKeepsItsPlaceAmongItsProducersOthers() {
    assertThat(offsetOf(dueAt(realm.wallClockMs() - 60_000))).isZero();
    assertThat(producer.store(1)).isOne();
  }

  @Test
  void itWaitsIfOnlyThePortsAndTheLeadersClocksFindItDue() {
    leader().skewWallClock(120_000);
    scenario.runFor(1_000);

    assertThat(offsetOf(dueAt(realm.wallClockMs() + 60_000))).isNegative();
    assertThat(scenario.readAll(partition)).isEmpty();
  }

  @Test
  void itDoesNotOvertakeAMessageThatIsDueNoLaterAndHasYetToCommit() {
    realm.machines().forEach(machine -> machine.drive().slowDownEvenly(100));
    var earlier = new Producer(scenario.clients(), partition);
    var proposed = sent(appending(entry -> entry.getRecords().getScheduledCount() > 0));
    earlier.schedule(0, List.of(-60_000L));
    scenario.runUntil("it is proposed", proposed);

    assertThat(offsetOf(dueAt(realm.wallClockMs() - 30_000))).isNegative();
  }

  @Test
  void aTimeIsTooFarAheadOnlyIfMostClocksFindItSo() {
    long nowMs = realm.wallClockMs();
    leader().skewWallClock(-600_000);
    scenario.runFor(1_000);

    assertThat(statusIfTooFarUntil(nowMs + 300_000)).isEqualTo(Status.REFUSED);
    producer = new ScriptedProducer(scenario, partition);
    assertThat(statusIfTooFarUntil(nowMs - 300_000)).isEqualTo(Status.OK);
  }

  @Test
  void aLateCopyOfABatchThatWasTooFarAheadIsNotStoredOnceItNoLongerIs() {
    long untilMs = realm.wallClockMs() + 1_000;
    assertThat(statusIfTooFarUntil(untilMs)).isEqualTo(Status.REFUSED);

    scenario.runFor(2_000);

    assertThat(statusIfTooFarUntil(untilMs)).isEqualTo(Status.NOT_YET);
  }

  @Test
  void aTimeIsTooFarAheadThoughThePortsFastClockFindsItNearEnough() {
    long dueMs = realm.wallClockMs() + Duration.ofDays(400).toMillis();

    var reply = producer.send(0, leader(), dueAt(dueMs).andThen(Records.Builder::clearPast));

    assertThat(reply.orElseThrow().getStatus()).isEqualTo(Status.REFUSED);
  }

  private Status statusIfTooFarUntil(long untilMs) {
    var change =
        dueAt(realm.wallClockMs() + 3_600_000)
            .andThen(it -> it.clearPast().getTooFarBuilder().setUntilMs(untilMs));
    return producer.send(0, leader(), change).orElseThrow().getStatus();
  }

  private long offsetOf(Consumer<Records.Builder> change) {
    return producer.send(0, leader(), change).map(Reply::getOffset).orElseThrow();
  }

  /** As a port sends a batch of one scheduled record. */
  private static Consumer<Records.Builder> dueAt(long dueMs) {
    return records -> {
      ByteString payload = records.getPayload();
      records.addScheduled(
          Scheduled.newBuilder()
              .setDueMs(dueMs)
              .setTimestamp(records.getMaxTimestamp())
              .setPayload(payload));
      records
          .getPastBuilder()
          .setDueMs(dueMs)
          .setMaxTimestamp(records.getMaxTimestamp())
          .setPayload(payload)
          .setChecksum(Digests.checksum(payload));
      records.clearPayload().clearChecksum();
    };
  }
}
