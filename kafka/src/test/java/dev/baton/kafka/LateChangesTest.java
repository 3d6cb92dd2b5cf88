package dev.baton.kafka;

import static dev.baton.kafka.Samples.TOPIC;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.Replies;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import dev.baton.kafka.socket.Stalls;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsPartition;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsTopic;
import org.apache.kafka.common.message.DeleteRecordsResponseData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DeleteRecordsRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Admin requests whose client may have given up, or whose node may have an old catalog. */
class LateChangesTest extends OnFakeRealm {
  private static final DeleteTopicsRequestData DELETION =
      new DeleteTopicsRequestData().setTopicNames(List.of(TOPIC));

  @Test
  void aChangeIsDroppedIfItsClientHangsUpWhileTheCatalogIsConfirmed() throws Exception {
    List<Consumer<Reply>> confirmations = new ArrayList<>();
    realm.run(() -> realm.old.confirmation = confirmations::add);
    client.send(DELETION, 5);
    realm.await(() -> !confirmations.isEmpty());
    hangUp();

    realm.run(() -> confirmations.getFirst().accept(Replies.OK));

    settle();
    assertThat(realm.get(() -> realm.topic(TOPIC))).isNotNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aChangeIsMadeOnlyOnceItsClientsEndHasAnswered(boolean closes) throws Exception {
    client.close();
    client = RawClient.withSmallWindow(realm.old);
    client.send(Samples.metadata("x".repeat(24_000)), 12);
    client.send(DELETION, 5);
    Thread.sleep(500);
    assertThat(realm.get(() -> realm.topic(TOPIC))).isNotNull();

    if (closes) {
      hangUp();
      Thread.sleep(100);
      settle();
      assertThat(realm.get(() -> realm.topic(TOPIC))).isNotNull();
    } else {
      client.receive(MetadataResponseData.class);
      assertThat(deletionError()).isEqualTo(Errors.NONE);
    }
  }

  @Test
  void aChangeThatLayThroughAStallIsRefusedAndItsRepeatIsMade() throws Exception {
    realm.runWhileClientLoopsStall(
        () -> {
          try {
            client.send(DELETION, 5);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
          outlastAStall();
        });

    assertThat(deletionError()).isEqualTo(Errors.NOT_CONTROLLER);
    assertThat(realm.get(() -> realm.topic(TOPIC))).isNotNull();
    assertThat(deleteOnceHeeded(client, TOPIC)).isEqualTo(Errors.NONE);
  }

  /** A frozen machine takes no packets, and their sender's kernel repeats them after a while. */
  @Test
  void soIsOneThatFollowsAStallOnAnOlderConnection() throws Exception {
    client.call(Samples.metadata(), 12, MetadataResponseData.class);
    realm.runWhileClientLoopsStall(LateChangesTest::outlastAStall);
    try (var newcomer = new RawClient(realm.old)) {
      deleteOnceHeeded(newcomer, "other");
    }

    client.send(DELETION, 5);

    assertThat(deletionError()).isEqualTo(Errors.NOT_CONTROLLER);
    assertThat(realm.get(() -> realm.topic(TOPIC))).isNotNull();
    assertThat(deleteOnceHeeded(client, TOPIC)).isEqualTo(Errors.NONE);
  }

  @Test
  void soIsOneThatFollowsAStallWhichOnlyPeersClocksHaveShown() throws Exception {
    client.call(Samples.metadata(), 12, MetadataResponseData.class);
    realm.addLostTime(15_000);

    client.send(DELETION, 5);

    assertThat(deletionError()).isEqualTo(Errors.NOT_CONTROLLER);
    assertThat(deleteOnceHeeded(client, TOPIC)).isEqualTo(Errors.NONE);
  }

  @Test
  void recordsAreNotDeletedUpToAnEndThatWasReadAfterTheClientHungUp() throws Exception {
    realm.run(() -> realm.old.heldReplies = new ArrayList<>());
    client.send(deleteRecords(), 2);
    realm.await(() -> !realm.old.heldReplies.isEmpty());
    hangUp();

    realm.run(() -> realm.old.heldReplies.getFirst().run());

    settle();
    assertThat(realm.get(() -> realm.old.lastRequest.getWrite().hasTrim())).isFalse();
  }

  @Test
  void norIfItHangsUpWhileThePartitionHasNoLeader() throws Exception {
    List<Runnable> held = new ArrayList<>();
    realm.run(() -> realm.old.changeTurn = held::add);
    client.send(deleteRecords(), 2);
    realm.await(() -> !held.isEmpty());
    hangUp();

    realm.run(held.getFirst());

    assertThat(realm.get(() -> realm.old.lastRequest.getWrite().hasTrim())).isFalse();
  }

  @Test
  void aWaitingClientDeletesRecordsThroughAnyNode() throws IOException {
    realm.move(TOPIC, 0);

    var response = client.call(deleteRecords(), 2, DeleteRecordsResponseData.class);

    assertThat(response.topics().find(TOPIC).partitions().find(0).errorCode()).isZero();
  }

  @Test
  void aJavaClientThatRemembersLeadersIsSentToTheNewOne() throws Exception {
    var hello = Samples.hello("apache-kafka-java").setClientSoftwareVersion("4.1.1");
    client.call(hello, 3, ApiVersionsResponseData.class);
    realm.move(TOPIC, 0);

    short code = 0;
    for (int tries = 0; tries < 100 && code == 0; tries++) {
      realm.skipMs(100);
      var response = client.call(deleteRecords(), 2, DeleteRecordsResponseData.class);
      code = response.topics().find(TOPIC).partitions().find(0).errorCode();
    }

    assertThat(code).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
  }

  @Test
  void aCatalogThatCannotBeConfirmedGivesNoFinalAnswer() throws IOException {
    realm.run(() -> realm.old.confirmation = done -> done.accept(Replies.of(Status.NO_LEADER)));
    var creation = new CreateTopicsRequestData();
    creation.topics().add(new CreatableTopic().setName(TOPIC));
    var topic =
        new DescribeConfigsResource()
            .setResourceType(ConfigResource.Type.TOPIC.id())
            .setResourceName(TOPIC);

    var created = client.call(creation, 7, CreateTopicsResponseData.class);
    var described =
        client.call(
            new DescribeConfigsRequestData().setResources(List.of(topic)),
            4,
            DescribeConfigsResponseData.class);

    assertThat(created.topics().find(TOPIC).errorCode()).isEqualTo(Errors.NOT_CONTROLLER.code());
    assertThat(described.results().getFirst().errorCode())
        .isEqualTo(Errors.REQUEST_TIMED_OUT.code());
    assertThat(described.results().getFirst().configs()).isEmpty();
  }

  private static void outlastAStall() {
    new CompletableFuture<Void>()
        .completeOnTimeout(null, Stalls.STALL_MS + 100, MILLISECONDS)
        .join();
  }

  private static Errors deleteOnceHeeded(RawClient by, String topic) throws IOException {
    var request = new DeleteTopicsRequestData().setTopicNames(List.of(topic));
    Errors error;
    do {
      var response = by.call(request, 5, DeleteTopicsResponseData.class);
      error = Errors.forCode(response.responses().find(topic).errorCode());
    } while (error == Errors.NOT_CONTROLLER);
    return error;
  }

  private void hangUp() throws Exception {
    client.close();
    realm.awaitConnections(realm.old, 0);
  }

  /** A request crosses between the loops a few times before it takes effect. */
  private void settle() {
    for (int trip = 0; trip < 10; trip++) {
      realm.run(() -> {});
    }
  }

  private Errors deletionError() throws IOException {
    return Errors.forCode(
        client.receive(DeleteTopicsResponseData.class).responses().find(TOPIC).errorCode());
  }

  private static DeleteRecordsRequestData deleteRecords() {
    var all = new DeleteRecordsPartition().setOffset(DeleteRecordsRequest.HIGH_WATERMARK);
    var topic = new DeleteRecordsTopic().setName(TOPIC).setPartitions(List.of(all));
    return new DeleteRecordsRequestData().setTopics(List.of(topic));
  }
}
