package dev.baton.kafka;

import static dev.baton.kafka.Samples.TOPIC;
import static dev.baton.kafka.Samples.batch;
import static dev.baton.kafka.Samples.fetch;
import static dev.baton.kafka.Samples.hello;
import static dev.baton.kafka.Samples.metadata;
import static dev.baton.kafka.Samples.partitions;
import static dev.baton.kafka.Samples.write;
import static java.util.concurrent.TimeUnit.HOURS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.proto.Restart;
import java.io.IOException;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Consumers validate their positions after a break, and Java 4 at no other time. */
class LeaderEpochsTest extends OnFakeRealm {
  private static final String JAVA = "apache-kafka-java";
  private static final int EPOCH = 9;

  @ParameterizedTest
  @CsvSource({
    "apache-kafka-java, consumer-billing-1, 13, -1",
    "apache-kafka-java, billing, 13, -1",
    "apache-kafka-java, producer-1, 13, 5",
    "apache-kafka-java, consumer-billing-1, 12, 5",
    "librdkafka, rdkafka, 13, 5"
  })
  void anOrdinaryChangeOfLeaderShowsItsEpochToAllButJava4(
      String software, String id, int version, int shown) throws IOException {
    realm.move(TOPIC, 0);
    try (var asking = new RawClient(realm.old, id)) {
      asking.call(hello(software), 3, ApiVersionsResponseData.class);

      var partition = topic(asking, version).partitions().getFirst();

      assertThat(partition.leaderId()).isEqualTo(2);
      assertThat(partition.leaderEpoch()).isEqualTo(shown);
    }
  }

