package dev.baton.kafka;

import static dev.baton.kafka.Samples.BY_NAME;
import static dev.baton.kafka.Samples.TOPIC;
import static dev.baton.kafka.Samples.batch;
import static dev.baton.kafka.Samples.hello;
import static dev.baton.kafka.Samples.idempotentBatch;
import static dev.baton.kafka.Samples.only;
import static dev.baton.kafka.Samples.produce;
import static dev.baton.kafka.Samples.write;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponsePartition;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponseTopic;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a planned step still does to some clients. */
class KnownClientFailuresTest extends OnFakeRealm {
  @Test
  @ExpectedToFail(
      value = "only a refusal moves it, and that ends its session",
      withExceptions = AssertionError.class)
  void aMemberThatCommitsNothingIsNotMadeToRejoinAtRetire() throws IOException {
    client.call(hello("sarama"), 3, ApiVersionsResponseData.class);
    realm.answerGroupsWith(new HeartbeatResponseData(), 4);
    realm.run(() -> realm.old.vacating = true);
    realm.moveGroups();
    client.call(new HeartbeatRequestData(), 4, HeartbeatResponseData.class);
    realm.skipMs(100_000);
    realm.run(() -> realm.old.aboutToStop = true);

    var beat = client.call(new HeartbeatRequestData(), 4, HeartbeatResponseData.class);

    assertThat(beat.errorCode()).isNotEqualTo(Errors.NOT_COORDINATOR.code());
  }

  @Test
  @ExpectedToFail(
      value = "only a refused heartbeat moves it, and no node can know what is sent behind that",
      withExceptions = AssertionError.class)
  void noCommitOfLibrdkafkaIsInFlightWhenItIsSentOn() throws IOException {
    client.call(hello("librdkafka"), 3, ApiVersionsResponseData.class);
    realm.answerGroupsWith(new HeartbeatResponseData(), 3);
    realm.moveGroups();

    // It sends a commit before it reads this answer.
    var beat = client.call(new HeartbeatRequestData(), 3, HeartbeatResponseData.class);

    assertThat(beat.errorCode()).isNotEqualTo(Errors.NOT_COORDINATOR.code());
  }

  @Test
  @ExpectedToFail(
      value = "it follows only after a failed send, which can break its sequences for good",
      withExceptions = AssertionError.class)
  void noNodeLeavesAnOldIdempotentSaramaBehind() throws IOException {
    realm.move(TOPIC, 0);
    realm.move(TOPIC, 1);
    realm.run(() -> realm.old.vacating = true);
    realm.stats(realm.old);
    realm.skipMs(400_000);
    try (var sarama = new RawClient(realm.old, "sarama")) {
      var answer = sarama.call(produce(0, idempotentBatch(0)), 7, ProduceResponseData.class);

      assertThat(only(answer).errorCode()).isZero();
      assertThat(realm.stats(realm.old).getDependentClients()).isOne();
    }
  }

  @Test
  @ExpectedToFail(
      value =
          "nothing can be told to a client that does not read, and it is closed as idle in the end",
      withExceptions = AssertionError.class)
  void noNodeLeavesAClientBehindThatHasNotHeardOfTheNewCluster() throws IOException {
    client.call(hello("apache-kafka-java"), 3, ApiVersionsResponseData.class);
    client.call(Samples.metadata(TOPIC), 13, MetadataResponseData.class);
    realm.move(TOPIC, 0);
    realm.move(TOPIC, 1);
    realm.run(() -> realm.old.vacating = true);
    realm.stats(realm.old);
    realm.skipMs(700_000);

    assertThat(realm.stats(realm.old).getDependentClients()).isOne();
  }

  @Test
  @ExpectedToFail(
      value = "nothing links a producer's two connections, and a plain batch has no sequence",
      withExceptions = AssertionError.class)
  void aBatchThatIsDelayedOnItsWayToTheOldLeaderKeepsItsPlace() throws IOException {
    realm.stopClock();
    realm.move(TOPIC, 0);
    try (var direct = new RawClient(realm.fresh)) {
      long second = write(direct, 0, batch(2)).baseOffset();
      client.send(produce(0, batch(1)), BY_NAME);

      assertThat(only(client.receive(ProduceResponseData.class)).baseOffset()).isLessThan(second);
    }
  }

  @Test
  void aPlainProducerWithOneRequestInFlightIsNotStalledByAMove() throws IOException {
    int partitions = 32;
    realm.stopClock();
    realm.createTopic("wide", partitions);
    try (var direct = new RawClient(realm.fresh)) {
      direct.call(hello("librdkafka"), 3, ApiVersionsResponseData.class);
      direct.call(Samples.metadata("wide"), 13, MetadataResponseData.class);
      for (int index = 0; index < partitions; index++) {
        realm.move("wide", index);
      }
      long startNanos = System.nanoTime();

      for (int index = 0; index < partitions; index++) {
        var request = produce(index, batch(1));
        request.topicData().forEach(topic -> topic.setName("wide"));
        direct.call(request, BY_NAME, ProduceResponseData.class);
      }

      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .isLessThan(Duration.ofSeconds(3));
    }
  }

  @Test
  @ExpectedToFail(
      value = "only an error moves it, and commitAsync gives that to the application",
      withExceptions = AssertionError.class)
  void noCommitOfAConsumerWithoutHeartbeatsFailsInAMove() throws IOException {
    client.call(hello("apache-kafka-java"), 3, ApiVersionsResponseData.class);
    var stored =
        new OffsetCommitResponseTopic()
            .setName(TOPIC)
            .setPartitions(List.of(new OffsetCommitResponsePartition()));
    realm.answerGroupsWith(new OffsetCommitResponseData().setTopics(List.of(stored)), 8);
    var topic =
        new OffsetCommitRequestTopic()
            .setName(TOPIC)
            .setPartitions(List.of(new OffsetCommitRequestPartition()));
    var commit = new OffsetCommitRequestData().setGroupId("g").setTopics(List.of(topic));
    realm.run(() -> realm.old.vacating = true);
    realm.moveGroups();

    for (int n = 0; n < 3; n++) {
      var answer = client.call(commit, 8, OffsetCommitResponseData.class);
      assertThat(answer.topics().getFirst().partitions().getFirst().errorCode())
          .isNotEqualTo(Errors.NOT_COORDINATOR.code());
      realm.skipMs(20_000);
    }
  }
}
