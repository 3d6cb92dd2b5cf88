package dev.baton.kafka;

import static dev.baton.kafka.Samples.TOPIC;
import static dev.baton.kafka.Samples.batch;
import static dev.baton.kafka.Samples.hello;
import static dev.baton.kafka.Samples.metadata;
import static dev.baton.kafka.Samples.partitions;
import static dev.baton.kafka.Samples.records;
import static dev.baton.kafka.Samples.write;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.proto.Member;
import dev.baton.core.proto.Seats;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Set;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The leader is node 1 in the west, and its follower is node 2 in the east. */
class ZoneReadsTest extends OnFakeRealm {
  private static final int VERSION = 16;

  @AutoClose private RawClient atLeader;
  @AutoClose private RawClient atFollower;

  @BeforeEach
  void spread() throws IOException {
    realm.run(
        () -> {
          realm.old.setZone("west");
          realm.fresh.setZone("east");
        });
    realm.reroute(
        TOPIC,
        0,
        route ->
            route.setLeg(route.getLeg().toBuilder().addMembers(Member.newBuilder().setNode(2))));
    write(client, 0, batch(10));
    atLeader = consumer(realm.old, "apache-kafka-java");
    atFollower = consumer(realm.fresh, "apache-kafka-java");
  }

  private static RawClient consumer(FakeBroker node, String library) throws IOException {
    var connection = new RawClient(node);
    connection.call(hello(library), 3, ApiVersionsResponseData.class);
    return connection;
  }

  private FetchRequestData from(String zone, long... offsets) throws IOException {
    var topic = client.call(metadata(TOPIC), 13, MetadataResponseData.class).topics().find(TOPIC);
    FetchRequestData request = Samples.fetch(offsets).setRackId(zone);
    request.topics().getFirst().setTopicId(topic.topicId());
    return request;
  }

  private FetchResponseData read(RawClient at, String zone, long offset) throws IOException {
    return at.call(from(zone, offset), VERSION, FetchResponseData.class);
  }