  @Test
  void aConnectionThatHasProducedIsShownEpochs() throws IOException {
    client.call(hello(JAVA), 3, ApiVersionsResponseData.class);
    write(client, 0, batch(1));

    assertThat(shownEpoch(0)).isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "false, 0, 9, true",
    "false, 23, 9, true",
    "false, 24, 9, false",
    "false, 26, -1, false",
    "true, 23, 9, true",
    "true, 26, -1, false"
  })
  void java4MustValidateAfterABreak(
      boolean recreated, int hoursAgo, int shown, boolean isRefusedAgain) throws IOException {
    write(client, 0, batch(1));
    long atMs = realm.wallClockMs() - HOURS.toMillis(hoursAgo);
    if (recreated) {
      var topic = realm.get(() -> realm.topic(TOPIC)).toBuilder();
      realm.run(() -> realm.publish(topic.setFirstEpoch(EPOCH).setCreatedAtMs(atMs).build()));
      realm.reroute(TOPIC, 0, route -> route.setLeaderEpoch(EPOCH));
    } else {
      restart(atMs);
    }
    try (var consumer = new RawClient(realm.old)) {
      consumer.call(hello(JAVA), 3, ApiVersionsResponseData.class);

      assertThat(topic(consumer, 13).partitions().getFirst().leaderEpoch()).isEqualTo(shown);
      var answer = read(consumer, -1);
      assertThat(Errors.forCode(answer.errorCode())).isEqualTo(Errors.FENCED_LEADER_EPOCH);
      assertThat(answer.currentLeader().leaderEpoch()).isEqualTo(EPOCH);
      // For a day it is refused until it heeds that. Later it is only prompted.
      for (int n = 0; n < 10; n++) {
        answer = read(consumer, -1);
        assertThat(Errors.forCode(answer.errorCode()))
            .isEqualTo(isRefusedAgain ? Errors.FENCED_LEADER_EPOCH : Errors.NONE);
        assertThat(answer.currentLeader().leaderEpoch()).isEqualTo(isRefusedAgain ? EPOCH : -1);
      }
      assertThat(read(consumer, EPOCH).records().sizeInBytes()).isPositive();
    }
  }

  @ParameterizedTest
  @CsvSource({"apache-kafka-java, true", "librdkafka, true", "kgo, true", "kafka-python, false"})
  void anEpochFromBeforeARestartGetsNoRecordsIfItsLibraryValidates(
      String software, boolean isRefused) throws IOException {
    write(client, 0, batch(1));
    restart(0);
    try (var consumer = new RawClient(realm.old)) {
      consumer.call(hello(software), 3, ApiVersionsResponseData.class);

      assertThat(Errors.forCode(read(consumer, EPOCH - 1).errorCode()))
          .isEqualTo(isRefused ? Errors.FENCED_LEADER_EPOCH : Errors.NONE);
    }
  }

  /** Otherwise it would learn the epoch when the leader dies, and validate at the dead node. */
  @ParameterizedTest
  @CsvSource({"librdkafka, 0, true", "librdkafka, -1, false", "apache-kafka-java, 0, false"})
  void librdkafkaIsToldOnceOfEachNewEpochOfItsLeader(String software, int known, boolean isTold)
      throws IOException {
    write(client, 0, batch(1));
    try (var consumer = new RawClient(realm.old)) {
      consumer.call(hello(software), 3, ApiVersionsResponseData.class);
      assertThat(read(consumer, known).records().sizeInBytes()).isPositive();

      for (int epoch : new int[] {EPOCH, EPOCH + 1}) {
        realm.reroute(TOPIC, 0, route -> route.setLeaderEpoch(epoch));
        var answer = read(consumer, known);

        assertThat(Errors.forCode(answer.errorCode()))
            .isEqualTo(isTold ? Errors.FENCED_LEADER_EPOCH : Errors.NONE);
        assertThat(answer.currentLeader().leaderEpoch()).isEqualTo(isTold ? epoch : -1);
        assertThat(read(consumer, known).records().sizeInBytes()).isPositive();
      }
    }
  }

  /** A fetch in flight may take it past any end, before it compares its position with that. */
  @Test
  void librdkafkaIsGivenAnEndOnlyForAnEpochFromBeforeARestart() throws IOException {
    write(client, 0, batch(1));
    restart(0);
    try (var consumer = new RawClient(realm.old)) {
      consumer.call(hello("librdkafka"), 3, ApiVersionsResponseData.class);

      assertThat(endOf(consumer, EPOCH - 1)).isOne();
      assertThat(endOf(consumer, EPOCH)).isEqualTo(Long.MAX_VALUE);
    }
  }

  @Test
  @ExpectedToFail(
      value = "a consumer that has validated asks for Metadata as one that has not",
      withExceptions = AssertionError.class)
  void java4IsSparedTheRaceOnceItHasValidated() throws IOException {
    write(client, 0, batch(1));
    restart(realm.wallClockMs());
    try (var consumer = new RawClient(realm.old)) {
      consumer.call(hello(JAVA), 3, ApiVersionsResponseData.class);
      endOf(consumer, EPOCH - 1);
    }

    try (var another = new RawClient(realm.fresh)) {
      another.call(hello(JAVA), 3, ApiVersionsResponseData.class);
      assertThat(topic(another, 13).partitions().getFirst().leaderEpoch()).isEqualTo(-1);
    }
  }

  @ParameterizedTest
  @CsvSource({"false, 1", "true, 5"})
  void afterADayItIsPromptedAgainOnlyIfItHasBegunToValidate(boolean validates, int prompts)
      throws IOException {
    write(client, 0, batch(1));
    restart(realm.wallClockMs() - HOURS.toMillis(26));

    try (var consumer = new RawClient(realm.old)) {
      consumer.call(hello(JAVA), 3, ApiVersionsResponseData.class);
      for (int n = 0; n < prompts; n++) {
        assertThat(read(consumer, -1).errorCode()).isEqualTo(Errors.FENCED_LEADER_EPOCH.code());
        if (validates) {
          endOf(consumer, EPOCH - 1);
        }
      }
      assertThat(read(consumer, -1).records().sizeInBytes()).isPositive();
    }
  }

  private static long endOf(RawClient consumer, int epoch) throws IOException {
    var response =
        consumer.call(Samples.epochEnd(0, epoch), 4, OffsetForLeaderEpochResponseData.class);
    return response.topics().find(TOPIC).partitions().getFirst().endOffset();
  }

  private void restart(long atMs) {
    var restart = Restart.newBuilder().setLeaderEpoch(EPOCH).setAtMs(atMs);
    realm.reroute(TOPIC, 0, route -> route.setLeaderEpoch(EPOCH).setRestart(restart));
  }

  private int shownEpoch(int partition) throws IOException {
    return topic(client, 13).partitions().get(partition).leaderEpoch();
  }

  private static MetadataResponseTopic topic(RawClient asking, int version) throws IOException {
    return asking.call(metadata(TOPIC), version, MetadataResponseData.class).topics().find(TOPIC);
  }

  private static FetchResponseData.PartitionData read(RawClient consumer, int epoch)
      throws IOException {
    var request = fetch(0);
    request.topics().getFirst().setTopicId(topic(consumer, 13).topicId());
    request.topics().getFirst().partitions().getFirst().setCurrentLeaderEpoch(epoch);
    return partitions(consumer.call(request, 17, FetchResponseData.class)).getFirst();
  }
}
