package dev.baton.kafka;

import static dev.baton.kafka.Samples.TOPIC;
import static dev.baton.kafka.Samples.hello;
import static dev.baton.kafka.Samples.metadata;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.baton.core.proto.Status;
import java.io.IOException;
import java.util.List;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponsePartition;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponseTopic;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Admin clients that outlive a move, and remember coordinators and leaders. */
class KeptAdminClientsTest extends OnFakeRealm {
  @Test
  void librdkafkasResetsSucceedAndItIsThenTurnedAway() throws Exception {
    client.call(hello("librdkafka"), 3, ApiVersionsResponseData.class);
    moveEverything();

    assertThat(reset()).isZero();
    assertThat(reset()).isZero();

    assertThat(client.isClosedByBroker()).isTrue();
    client.close();
    client = awaitAdmission();
    assertThat(reset()).isZero();
    realm.skipMs(2_000);
    assertThat(reset()).isZero();
    assertThat(client.isClosedByBroker()).isTrue();
    Thread.sleep(1_000);
    try (var again = new RawClient(realm.old)) {
      again.send(hello("librdkafka"), 3);
      assertThat(again.isClosedByBroker()).isTrue();
    }
  }

  @Test
  void whatMayBeAConsumerKeepsItsNamesakesOutForOnlyAMoment() throws Exception {
    client.call(hello("librdkafka"), 3, ApiVersionsResponseData.class);
    reset();
    realm.skipMs(6_000);
    reset();
    moveEverything();
    assertThat(client.isClosedByBroker()).isTrue();

    realm.stopClock();
    realm.skipMs(500);

    awaitAdmission().close();
  }

  @Test
  void aNamesakeThatKeepsDiallingIsLetInWithinASecond() throws Exception {
    client.call(hello("librdkafka"), 3, ApiVersionsResponseData.class);
    lookUpGroup();
    realm.skipMs(8_000);
    lookUpGroup();
    moveEverything();
    assertThat(client.isClosedByBroker()).isTrue();
    realm.stopClock();

    for (int backoffMs : List.of(100, 200, 400)) {
      assertThat(isTurnedAway()).isTrue();
      realm.skipMs(backoffMs);
    }

    assertThat(isTurnedAway()).isFalse();
    assertThat(isTurnedAway()).as("the monitor, at its next call").isTrue();
  }

  private void lookUpGroup() throws IOException {
    realm.run(() -> realm.old.callStatus = Status.OVERLOADED);
    client.call(new OffsetFetchRequestData(), 7, OffsetFetchResponseData.class);
  }

  private boolean isTurnedAway() throws IOException {
    try (var again = new RawClient(realm.old)) {
      again.send(hello("librdkafka"), 3);
      return again.isClosedByBroker();
    }
  }

  @Test
  void javasCommitIsStillRefusedToSendItOn() throws Exception {
    client.call(hello("apache-kafka-java"), 3, ApiVersionsResponseData.class);
    moveEverything();

    assertThat(reset()).isEqualTo(Errors.NOT_COORDINATOR.code());
  }

  @Test
  void librdkafkaIsAwaitedAfterItsDismissalAndToldOfTheLeadersThatItAskedFor() throws Exception {
    client.call(hello("librdkafka"), 3, ApiVersionsResponseData.class);
    lookUpEnd();
    realm.skipMs(6_000);
    lookUpEnd();
    moveEverything();
    brokersOnly(client);
    assertThat(client.isClosedByBroker()).isTrue();
    client.close();

    try (var again = new RawClient(realm.old);
        var other = new RawClient(realm.old, "other")) {
      again.call(hello("librdkafka"), 3, ApiVersionsResponseData.class);
      other.call(hello("librdkafka"), 3, ApiVersionsResponseData.class);

      assertThat(brokersOnly(again).topics().find(TOPIC).partitions())
          .isNotEmpty()
          .allMatch(partition -> partition.leaderId() == 2);
      assertThat(brokersOnly(other).topics()).isEmpty();
    }
    assertThat(realm.get(() -> realm.old.dependentClients)).isPositive();
    realm.skipMs(12_000);
    realm.await(() -> realm.old.dependentClients == 0);
  }

