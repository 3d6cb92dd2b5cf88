package dev.baton.kafka;

import static dev.baton.kafka.Samples.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.AddOffsetsToTxnResponseData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.EndTxnResponseData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestPartition;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestTopic;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData.TxnOffsetCommitResponsePartition;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData.TxnOffsetCommitResponseTopic;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The libraries that can hang as they send a transaction's offsets. */
class OffsetSendersTest extends OnFakeRealm {
  private static final String ID = "ledger";

  /** Each close in a row doubles its wait before it connects again. */
  @Test
  void aSlowLibrdkafkaGetsARestBetweenItsWakeUps() throws Exception {
    realm.stopClock();
    realm.answerGroupsWith(new AddOffsetsToTxnResponseData(), 0);
    var request = new AddOffsetsToTxnRequestData().setTransactionalId(ID);
    for (int transaction = 0; transaction < 3; transaction++) {
      try (var producer = new RawClient(realm.old)) {
        producer.call(Samples.hello("librdkafka"), 3, ApiVersionsResponseData.class);
        producer.call(request, 0, ApiMessage.class);
        realm.skipMs(1_500);
        if (transaction == 2) {
          Thread.sleep(1_500);
          producer.call(Samples.metadata(), 13, ApiMessage.class);
          realm.skipMs(15_000);
        }

        assertThat(producer.isClosedByBroker()).isTrue();
      }
    }
  }

  /** It hangs if its coordinator comes back to a node that has ever closed it. */
  @ParameterizedTest
  @CsvSource({"false, NONE", "true, NOT_COORDINATOR"})
  void kafkaPythonIsForwardedUntilItsNodeIsToStop(boolean aboutToStop, Errors expected)
      throws IOException {
    realm.leadGroupsAt(2);
    realm.answerGroupsWith(new EndTxnResponseData(), 1);
    realm.run(() -> realm.old.vacating = true);
    realm.run(() -> realm.old.aboutToStop = aboutToStop);

    try (var producer = new RawClient(realm.old, "kafka-python-producer-1")) {
      var answer =
          producer.call(
              new EndTxnRequestData().setTransactionalId(ID), 1, EndTxnResponseData.class);

      assertThat(answer.errorCode()).isEqualTo(expected.code());
    }
  }

  @ParameterizedTest
  @CsvSource({"kafka-python-producer-1, true", "billing, true", "billing, false"})
  void kafkaPythonIsToldByACloseToSendItsOffsetsAgain(String clientId, boolean moved)
      throws IOException {
    var loading =
        new TxnOffsetCommitResponsePartition()
            .setErrorCode(Errors.COORDINATOR_LOAD_IN_PROGRESS.code());
    var refused = new TxnOffsetCommitResponseTopic().setName(TOPIC).setPartitions(List.of(loading));
    realm.answerGroupsWith(new TxnOffsetCommitResponseData().setTopics(List.of(refused)), 2);
    realm.run(() -> realm.old.vacating = realm.old.aboutToStop = moved);
    realm.leadGroupsAt(2);
    var topic =
        new TxnOffsetCommitRequestTopic()
            .setName(TOPIC)
            .setPartitions(List.of(new TxnOffsetCommitRequestPartition()));

    try (var producer = new RawClient(realm.old, clientId)) {
      producer.send(
          new TxnOffsetCommitRequestData()
              .setTransactionalId(ID)
              .setGroupId("g")
              .setTopics(List.of(topic)),
          2);

      assertThat(producer.isEndedByBroker()).isTrue();
    }
  }
}
