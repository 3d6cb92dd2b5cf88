package dev.baton.kafka;

import static dev.baton.kafka.Samples.TOPIC;
import static dev.baton.kafka.Samples.fetch;
import static dev.baton.kafka.Samples.partitions;
import static dev.baton.kafka.Samples.records;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.baton.core.model.Stability;
import dev.baton.core.proto.AbortedTransaction;
import dev.baton.core.proto.Status;
import dev.baton.groups.request.TransactionCalls;
import java.io.IOException;
import java.util.List;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.AddOffsetsToTxnResponseData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.DescribeProducersRequestData;
import org.apache.kafka.common.message.DescribeProducersResponseData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.EndTxnResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.WriteTxnMarkersRequestData;
import org.apache.kafka.common.message.WriteTxnMarkersRequestData.WritableTxnMarker;
import org.apache.kafka.common.message.WriteTxnMarkersRequestData.WritableTxnMarkerTopic;
import org.apache.kafka.common.message.WriteTxnMarkersResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The port's part in transactions. Coordinators and partitions give whatever answer a test sets.
 */
class TransactionsTest extends OnFakeRealm {
  private static final String ID = "ledger";

  @Test
  void offersTheSecondVersion() throws IOException {
    assertThat(features().find("transaction.version").maxVersionLevel()).isEqualTo((short) 2);
  }

  @Test
  void writesNoBatchOrRetryUntilItsPartitionIsEnrolled() throws IOException {
    coordinatorsSay(Errors.COORDINATOR_NOT_AVAILABLE);
    assertThat(write(7, 0, 0, 12)).isEqualTo(Errors.REQUEST_TIMED_OUT);
    assertThat(endOffset(0)).isZero();
    assertThat(write(7, 0, 0, 12)).isEqualTo(Errors.REQUEST_TIMED_OUT);

    coordinatorsSay(Errors.NONE);
    assertThat(write(7, 0, 0, 12)).isEqualTo(Errors.NONE);
  }

  @Test
  void enrolsAPartitionOnceInEachEpoch() throws IOException {
    coordinatorsSay(Errors.NONE);
    assertThat(write(7, 0, 0, 12)).isEqualTo(Errors.NONE);
    coordinatorsSay(Errors.PRODUCER_FENCED);

    assertThat(write(7, 0, 1, 12)).isEqualTo(Errors.NONE);
    assertThat(write(7, 1, 0, 12)).isEqualTo(Errors.INVALID_PRODUCER_EPOCH);
    assertThat(endOffset(0)).as("without the refused batch").isEqualTo(2);
  }

  @Test
  void lendsNoEpochToAZombie() throws IOException {
    realm.run(
        () -> {
          realm.old.callStatus = Status.STALE_PRODUCER_EPOCH;
          realm.old.wasForgotten = true;
        });

    assertThat(write(7, 0, 0, 7)).isEqualTo(Errors.INVALID_PRODUCER_EPOCH);
    assertThat(realm.get(() -> realm.old.lastRequest.getWrite().getRecords().getProducerEpoch()))
        .isZero();
  }

  @ParameterizedTest
  @CsvSource({"7, true", "9, false"})
  void onlyABatchThatMayBeOfKafkajsMayOutliveAnAbort(int version, boolean may) throws IOException {
    write(7, 0, 0, version);

    var sent = realm.get(() -> realm.old.lastRequest.getWrite().getRecords());
    assertThat(sent.getTransactional().getMayOutliveAbort()).isEqualTo(may);
  }

  @Test
  void anOperatorAbortsOnlyTheTransactionThatItWasShown() throws IOException {
    write(7, 0, 0, 9);
    coordinatorsSay(Errors.NONE);
    realm.run(() -> realm.old.openFrom = 0);
    describeProducers();
    realm.run(() -> realm.old.openFrom = 2);

    assertThat(abortAsOperator(7)).isEqualTo(Errors.INVALID_TXN_STATE);
    describeProducers();
    assertThat(abortAsOperator(7)).isEqualTo(Errors.NONE);
  }

  private void describeProducers() throws IOException {
    var request = new DescribeProducersRequestData();
    request
        .topics()
        .add(
            new DescribeProducersRequestData.TopicRequest()
                .setName(TOPIC)
                .setPartitionIndexes(List.of(0)));
    client.call(request, 0, DescribeProducersResponseData.class);
  }

  private Errors abortAsOperator(long producerId) throws IOException {
    var topic = new WritableTxnMarkerTopic().setName(TOPIC).setPartitionIndexes(List.of(0));
    var marker = new WritableTxnMarker().setProducerId(producerId).setTopics(List.of(topic));
    var request = new WriteTxnMarkersRequestData().setMarkers(List.of(marker));
    var result = client.call(request, 1, WriteTxnMarkersResponseData.class).markers().getFirst();
    return Errors.forCode(result.topics().getFirst().partitions().getFirst().errorCode());
  }

  @Test
  void aCommittedReadWaitsAtTheOldestOpenTransaction() throws IOException {
    client.call(fetch(0).setMaxWaitMs(0), 12, FetchResponseData.class);
    realm.run(() -> realm.log(TOPIC, 0).stability = new Stability(1, 0));
    Samples.write(client, 0, Samples.batch(1));
    write(7, 0, 0, 11);
    Samples.write(client, 0, Samples.batch(1));

    var decided = client.call(committed(0), 12, FetchResponseData.class);
    assertThat(records(decided)).containsExactly("0@0");
    assertThat(partitions(decided))
        .extracting(it -> it.lastStableOffset(), it -> it.highWatermark())
        .containsExactly(tuple(1L, 3L));
    var beyond = client.call(committed(2).setMaxWaitMs(0), 12, FetchResponseData.class);
    assertThat(records(beyond)).isEmpty();
    assertThat(partitions(beyond).getFirst().errorCode()).isZero();
    assertThat(records(client.call(fetch(0), 12, FetchResponseData.class))).hasSize(3);

    client.send(committed(1), 12);
    realm.run(() -> realm.log(TOPIC, 0).stability = Stability.PLAIN);
    assertThat(records(client.receive(FetchResponseData.class))).containsExactly("0@1", "0@2");
  }

