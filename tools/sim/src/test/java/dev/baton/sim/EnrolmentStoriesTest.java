package dev.baton.sim;

import static dev.baton.sim.check.transaction.SentTransaction.Outcome.ABORT;
import static dev.baton.sim.check.transaction.SentTransaction.Outcome.COMMIT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.FeatureLevel;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Topic;
import dev.baton.sim.client.TopicAdmin;
import dev.baton.sim.kafka.Library;
import dev.baton.sim.kafka.TransactionalId;
import dev.baton.sim.kafka.TransactionalProducer;
import dev.baton.sim.world.Layout;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Batches whose partition was enrolled once, and does not have their transaction open. */
class EnrolmentStoriesTest extends TransactionStories {
  @Test
  void aFencedProducerStoresNothingOnceThePartitionHasForgottenItsMarker() {
    startWithPorts(0);
    TransactionalProducer zombie = begin(Library.JAVA_4);
    send(zombie);
    begin(Library.JAVA_4);
    for (int i = 0; i < 300; i++) {
      id = new TransactionalId("other" + i);
      TransactionalProducer other = begin(Library.JAVA_4);
      send(other);
      succeeds(done -> other.end(COMMIT, done));
      other.die();
    }
    scenario.runFor(1_000);
    long end = kafka.clients().checks().end(LEDGER);

    assertThat(kafka.<Errors>await("a send", done -> zombie.send(LEDGER, ONE_RECORD, done)))
        .isEqualTo(Errors.INVALID_PRODUCER_EPOCH);
    assertThat(kafka.clients().checks().end(LEDGER)).isEqualTo(end);
  }

  @ParameterizedTest
  @EnumSource
  void anOpenTransactionGoesOnInARecreatedTopic(Library library) {
    startWithPorts(0);
    TransactionalProducer producer = begin(library);
    send(producer);
    recreateTopic();

    send(producer);
    succeeds(done -> producer.end(COMMIT, done));

    assertThat(committedRecords()).containsExactly(1);
  }

  @Test
  void soDoesOneThatHadOnlyAddedThePartitionAndItsAbortHoldsThere() {
    startWithPorts(0);
    TransactionalProducer producer = begin(Library.JAVA_2);
    succeeds(done -> producer.add(LEDGER, done));
    recreateTopic();

    send(producer);
    succeeds(done -> producer.end(ABORT, done));
    producer.begin();
    send(producer);
    succeeds(done -> producer.end(COMMIT, done));

    assertThat(committedRecords()).containsExactly(1);
  }

  @Test
  void aLateBatchDoesNotBringARecreatedTopicIntoATransactionThatNeverHadIt() {
    startWithPorts(Layout.of(3, 0), it -> it.foundAt(FeatureLevel.OLDEST));
    kafka.createTopic("audit", 1, Map.of());
    recreateTopic();
    TransactionalProducer producer = begin(Library.LIBRDKAFKA);
    send(producer);
    producer.delayNextRequest(1_000);
    producer.send(LEDGER, ONE_RECORD, _ -> {});
    succeeds(producer::purgeAndAbort);
    BooleanSupplier isEnrolled = sent(appending(Entry::hasBegin));

    producer.begin();
    succeeds(done -> producer.send(new TopicPartition("audit", 0), ONE_RECORD, done));
    scenario.runFor(2_000);
    // The partition would doubt the batch too, which must not hide a wrong enrolment.
    assertThat(isEnrolled.getAsBoolean()).isFalse();
    succeeds(done -> producer.end(COMMIT, done));

    assertThat(committedRecords()).isEmpty();
  }

  private void send(TransactionalProducer producer) {
    succeeds(done -> producer.send(LEDGER, ONE_RECORD, done));
  }

  private void recreateTopic() {
    var admin = new TopicAdmin(scenario.clients());
    Topic deleted = scenario.anyServer().broker().catalog().topic(LEDGER.topic());
    scenario.<Reply>insist(
        "delete", (via, next) -> admin.delete(via, deleted, next), Replies::isOk);
    partition = kafka.createTopic(LEDGER.topic(), 1, Map.of());
  }
}