  private static void assertSentToLeader(FetchResponseData answer) {
    var partition = partitions(answer).getFirst();
    assertThat(partition.errorCode()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
    assertThat(partition.currentLeader().leaderId()).isEqualTo(1);
  }

  /** A classic Java group with {@code client.rack} would rebalance at each change. */
  @ParameterizedTest
  @CsvSource({"north", "''"})
  void aMoveChangesNoRackThatAJavaConsumerKnows(String rack) throws IOException {
    var request = metadata(TOPIC).setAllowAutoTopicCreation(true);
    realm.move(TOPIC, 1);
    realm.skipMs(1_000);

    var refused = atLeader.call(from(rack, 10, 0), VERSION, FetchResponseData.class);

    assertThat(partitions(refused)).anyMatch(it -> it.currentLeader().leaderId() == 2);
    assertThat(refused.nodeEndpoints()).isEmpty();
    assertThat(atLeader.call(request, 13, MetadataResponseData.class).brokers())
        .isNotEmpty()
        .allMatch(node -> node.rack() == null);
  }

  @Test
  void aJavaConsumerIsNotSentByItsIdAloneToANodeWithANewAddress() throws IOException {
    var request = from("east", 10, 0);
    atLeader.call(metadata(TOPIC), 13, MetadataResponseData.class);
    realm.run(() -> realm.fresh.advertise("127.0.0.1:1"));
    realm.move(TOPIC, 1);
    realm.skipMs(1_000);

    var answers = partitions(atLeader.call(request, VERSION, FetchResponseData.class));

    assertThat(answers)
        .anyMatch(it -> it.errorCode() == Errors.NOT_LEADER_OR_FOLLOWER.code())
        .allMatch(it -> it.currentLeader().leaderId() == -1 && it.preferredReadReplica() == -1);
  }

  @ParameterizedTest
  @CsvSource({
    "apache-kafka-java,app,true,false",
    "apache-kafka-java,app-consumer,false,false",
    "apache-kafka-java,app,false,true",
    "apache-kafka-java,producer-1,true,true",
    "apache-kafka-java,app-StreamThread-1-producer,true,true",
    "librdkafka,rdkafka,false,false",
    "confluent-kafka-python,app,true,false",
    "kgo,consumer,true,true"
  })
  void onlyWhatMayBeAConsumerThatRejoinsIsToldNoRacks(
      String library, String id, boolean allowsNewTopics, boolean isTold) throws IOException {
    realm.skipMs(2);
    try (var asking = new RawClient(realm.old, id)) {
      asking.call(hello(library), 3, ApiVersionsResponseData.class);
      var request = metadata(TOPIC).setAllowAutoTopicCreation(allowsNewTopics);

      var answer = asking.call(request, 13, MetadataResponseData.class);

      assertThat(answer.brokers().find(2).rack()).isEqualTo(isTold ? "east" : null);
    }
  }

  @Test
  void aFollowerServesNoRecordThatItsLeaderHasDeleted() throws IOException {
    assertSentToLeader(read(atFollower, "north", 1));
    write(client, 0, batch(10));
    // The follower's replica shows nothing of it.
    realm.get(() -> realm.log(TOPIC, 0).startOffset = 2);

    assertSentToLeader(read(atFollower, "east", 1));
  }

  @Test
  void aFollowerServesNothingBeforeItsLeadersFirstAnswer() throws IOException {
    realm.run(() -> realm.fresh.heldReplies = new ArrayList<>());

    assertSentToLeader(read(atFollower, "east", 0));
  }

  @Test
  void aLeaderRefersAConsumerOnceAMinuteAndServesItInBetween() throws IOException {
    FetchResponseData referral = read(atLeader, "east", 0);
    assertThat(records(referral)).isEmpty();
    assertThat(partitions(referral).getFirst().preferredReadReplica()).isEqualTo(2);
    assertThat(partitions(referral).getFirst().highWatermark()).isEqualTo(1);
    assertThat(records(read(atLeader, "east", 0))).containsExactly("0@0");

    realm.skipMs(61_000);
    assertThat(partitions(read(atLeader, "east", 1)).getFirst().preferredReadReplica())
        .isEqualTo(2);
  }

  @Test
  void aLeaderKeepsThoseThatWouldGainNothingOrMightNotComeBack() throws IOException {
    assertThat(records(read(atLeader, "west", 0))).containsExactly("0@0");
    assertThat(records(read(atLeader, "north", 0))).containsExactly("0@0");
    assertThat(records(atLeader.call(from("east", 0), 13, FetchResponseData.class)))
        .containsExactly("0@0");
    try (var sarama = consumer(realm.old, "sarama")) {
      assertThat(records(read(sarama, "east", 0))).containsExactly("0@0");
    }
    realm.reroute(TOPIC, 0, route -> route.setPlanned(Seats.newBuilder().addNodes(2)));
    assertThat(records(read(atLeader, "east", 0))).containsExactly("0@0");
  }

  @Test
  void librdkafkaKeepsOnePartitionAtTheLeader() throws IOException {
    try (var consumer = new RawClient(realm.old)) {
      var hello = hello("librdkafka").setClientSoftwareVersion("2.14.0");
      consumer.call(hello, 3, ApiVersionsResponseData.class);
      assertThat(records(read(consumer, "east", 0))).containsExactly("0@0");
      var both = consumer.call(from("east", 0, 0), VERSION, FetchResponseData.class);
      assertThat(partitions(both)).map(it -> it.preferredReadReplica()).containsExactly(2, -1);
    }
  }

  @Test
  void aFollowerKeepsItsZonesConsumerThroughAQuietSpell() throws Exception {
    assertSentToLeader(read(atFollower, "north", 1));
    int calls = realm.get(() -> realm.fresh.calls);
    atFollower.send(from("east", 1), VERSION);
    realm.await(() -> realm.fresh.calls >= calls + 4);
    write(client, 0, batch(10));
    assertThat(records(atFollower.receive(FetchResponseData.class))).containsExactly("0@1");
  }

  @Test
  void aFollowerThatHearsNothingFromItsLeaderSendsItsConsumerBack() throws IOException {
    realm.run(() -> realm.fresh.heldReplies = new ArrayList<>());
    assertSentToLeader(read(atFollower, "east", 1));
    assertSentToLeader(read(atFollower, "east", 0));
  }

  @Test
  void aFollowerThatLagsSendsItsConsumerBack() throws Exception {
    assertThat(records(read(atFollower, "east", 0))).containsExactly("0@0");
    atFollower.send(from("east", 1), VERSION);
    // The leader's end moves on, and the follower's replica shows nothing of it.
    realm.get(() -> realm.log(TOPIC, 0).endOffset++);
    assertSentToLeader(atFollower.receive(FetchResponseData.class));
  }

  @Test
  void aLeaderCallsItsConsumerBackFromASilentFollower() throws IOException {
    read(atLeader, "east", 0);
    realm.run(
        () -> {
          realm.fresh.serving = false;
          realm.old.silentNodes = Set.of(2);
        });
    assertThat(atLeader.isEndedByBroker()).isTrue();
    assertThat(write(client, 0, batch(10)).errorCode()).isZero();
  }
}
