package dev.baton.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.Replies;
import dev.baton.core.model.Requests;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.Upstream.Phase;
import dev.baton.sim.adoption.Tag;
import dev.baton.sim.adoption.Writer;
import dev.baton.sim.world.Incarnation;
import dev.baton.sim.world.Machine;
import dev.baton.sim.world.Wires;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What may lie at the end of a fronted Kafka's log at a cut, at the release, and afterwards. */
class KafkasEndStoriesTest extends FrontStories {
  @Test
  void aCutWaitsForARecordThatAStalledFollowerHides() {
    front(Map.of());
    log.stallFollower(true);
    stage.writeDirectly(partition, _ -> {});
    tryToCutFor(15_000);
    assertThat(upstream().getPhase()).isEqualTo(Phase.SHADOWING);

    log.stallFollower(false);
    cut();
    stage.check();
    assertThat(upstream().getAdoptedOffset()).isEqualTo(log.committed().get(3).end());
    assertThat(upstream().getDiverged()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDeadLeadersBatchReachesKafkaBeforeTheCut(boolean isIdempotent) {
    front(Map.of());
    delay(_ -> true);
    Writer late = isIdempotent ? stage.idempotentWriter(partition) : stage.plainWriter(partition);
    late.through(leader()).write();
    scenario.runUntil("the batch is forwarded", () -> !delayed.isEmpty());
    Machine dead = depose(Machine::kill);
    tryToCutFor(40_000);
    assertThat(upstream().getPhase()).isEqualTo(Phase.SHADOWING);
    assertThat(upstream().getFault()).contains("Kafka takes no forwarded write");

    kafka.intercept(_ -> false);
    cut();
    delayed.forEach(it -> it.deliver().run());
    dead.start();
    send(0);

    stage.check();
    assertThat(log.committed()).hasSize(5);
    giveBack();
    assertThat(upstream().getPhase()).isEqualTo(Phase.SHADOWING);
  }

  @Test
  void aLeaderThatIsCutOffForwardsNothingNew() {
    front(Map.of());
    scenario.runFor(8_000);
    Machine old = leader();
    Wires.Mend cutOff = isolate(old);
    delay(it -> it.node() == old.id());
    Request write = Requests.write(Entry.newBuilder().setRecords(batch(0)));
    old.process().run(() -> old.process().broker().call(partition, write, _ -> {}));
    cut();
    delayed.forEach(it -> it.deliver().run());
    kafka.intercept(_ -> false);
    scenario.runFor(100);

    assertThat(log.committed()).hasSize(3);
    cutOff.mend();
    stage.check();
  }

  @Test
  void producersBeyondTheLimitOfLoggedBatchesWaitTheirTurn() {
    front(Map.of());
    scenario.runFor(8_000);
    delay(_ -> true);
    List<Writer> writers =
        Stream.generate(() -> stage.idempotentWriter(partition)).limit(300).toList();
    writers.forEach(Writer::write);
    scenario.runFor(500);
    assertThat(delayed).hasSize(256);

    kafka.intercept(_ -> false);
    handOver();
    cut();
    stage.check();
    assertThat(writers).allMatch(it -> it.offsets().size() == 1);
  }

  @Test
  void anInheritedBatchThatKafkaRejectsIsRefusedWhenItIsSentAgain() {
    front(Map.of());
    scenario.runFor(8_000);
    delay(_ -> true);
    Request write = Requests.write(Entry.newBuilder().setRecords(batch(0)));
    Incarnation old = leader().process();
    old.run(() -> old.broker().call(partition, write, _ -> {}));
    scenario.runUntil("the batch is forwarded", () -> !delayed.isEmpty());
    log.reject(_ -> true);
    kafka.intercept(_ -> false);
    depose(Machine::kill);
    scenario.runFor(1_000);

    assertThat(callLeader(write).getStatus()).isEqualTo(Status.REFUSED);
  }

  @Test
  void aBatchThatKafkaKeepsRefusingDoesNotHoldUpTheCut() {
    front(Map.of());
    // By then the controller has placed the leader.
    scenario.runFor(8_000);
    log.refuseSequences(true);
    Reply reply =
        callLeader(
            Requests.write(Entry.newBuilder().setRecords(batch(0).toBuilder().clearProducerId())));
    assertThat(reply.getStatus()).isEqualTo(Status.OUTCOME_UNKNOWN);

    cut();
    stage.check();
  }

  @Test
  void batchesThatKafkaDeletesUnreadAreAcknowledgedAtTheirOffsets() {
    front(Map.of());
    List<Reply> replies = storeAndDeleteUnread(batch(0), batch(1));
    scenario.runFor(2_000);

    assertThat(replies).allMatch(Replies::isOk);
    assertThat(replies)
        .extracting(Reply::getOffset)
        .containsExactly(log.committed().get(3).offset(), log.committed().get(4).offset());
    assertGoesOnAfterDeletedBatches();
  }

  @Test
  void inheritedBatchesThatKafkaHasDeletedUnreadDoNotHoldUpTheCut() {
    front(Map.of());
    storeAndDeleteUnread(batch(0), batch(1));
    kafka.serveFetches(false);
    Machine dead = depose(Machine::kill);
    kafka.serveFetches(true);
    dead.start();
    cut();

    assertGoesOnAfterDeletedBatches();
  }

  @Test
  void aPlainBatchThatKafkaDeletesUnreadIsAcknowledged() {
    front(Map.of());
    List<Reply> replies = storeAndDeleteUnread(batch(0).toBuilder().clearProducerId().build());
    scenario.runFor(2_000);

    assertThat(replies).singleElement().matches(Replies::isOk);
    assertThat(replies.getFirst().getOffset()).isEqualTo(log.committed().get(3).offset());
    cut();
    stage.check();
  }

  @Test
  void kafkaIsNotSaidToBeReadWhileItHidesOrWithholdsARecord() {
    front(Map.of());
    steadyWriters();
    cut();
    assertThat(readKafka().getReadKafkaToEnd()).isTrue();

    log.setFenced(false);
    log.stallFollower(true);
    stage.writeDirectly(partition, _ -> {});
    scenario.runFor(100);
    assertThat(readKafka().getStatus()).isEqualTo(Status.NOT_YET);

    kafka.serveFetches(false);
    log.stallFollower(false);
    assertThat(readKafka().getStatus()).isEqualTo(Status.NOT_YET);

    kafka.serveFetches(true);
    assertLacksDirectWrite();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDirectWriteAfterTheReleaseIsNoticed(boolean hasItsIdFromBaton) {
    front(Map.of());
    send(0);
    cut();
    steadyWriters();
    scenario.runFor(500);
    release();
    scenario.runFor(500);
    stage.drain();
    deleteBefore(stage.bounds(partition).getOffset());
    handOver();
    assertThat(readKafka().getReadKafkaToEnd()).isTrue();
    assertThat(upstream().getDiverged()).isFalse();

    log.setFenced(false);
    if (hasItsIdFromBaton) {
      stage.writeDirectly(partition, batch(1).getPayload(), _ -> {});
    } else {
      stage.writeDirectly(partition, _ -> {});
    }
    scenario.runFor(20);

    assertLacksDirectWrite();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDirectWriteInThePlaceOfWhatKafkaHasLostIsNoticed(boolean isSecondLoss) {
    front(Map.of());
    cut();
    writeBack(isSecondLoss ? 3 : 2);
    log.electUncleanly(5);
    scenario.runFor(2_000);
    kafka.serveFetches(false);
    log.electUncleanly(4);
    scenario.runFor(10);
    log.setFenced(false);
    stage.writeDirectly(partition, new Tag(99, 0, 1).payload(-1, -1, -1), _ -> {});
    scenario.runFor(100);
    assertThat(log.committed()).hasSize(5);
    assertThat(readKafka().getStatus()).isEqualTo(Status.NOT_YET);
    assertThat(compare())
        .isEqualTo(
            isSecondLoss
                ? Reply.newBuilder().setSameTo(log.committed().get(3).end()).build()
                : Replies.of(Status.NOT_YET, "its leader has not read Kafka's log to the end"));

    kafka.serveFetches(true);
    scenario.runFor(2_000);
    assertLacksDirectWrite();
  }

  @Test
  void whatKafkaKeptThroughAnUncleanElectionIsNotTakenForDirectWrites() {
    front(Map.of());
    log.failOver(1);
    cut();
    writeBack(2);
    log.electUncleanly(2);
    scenario.runUntil("it is noticed", () -> upstream().getDiverged());
    scenario.runFor(2_000);

    assertThat(readKafka().getReadKafkaToEnd()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anUncleanElectionAfterTheLogsHaveDifferedLowersCommitsFurther(boolean isCut) {
    front(Map.of());
    if (isCut) {
      cut();
    }
    writeBack(3);
    log.electUncleanly(5);
    scenario.runUntil("it is noticed", () -> !upstream().getFault().isEmpty());
    assertThat(compare().getSameTo()).isEqualTo(log.committed().get(4).end());

    log.electUncleanly(4);
    scenario.runFor(100);

    assertThat(compare().getSameTo()).isEqualTo(log.committed().get(3).end());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anUncleanElectionThatTakesAWholeEpochLowersCommitsOnlyToItsStart(boolean isCut) {
    front(Map.of());
    scenario.runFor(8_000);
    if (isCut) {
      cut();
    }
    writeBack(1);
    log.failOver(1);
    send(1);
    scenario.runFor(1_000);

    log.electUncleanly(4);
    scenario.runUntil("it is noticed", () -> !upstream().getFault().isEmpty());

    assertThat(compare().getSameTo()).isEqualTo(log.committed().get(3).end());
  }

  @Test
  void aCommitThatGoesToKafkaIsGivenKafkasEpoch() {
    front(Map.of());
    cut();
    log.failOver(1);
    writeBack(1);
    giveBack();
    send(1);

    Reply compared = compare();
    assertThat(compared.getKafkaEpochFrom()).isEqualTo(log.committed().get(3).end());
    assertThat(compared.getKafkaEpoch()).isEqualTo(log.committed().getLast().epoch());
    assertThat(compared.getOffset()).isEqualTo(log.committed().getLast().end());
  }

  /** The list is filled as the replies come. */
  private List<Reply> storeAndDeleteUnread(Records... batches) {
    scenario.runFor(8_000);
    kafka.serveFetches(false);
    scenario.runFor(500);
    var replies = new ArrayList<Reply>();
    Incarnation node = leader().process();
    for (Records batch : batches) {
      Request write = Requests.write(Entry.newBuilder().setRecords(batch));
      node.run(() -> node.broker().call(partition, write, replies::add));
    }
    scenario.runUntil("they are stored", () -> log.committed().size() == 3 + batches.length);
    log.expireBefore(Long.MAX_VALUE);
    kafka.serveFetches(true);
    return replies;
  }

  private void assertGoesOnAfterDeletedBatches() {
    assertThat(send(0).getOffset()).isEqualTo(log.committed().get(3).offset());
    assertThat(send(1).getOffset()).isEqualTo(log.committed().get(4).offset());
    assertThat(send(2).getOffset()).isEqualTo(log.committed().get(4).end());
    cut();
    stage.check();
    assertThat(log.committed()).hasSize(6);
  }

  /** Each in a batch of its own on Kafka. */
  private void writeBack(int batches) {
    for (int i = 0; i < batches; i++) {
      send(i);
      scenario.runFor(1_000);
    }
  }

  private void tryToCutFor(int ms) {
    for (int left = ms; left > 0; left -= 100) {
      stage.stepTowardsCut(partition, false);
      scenario.runFor(100);
    }
  }

  private Reply readKafka() {
    return callLeader(Requests.READ_KAFKA_TO_END);
  }

  private void assertLacksDirectWrite() {
    Reply reply = readKafka();
    assertThat(reply.getStatus()).isEqualTo(Status.REFUSED);
    assertThat(reply.getReason()).contains("direct write at its offset");
    assertThat(upstream().getLacksDirectWrites()).isTrue();
  }
}
