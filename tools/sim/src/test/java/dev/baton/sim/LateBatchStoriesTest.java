package dev.baton.sim;

import static dev.baton.sim.check.transaction.SentTransaction.Outcome.ABORT;
import static dev.baton.sim.check.transaction.SentTransaction.Outcome.COMMIT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.FeatureLevel;
import dev.baton.sim.kafka.Library;
import dev.baton.sim.kafka.TransactionalProducer;
import dev.baton.sim.world.Layout;
import java.util.Collections;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Producers without KIP-890, whose batches do not say which transaction they belong to. */
class LateBatchStoriesTest extends TransactionStories {
  /** It arrives before the next transaction's own batch, and its connection still looks open. */
  @ParameterizedTest
  @EnumSource(names = {"LIBRDKAFKA", "KAFKAJS"})
  void aBatchThatWasGivenUpBeforeAnAbortDoesNotJoinTheNext(Library library) {
    startWithPorts(0);
    TransactionalProducer producer = begin(library);
    succeeds(done -> producer.send(LEDGER, ONE_RECORD, done));
    producer.delayNextRequest(1_000);
    producer.send(LEDGER, ONE_RECORD, _ -> {});
    succeeds(producer::purgeAndAbort);

    producer.begin();
    succeeds(done -> producer.add(LEDGER, done));
    scenario.runFor(2_000);
    succeeds(done -> producer.send(LEDGER, ONE_RECORD, done));
    succeeds(done -> producer.end(COMMIT, done));

    assertThat(committedRecords()).containsExactly(2);
  }

  @Test
  void norDoesOneThatWasPurgedWhileItsLeaderWasLookedUp() {
    startWithPorts(0);
    TransactionalProducer producer = begin(Library.LIBRDKAFKA);
    succeeds(done -> producer.add(LEDGER, done));
    producer.delayNextRequest(1_000);
    producer.send(LEDGER, ONE_RECORD, _ -> {});
    succeeds(producer::purgeAndAbort);

    producer.begin();
    succeeds(done -> producer.add(LEDGER, done));
    scenario.runFor(2_000);
    succeeds(done -> producer.end(COMMIT, done));

    assertThat(committedRecords()).isEmpty();
  }

  @Test
  void norDoesALargeOne() {
    startWithPorts(0);
    TransactionalProducer producer = begin(Library.KAFKAJS);
    succeeds(done -> producer.send(LEDGER, ONE_RECORD, done));
    producer.delayNextRequest(1_000);
    producer.send(LEDGER, Collections.nCopies(3_000, 0), _ -> {});
    succeeds(producer::purgeAndAbort);

    producer.begin();
    succeeds(done -> producer.add(LEDGER, done));
    scenario.runFor(3_000);

    assertThat(kafka.clients().checks().end(LEDGER)).as("a record and its marker").isEqualTo(2);
  }

  @ParameterizedTest
  @EnumSource(names = {"LIBRDKAFKA", "KAFKAJS"})
  void norDoesOneWhoseProbeGoesUnanswered(Library library) {
    startWithPorts(0);
    useIdCoordinatedElsewhere();
    TransactionalProducer producer = begin(library);
    succeeds(done -> producer.send(LEDGER, ONE_RECORD, done));
    producer.stallWritesTo(LEDGER, 900);
    producer.send(LEDGER, ONE_RECORD, _ -> {});
    producer.stallWritesTo(LEDGER, 10_000);
    succeeds(done -> producer.end(ABORT, done));

    producer.begin();
    succeeds(done -> producer.add(LEDGER, done));
    scenario.runFor(12_000);

    assertThat(kafka.clients().checks().end(LEDGER)).as("a record and its marker").isEqualTo(2);
  }

  @Test
  void norDoesOneThatLayAtAPausedNodeWhileItsConnectionStayedOpen() {
    abortWithoutHangingUp(
        _ -> {
          var port = leader();
          port.pause();
          realm.timeline().afterMs(1_800, port::resume);
        });
  }

  @Test
  @ExpectedToFail("only a retry could tell it from a new batch, and that harms kafkajs")
  void norDoesOneThatTheNetworkHeldWhileItsConnectionStayedOpen() {
    abortWithoutHangingUp(producer -> producer.stallWritesTo(LEDGER, 1_000));
  }

  @Test
  void aSlowCommitDoesNotMakeANewBatchLookLate() {
    startWithPorts(0);
    TransactionalProducer producer = begin(Library.KAFKAJS);
    succeeds(done -> producer.send(LEDGER, ONE_RECORD, done));
    succeeds(done -> producer.end(ABORT, done));
    producer.begin();
    succeeds(done -> producer.add(LEDGER, done));
    members().forEach(it -> it.drive().slowDownEvenly(150));

    succeeds(done -> producer.send(LEDGER, ONE_RECORD, done));

    assertThat(realm.trace().counts()).doesNotContainKey("client: retries in transactions");
  }

  private void abortWithoutHangingUp(Consumer<TransactionalProducer> delay) {
    startWithPorts(0);
    useIdCoordinatedElsewhere();
    TransactionalProducer producer = begin(Library.KAFKAJS);
    succeeds(done -> producer.send(LEDGER, ONE_RECORD, done));
    delay.accept(producer);
    producer.send(LEDGER, ONE_RECORD, _ -> {});
    succeeds(done -> producer.end(ABORT, done));

    producer.begin();
    succeeds(done -> producer.add(LEDGER, done));
    scenario.runFor(3_000);

    assertThat(kafka.clients().checks().end(LEDGER)).as("a record and its marker").isEqualTo(2);
  }

  @Test
  void anAbortedBatchDoesNotVouchForTheNextWithItsSequence() {
    startWithPorts(Layout.of(3, 0), it -> it.foundAt(FeatureLevel.OLDEST));
    TransactionalProducer producer = begin(Library.LIBRDKAFKA);
    succeeds(done -> producer.send(LEDGER, ONE_RECORD, done));
    producer.send(LEDGER, ONE_RECORD, _ -> {});
    scenario.runUntil("it is stored", () -> kafka.clients().checks().end(LEDGER) == 2);
    succeeds(producer::purgeAndAbort);

    producer.begin();
    assertThat(kafka.<Errors>await("a send", done -> producer.send(LEDGER, ONE_RECORD, done)))
        .isEqualTo(Errors.UNKNOWN_PRODUCER_ID);
  }
}