  /** This replica has yet to hear whether the transaction was aborted. */
  @Test
  void aForwardedReadTakesNoOpenBatchFromItsOwnReplica() throws IOException {
    try (var kafkajs = new RawClient(realm.old, "kafkajs")) {
      kafkajs.call(fetch(0).setMaxWaitMs(0), 11, FetchResponseData.class);
      realm.run(() -> realm.log(TOPIC, 0).stability = new Stability(1, 0));
      Samples.write(client, 0, Samples.batch(1));
      write(7, 0, 0, 11);
      realm.move(TOPIC, 0);
      realm.skipMs(60_000);

      FetchResponseData response;
      do {
        response = kafkajs.call(committed(0), 11, FetchResponseData.class);
      } while (partitions(response).getFirst().lastStableOffset() < 2);

      assertThat(records(response)).containsExactly("0@0");
    }
  }

  @Test
  void listsAbortedTransactionsInTheOrderThatKafkajsNeeds() throws IOException {
    client.call(fetch(0).setMaxWaitMs(0), 12, FetchResponseData.class);
    write(7, 0, 0, 11);
    write(8, 0, 0, 11);
    write(8, 0, 1, 11);
    write(7, 0, 1, 11);
    realm.run(
        () -> {
          realm.log(TOPIC, 0).stability = new Stability(Long.MAX_VALUE, 4);
          realm.log(TOPIC, 0).aborted = List.of(aborted(7, 0, 4), aborted(8, 1, 5));
        });

    var response = client.call(committed(2), 12, FetchResponseData.class);

    assertThat(partitions(response).getFirst().abortedTransactions())
        .extracting(it -> it.producerId(), it -> it.firstOffset())
        .containsExactly(tuple(8L, 1L), tuple(7L, 0L));
  }

  @ParameterizedTest
  @CsvSource({
    "java, 3, false, NONE",
    "java, 3, true, NOT_COORDINATOR",
    "kafkajs, 1, true, NONE",
    "perhaps-kafkajs, 1, true, NONE"
  })
  void sendsAProducerOnOnlyIfTheNodeIsToGoAndItRetries(
      String clientId, short version, boolean vacating, Errors expected) throws IOException {
    realm.answerGroupsWith(new EndTxnResponseData(), version);
    realm.run(() -> realm.old.vacating = vacating);
    realm.leadGroupsAt(2);
    try (var producer = new RawClient(realm.old, clientId)) {
      var response =
          producer.call(
              new EndTxnRequestData().setTransactionalId(ID), version, EndTxnResponseData.class);

      assertThat(Errors.forCode(response.errorCode())).isEqualTo(expected);
    }
  }

  @Test
  void anOldJavaIsSentToItsLeaderWithNoThrottle() throws IOException {
    client.call(Samples.hello("apache-kafka-java"), 3, ApiVersionsResponseData.class);
    realm.move(TOPIC, 0);
    realm.skipMs(60_000);

    assertThat(write(7, 0, 0, 9)).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
  }

  @Test
  void saramaIsForwardedUntilItsNodeStops() throws IOException {
    client.call(Samples.hello("sarama"), 3, ApiVersionsResponseData.class);
    realm.move(TOPIC, 0);
    realm.skipMs(60_000);
    assertThat(write(7, 0, 0, 6)).isEqualTo(Errors.NONE);

    realm.run(() -> realm.old.aboutToStop = true);
    assertThat(write(7, 0, 1, 6)).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
  }

  @Test
  void wakesALibrdkafkaThatWaitsForAGroupCoordinatorWhichHasGone() throws IOException {
    client.call(Samples.hello("librdkafka"), 3, ApiVersionsResponseData.class);
    realm.answerGroupsWith(new AddOffsetsToTxnResponseData(), 0);

    client.call(new AddOffsetsToTxnRequestData().setTransactionalId(ID), 0, ApiMessage.class);

    assertThat(client.isClosedByBroker()).isTrue();
  }

  private ApiVersionsResponseData.FinalizedFeatureKeyCollection features() throws IOException {
    return client.call(Samples.hello("test"), 3, ApiVersionsResponseData.class).finalizedFeatures();
  }

  private void coordinatorsSay(Errors error) {
    realm.run(() -> realm.old.groupReply = new TransactionCalls.Answer(error, 0).toReply());
  }

  private Errors write(long producerId, int epoch, int sequence, int version) throws IOException {
    var batch =
        MemoryRecords.withTransactionalRecords(
            Compression.NONE, producerId, (short) epoch, sequence, new SimpleRecord(new byte[1]));
    var response =
        client.call(
            Samples.produce(0, batch).setTransactionalId(ID), version, ProduceResponseData.class);
    return Errors.forCode(Samples.only(response).errorCode());
  }

  private static FetchRequestData committed(long offset) {
    return fetch(offset).setIsolationLevel(IsolationLevel.READ_COMMITTED.id());
  }

  private static AbortedTransaction aborted(long producerId, long firstOffset, long markerOffset) {
    return AbortedTransaction.newBuilder()
        .setProducerId(producerId)
        .setFirstOffset(firstOffset)
        .setMarkerOffset(markerOffset)
        .build();
  }
}