  @Test
  @ExpectedToFail(
      value = "only its next call shows whether it has followed, and that may never come",
      withExceptions = AssertionError.class)
  void noNodeLeavesALibrdkafkaClientBehindThatCallsRarely() throws Exception {
    client.call(hello("librdkafka"), 3, ApiVersionsResponseData.class);
    lookUpEnd();
    moveEverything();
    assertThat(client.isClosedByBroker()).isTrue();
    client.close();
    realm.skipMs(120_000);

    assertThat(realm.stats(realm.old).getDependentClients()).isOne();
  }

  /** librdkafka reports a call that a close has crossed as offset -1001. */
  @Test
  @ExpectedToFail(
      value = "only a close moves it, and it leaves no moment for one",
      withExceptions = AssertionError.class)
  void noCallFailsForALibrdkafkaClientThatNeverPauses() throws Exception {
    client.call(hello("librdkafka"), 3, ApiVersionsResponseData.class);
    lookUpEnd();
    moveEverything();

    boolean awaited = true;
    while (awaited) {
      awaited = realm.stats(realm.old).getDependentClients() > 0;
      assertThatCode(this::lookUpEnd).doesNotThrowAnyException();
    }
  }

  @ParameterizedTest
  @CsvSource({"3.9.1, 12, false", "4.0.0, 13, true", "8.1.0-ccs, 13, true", "4.4.0, 13, false"})
  void javaThatWaitsForAFormerLeaderFindsItsIdAtALiveNode(
      String version, int metadata, boolean listed) throws Exception {
    var java = hello("apache-kafka-java").setClientSoftwareVersion(version);
    client.call(java, 3, ApiVersionsResponseData.class);
    realm.run(() -> realm.old.departed = List.of(7));
    realm.skipMs(1_000);

    var brokers =
        client.call(new MetadataRequestData(), metadata, MetadataResponseData.class).brokers();

    assertThat(
            brokers.stream()
                .anyMatch(it -> it.nodeId() == 7 && it.port() == brokers.find(2).port()))
        .isEqualTo(listed);
    assertThat(client.call(metadata(TOPIC), 13, MetadataResponseData.class).brokers()).hasSize(2);
  }

  private RawClient awaitAdmission() throws Exception {
    for (int tries = 0; tries < 400; tries++) {
      var again = new RawClient(realm.old);
      try {
        again.call(hello("librdkafka"), 3, ApiVersionsResponseData.class);
        return again;
      } catch (IOException _) {
        again.close();
        Thread.sleep(50);
      }
    }
    throw new AssertionError("it is still turned away");
  }

  private void moveEverything() {
    realm.run(() -> realm.old.vacating = true);
    realm.move(TOPIC, 0);
    realm.move(TOPIC, 1);
    realm.moveGroups();
  }

  private short reset() throws IOException {
    var stored = new OffsetCommitResponseData();
    stored
        .topics()
        .add(
            new OffsetCommitResponseTopic()
                .setName(TOPIC)
                .setPartitions(List.of(new OffsetCommitResponsePartition())));
    realm.answerGroupsWith(stored, 8);
    var request = new OffsetCommitRequestData().setGroupId("g");
    request
        .topics()
        .add(
            new OffsetCommitRequestTopic()
                .setName(TOPIC)
                .setPartitions(List.of(new OffsetCommitRequestPartition())));
    var response = client.call(request, 8, OffsetCommitResponseData.class);
    return response.topics().getFirst().partitions().getFirst().errorCode();
  }

  private void lookUpEnd() throws IOException {
    var end = new ListOffsetsPartition().setTimestamp(-1);
    var topic = new ListOffsetsTopic().setName(TOPIC).setPartitions(List.of(end));
    client.call(
        new ListOffsetsRequestData().setTopics(List.of(topic)), 7, ListOffsetsResponseData.class);
  }

  private static MetadataResponseData brokersOnly(RawClient asker) throws IOException {
    return asker.call(new MetadataRequestData(), 13, MetadataResponseData.class);
  }
}
