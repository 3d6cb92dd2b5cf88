package dev.baton.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.Replies;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import dev.baton.sim.client.ScriptedProducer;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A batch that is refused for good is not stored by a copy that was sent before. */
class RefusalStoriesTest extends Stories {
  @ParameterizedTest
  @EnumSource
  void aLateCopyDoesNotFollowThePredecessorThatFillsAGapWhichWasCalledReal(Change change) {
    start(3, 3);
    var producer = new ScriptedProducer(scenario, partition);
    producer.store(0);
    awaitVerdictOnGap(producer, 2);
    changeLeader(change);

    producer.store(1);
    Optional<Reply> late = producer.send(2, leader());

    assertThat(late).map(Reply::getStatus).contains(Status.NOT_YET);
    assertThat(scenario.readAll(partition)).hasSize(2);
  }

  @Test
  void aProducerThatStaysInItsEpochGetsEachRefusedBatchStoredInOrder() {
    start(3, 0);
    var producer = new ScriptedProducer(scenario, partition);
    awaitVerdictOnGap(producer, 1);
    assertThat(producer.send(2, leader())).map(Reply::getStatus).contains(Status.OUT_OF_SEQUENCE);
    producer.store(0);

    long index = producer.send(1, follower(0)).orElseThrow().getRefusedAtIndex();

    for (int sequence = 1; sequence <= 2; sequence++) {
      assertThat(producer.send(sequence, follower(0), it -> it.setSentAfterIndex(index)))
          .map(Reply::getOffset)
          .contains((long) sequence);
    }
    assertThat(producer.store(3)).isEqualTo(3);
  }

  @Test
  void aSecondRefusalBarsTheCopyThatWasSentAfterTheFirst() {
    start(3, 0);
    var producer = new ScriptedProducer(scenario, partition);
    long first = producer.findRetry(0).orElseThrow().getRefusedAtIndex();
    producer.findRetry(0);

    assertThat(producer.send(0, leader(), it -> it.setSentAfterIndex(first)))
        .map(Reply::getStatus)
        .contains(Status.NOT_YET);
  }

  @Test
  void aLoneMemberAnswersForABatchThatItHasYetToSync() {
    start(1, 0);
    leader().drive().slowDownEvenly(100);
    var producer = new ScriptedProducer(scenario, partition);
    producer.post(0);
    scenario.runFor(10);

    assertThat(producer.findRetry(0)).map(Reply::getStatus).contains(Status.OK);
  }

  @Test
  void aNewEpochIsNotBarred() {
    start(3, 0);
    var producer = new ScriptedProducer(scenario, partition);
    producer.findRetry(0);

    assertThat(producer.send(0, leader(), it -> it.setProducerEpoch(1)).filter(Replies::isOk))
        .isPresent();
  }

  private void awaitVerdictOnGap(ScriptedProducer producer, int sequence) {
    assertThat(producer.send(sequence, leader()))
        .map(Reply::getStatus)
        .contains(Status.SEQUENCE_GAP);
    scenario.runFor(11_000);
    assertThat(producer.send(sequence, leader()))
        .map(Reply::getStatus)
        .contains(Status.OUT_OF_SEQUENCE);
  }
}
