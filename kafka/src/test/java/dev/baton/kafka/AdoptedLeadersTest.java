package dev.baton.kafka;

import static dev.baton.kafka.Samples.TOPIC;
import static dev.baton.kafka.Samples.fetch;
import static dev.baton.kafka.Samples.idempotentBatch;
import static dev.baton.kafka.Samples.only;
import static dev.baton.kafka.Samples.partitions;
import static dev.baton.kafka.Samples.produce;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.api.Sender;
import dev.baton.core.proto.Upstream;
import dev.baton.groups.request.TopicIds;
import dev.baton.kafka.adopted.KafkaSide;
import dev.baton.kafka.routing.Endpoint;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.AlterUserScramCredentialsRequestData;
import org.apache.kafka.common.message.AlterUserScramCredentialsResponseData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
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

/** Until an adopted Kafka is retired, clients believe only the leaders that it names. */
class AdoptedLeadersTest extends OnFakeRealm {
  @Test
  void aProducerIsForwardedUntilKafkaNamesTheNewLeader() throws IOException {
    realm.stopClock();
    realm.move(TOPIC, 0);
    var upstream = Upstream.newBuilder().setPhase(Upstream.Phase.ADOPTED);
    realm.reroute(TOPIC, 0, route -> route.setUpstream(upstream.setBatonLeader(1)));
    realm.skipMs(10_000);
    assertThat(only(send(0)).errorCode()).isZero();

    realm.reroute(TOPIC, 0, route -> route.setUpstream(upstream.setBatonLeader(2)));
    realm.skipMs(10_000);
    assertThat(only(send(1)).currentLeader().leaderId()).isEqualTo(2);
  }

  @Test
  void aBatchMustFitASegmentUntilKafkaIsRetired() throws IOException {
    realm.beginAdoption();
    realm.run(
        () ->
            realm.publish(
                realm.topic(TOPIC).toBuilder().putConfigs("segment.bytes", "900").build()));

    assertThat(Samples.write(client, 0, Samples.batch(700)).errorCode()).isZero();
    assertThat(Errors.forCode(Samples.write(client, 0, Samples.batch(900)).errorCode()))
        .isEqualTo(Errors.RECORD_LIST_TOO_LARGE);

    realm.retireKafka();
    realm.run(realm::tellOfChange);
    assertThat(Samples.write(client, 0, Samples.batch(900)).errorCode()).isZero();
  }

  @Test
  void aConsumerIsToldWhichOfKafkasBrokersLeadsAgain() throws Exception {
    try (var adopting = new FakeRealm(new AnyBroker());
        var consumer = new RawClient(adopting.old)) {
      adopting.createTopic(TOPIC, 1);
      adopting.reroute(TOPIC, 0, it -> it.setUpstream(Upstream.newBuilder().setKafkaLeader(100)));
      var request = fetch(1);
      request
          .topics()
          .getFirst()
          .setTopicId(adopting.get(() -> TopicIds.of(adopting, adopting.topic(TOPIC))));

      var answer = partitions(consumer.call(request, 16, FetchResponseData.class)).getFirst();

      assertThat(answer.errorCode()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
      assertThat(answer.currentLeader().leaderId()).isEqualTo(100);
    }
  }

  @Test
  void aProducerMayNameATopicByTheIdThatARetiredKafkaGaveIt() throws Exception {
    var theirs = new Uuid(7, 7);
    var retired =
        new AnyBroker() {
          @Override
          public Optional<String> placeholder(Uuid id) {
            return Optional.of(TOPIC).filter(_ -> id.equals(theirs));
          }
        };
    try (var adopted = new FakeRealm(retired);
        var producer = new RawClient(adopted.old)) {
      adopted.createTopic(TOPIC, 1);
      adopted.retireKafka();
      var request = produce(0, idempotentBatch(0));
      request.topicData().iterator().next().setTopicId(theirs);

      assertThat(only(producer.call(request, 13, ProduceResponseData.class)).errorCode()).isZero();
    }
  }

  @Test
  void groupsAreNotListedWhileThoseInACutHaveYetToArrive() throws Exception {
    var cutting =
        new AnyBroker() {
          @Override
          public CompletableFuture<Boolean> awaitGroups() {
            return CompletableFuture.completedFuture(false);
          }
        };
    try (var adopting = new FakeRealm(cutting);
        var admin = new RawClient(adopting.old)) {
      adopting.beginAdoption();

      var listed = admin.call(new ListGroupsRequestData(), 4, ListGroupsResponseData.class);

      assertThat(listed.errorCode()).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS.code());
    }
  }

