package dev.baton.kafka;

import static dev.baton.kafka.LibrariesTest.inSecondEpoch;
import static dev.baton.kafka.Samples.TOPIC;
import static dev.baton.kafka.Samples.hello;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.ProducerRanges;
import dev.baton.core.proto.Records.Predecessor;
import dev.baton.core.proto.Status;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** When a producer is told of a gap. These partitions report one even if told to resume. */
class SequenceGapsTest extends OnFakeRealm {
  private final List<Runnable> replies = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({
    "librdkafka, NONE",
    "librdkafka, LOST",
    "apache-kafka-java, NONE",
    "apache-kafka-java, LOST"
  })
  void notBeforeItsRetryHasTriedToResume(String library, Predecessor reason) throws Exception {
    client.call(hello(library), 3, ApiVersionsResponseData.class);
    give(reason);

    assertThat(Samples.write(client, 0, inSecondEpoch(3)).errorCode())
        .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());

    sendWithRepliesHeld();
    assertThat(nextTry()).isEqualTo(reason);
    assertIsRefused();
  }

  @ParameterizedTest
  @EnumSource(names = {"NONE", "LOST"})
  void saramaTriesToResumeWithNoRetry(Predecessor reason) throws Exception {
    client.call(hello("sarama"), 3, ApiVersionsResponseData.class);
    give(reason);

    sendWithRepliesHeld();

    assertThat(nextTry()).isEqualTo(Predecessor.REFUSED);
    assertThat(nextTry()).isEqualTo(reason);
    assertIsRefused();
  }

  @Test
  void atOnceBehindARefusedBatchOfATransactionInTheFirstEpoch() throws IOException {
    client.call(hello("librdkafka"), 3, ApiVersionsResponseData.class);

    assertThat(writeInTransaction(0, 2 << 20)).isEqualTo(Errors.MESSAGE_TOO_LARGE);
    assertThat(writeInTransaction(1, 1)).isEqualTo(Errors.UNKNOWN_PRODUCER_ID);
  }

  /** One that it queues again hangs the abort that follows. */
  @Test
  void librdkafkaRetriesNoBatchBehindAGapInATransaction() throws Exception {
    client.call(hello("librdkafka"), 3, ApiVersionsResponseData.class);
    realm.run(() -> realm.old.heldReplies = replies);
    for (int sequence = 1; sequence <= 3; sequence++) {
      sendInTransaction(sequence, 1);
    }
    releaseReplies(3);

    assertThat(List.of(nextError(), nextError(), nextError()))
        .containsOnly(Errors.UNKNOWN_PRODUCER_ID);
  }

  @Test
  void unlessARetryWillFillIt() throws Exception {
    client.call(hello("librdkafka"), 3, ApiVersionsResponseData.class);
    realm.run(() -> realm.old.heldReplies = replies);
    realm.run(() -> realm.old.callStatus = Status.OVERLOADED);
    sendInTransaction(0, 1);
    realm.await(() -> replies.size() == 1);
    realm.run(() -> realm.old.callStatus = Status.OK);
    sendInTransaction(1, 1);
    releaseReplies(2);

    assertThat(nextError()).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    assertThat(nextError()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
  }

  private void releaseReplies(int count) throws Exception {
    realm.await(() -> replies.size() == count);
    realm.run(() -> realm.old.heldReplies = null);
    realm.run(() -> replies.forEach(Runnable::run));
  }

  private void give(Predecessor reason) {
    if (reason == Predecessor.LOST) {
      realm.reroute(TOPIC, 0, route -> route.setRecovered(true));
    } else {
      var former = ProducerRanges.only(7, Short.MAX_VALUE);
      realm.run(
          () -> realm.publish(realm.topic(TOPIC).toBuilder().addFormerProducers(former).build()));
    }
  }

  private void sendWithRepliesHeld() throws IOException {
    realm.run(() -> realm.old.heldReplies = replies);
    client.send(Samples.produce(0, inSecondEpoch(3)), 6);
  }

  /** Lets the partition answer one call, and gives what it was told. */
  private Predecessor nextTry() throws Exception {
    realm.await(() -> !replies.isEmpty());
    var told = realm.get(() -> realm.old.lastRequest.getWrite().getRecords().getPredecessor());
    realm.run(() -> replies.removeFirst().run());
    return told;
  }

  private void assertIsRefused() throws Exception {
    nextTry();
    assertThat(Samples.only(client.receive(ProduceResponseData.class)).errorCode())
        .isEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER.code());
  }

  private Errors writeInTransaction(int sequence, int bytes) throws IOException {
    sendInTransaction(sequence, bytes);
    return nextError();
  }

  private void sendInTransaction(int sequence, int bytes) throws IOException {
    var batch =
        MemoryRecords.withTransactionalRecords(
            Compression.NONE, 7, (short) 0, sequence, new SimpleRecord(new byte[bytes]));
    client.send(Samples.produce(0, batch).setTransactionalId("ledger"), 7);
  }

  private Errors nextError() throws IOException {
    return Errors.forCode(Samples.only(client.receive(ProduceResponseData.class)).errorCode());
  }
}