  @Test
  void aNewTopicIsAcknowledgedOnceARetiredKafkaDescribesIt() throws Exception {
    var described = new CompletableFuture<Boolean>();
    var retired =
        new AnyBroker() {
          @Override
          public CompletableFuture<Boolean> awaitTopics(List<String> names) {
            return described.completeOnTimeout(true, 100, TimeUnit.MILLISECONDS);
          }
        };
    try (var adopted = new FakeRealm(retired);
        var admin = new RawClient(adopted.old)) {
      adopted.retireKafka();
      var request = new CreateTopicsRequestData();
      request
          .topics()
          .add(
              new CreateTopicsRequestData.CreatableTopic()
                  .setName("fresh")
                  .setNumPartitions(6)
                  .setReplicationFactor((short) -1));

      var created = admin.call(request, 7, CreateTopicsResponseData.class);

      assertThat(created.topics().find("fresh").errorCode()).isZero();
      assertThat(described).isDone();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "ADOPTED, false, NONE",
    "ADOPTED, true, NONE",
    "PROVED, true, NOT_LEADER_OR_FOLLOWER"
  })
  void kafkasCoordinatorCanEndATransactionThatHasNoRecordsHere(
      Upstream.Phase phase, boolean commits, Errors expected) throws IOException {
    realm.beginAdoption();
    realm.reroute(TOPIC, 0, route -> route.setUpstream(Upstream.newBuilder().setPhase(phase)));
    var topic = new WritableTxnMarkerTopic().setName(TOPIC).setPartitionIndexes(List.of(0));
    var marker = new WritableTxnMarker().setTransactionResult(commits).setTopics(List.of(topic));

    var answer =
        client.call(
            new WriteTxnMarkersRequestData().setMarkers(List.of(marker)),
            1,
            WriteTxnMarkersResponseData.class);

    assertThat(answer.markers().getFirst().topics().getFirst().partitions().getFirst().errorCode())
        .isEqualTo(expected.code());
  }

  @ParameterizedTest
  @CsvSource({
    "ADOPTED, 12, INVALID_RECORD",
    "ADOPTED, 10, INVALID_RECORD",
    "SHADOWING, 12, NOT_LEADER_OR_FOLLOWER"
  })
  void aTransactionOfKafkasIsRefusedWithNoFatalError(
      Upstream.Phase phase, int version, Errors expected) throws IOException {
    realm.beginAdoption();
    realm.reroute(TOPIC, 0, route -> route.setUpstream(Upstream.newBuilder().setPhase(phase)));
    var batch =
        MemoryRecords.withTransactionalRecords(
            Compression.NONE, 7, (short) 0, 0, new SimpleRecord(new byte[1]));

    var answer =
        client.call(
            produce(0, batch).setTransactionalId("payments"), version, ProduceResponseData.class);

    assertThat(Errors.forCode(only(answer).errorCode())).isEqualTo(expected);
  }

  @Test
  void aClientWithNoLoginChangesNoUserOfKafkas() throws Exception {
    try (var adopting = new FakeRealm(new AnyBroker());
        var admin = new RawClient(adopting.old)) {
      adopting.beginAdoption();
      var root =
          new AlterUserScramCredentialsRequestData.ScramCredentialDeletion()
              .setName("root")
              .setMechanism((byte) 1);

      var answer =
          admin.call(
              new AlterUserScramCredentialsRequestData().setDeletions(List.of(root)),
              0,
              AlterUserScramCredentialsResponseData.class);

      assertThat(answer.results().getFirst().errorCode())
          .isEqualTo(Errors.SECURITY_DISABLED.code());
    }
  }

  @Test
  void aDeletionThatKafkaMakesIsAudited() throws Exception {
    var deleting =
        new AnyBroker() {
          @Override
          public CompletableFuture<ApiMessage> relay(
              ApiMessage request, short version, Sender sender) {
            var deleted = new DeleteTopicsResponseData();
            deleted
                .responses()
                .add(new DeleteTopicsResponseData.DeletableTopicResult().setName(TOPIC));
            return CompletableFuture.completedFuture(deleted);
          }
        };
    try (var adopting = new FakeRealm(deleting);
        var admin = new RawClient(adopting.old)) {
      adopting.beginAdoption();

      var answer =
          admin.call(
              new DeleteTopicsRequestData().setTopicNames(List.of(TOPIC)),
              4,
              DeleteTopicsResponseData.class);

      assertThat(answer.responses().find(TOPIC).errorCode()).isZero();
      assertThat(adopting.old.audited).hasSize(2).allMatch(it -> it.getBody().contains(TOPIC));
    }
  }

  static class AnyBroker implements KafkaSide {
    @Override
    public Endpoint broker(int id, String listener) {
      return new Endpoint(id, "kafka", 9092, null);
    }

    @Override
    public boolean isSilent() {
      return false;
    }

    @Override
    public CompletableFuture<ApiMessage> serveFollower(FetchRequestData request) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<ApiMessage> relay(ApiMessage request, short version, Sender sender) {
      throw new UnsupportedOperationException();
    }
  }

  private ProduceResponseData send(int sequence) throws IOException {
    return client.call(produce(0, idempotentBatch(sequence)), 10, ProduceResponseData.class);
  }
}
