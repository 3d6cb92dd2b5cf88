package dev.baton.kafka;

import static dev.baton.kafka.Samples.BY_NAME;
import static dev.baton.kafka.Samples.TOPIC;
import static dev.baton.kafka.Samples.batch;
import static dev.baton.kafka.Samples.fetch;
import static dev.baton.kafka.Samples.idempotentBatch;
import static dev.baton.kafka.Samples.metadata;
import static dev.baton.kafka.Samples.only;
import static dev.baton.kafka.Samples.partitions;
import static dev.baton.kafka.Samples.produce;
import static dev.baton.kafka.Samples.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import dev.baton.groups.request.TopicIds;
import java.io.EOFException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.message.SaslHandshakeResponseData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SheddingTest extends OnFakeRealm {
  private static final ApiVersionsRequestData HELLO = Samples.hello("librdkafka");

  private FetchRequestData fetchById(long... offsets) {
    FetchRequestData request = fetch(offsets);
    request.topics().getFirst().setTopicId(realm.get(() -> TopicIds.of(realm, realm.topic(TOPIC))));
    return request;
  }

  @Test
  void refusesNoBatchBehindAForwardedOneUntilItsProducerIsOverdue() throws Exception {
    realm.stopClock();
    realm.move(TOPIC, 0);
    var replies = new ArrayList<Runnable>();
    realm.run(() -> realm.old.heldReplies = replies);
    client.send(produce(0, idempotentBatch(0)), 10);
    realm.await(() -> replies.size() == 1);

    // The one instant at which it is due and not yet overdue, whatever its random turn.
    realm.skipMs(2_099);
    client.send(produce(0, idempotentBatch(1)), 10);
    realm.await(() -> replies.size() == 2);
    realm.skipMs(2_001);
    int calls = realm.get(() -> realm.old.calls);
    client.send(produce(0, idempotentBatch(2)), 10);
    realm.run(() -> replies.forEach(Runnable::run));

    assertThat(only(client.receive(ProduceResponseData.class)).errorCode()).isZero();
    assertThat(only(client.receive(ProduceResponseData.class)).errorCode()).isZero();
    assertThat(only(client.receive(ProduceResponseData.class)).errorCode())
        .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
    assertThat(realm.get(() -> realm.old.calls)).isEqualTo(calls);
  }

  @Test
  void forwardsAnIdempotentProducerAndThenPointsItToTheLeader() throws Exception {
    realm.stopClock();
    realm.move(TOPIC, 0);
    var forwarded = client.call(produce(0, idempotentBatch(0)), 10, ProduceResponseData.class);
    assertThat(only(forwarded).errorCode()).isZero();
    assertThat(only(forwarded).currentLeader().leaderId()).isEqualTo(-1);

    realm.skipMs(2_100);
    var response = client.call(produce(0, idempotentBatch(1)), 10, ProduceResponseData.class);

    assertThat(only(response).errorCode()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
    assertThat(only(response).currentLeader().leaderEpoch()).isEqualTo(5);
    assertThat(response.nodeEndpoints().find(2).port()).isEqualTo(realm.fresh.address.getPort());
    assertThat(endOffset(0)).isOne();
  }

  @Test
  void closesABusyProducerThatTakesNoHintHavingAnsweredAllThatItStored() throws IOException {
    client.call(HELLO, 3, ApiVersionsResponseData.class);
    realm.move(TOPIC, 0);
    List<Short> codes = new ArrayList<>();
    for (int i = 0; i < 4; i++) {
      client.send(produce(0, batch(1)), BY_NAME);
    }

    assertThatThrownBy(
            () -> {
              while (true) {
                codes.add(write(client, 0, batch(1)).errorCode());
              }
            })
        .isInstanceOf(EOFException.class);

    assertThat(Set.copyOf(codes)).containsExactly((short) 0);
    assertThat(endOffset(0)).isEqualTo(codes.size());
  }

  @Test
  void holdsANewcomersPlainBatchUntilTheOldLeaderHasConfirmed() throws Exception {
    realm.stopClock();
    try (var newcomer = new RawClient(realm.fresh)) {
      newcomer.call(metadata(TOPIC), 13, MetadataResponseData.class);
      realm.move(TOPIC, 0);
      var replies = new ArrayList<Runnable>();
      realm.run(() -> realm.fresh.heldReplies = replies);
      newcomer.send(produce(0, batch(1)), BY_NAME);
      realm.await(() -> replies.size() == 1);

      assertThat(realm.get(() -> realm.fresh.lastRequest).getBarrier().getBehindWritesAt()).isOne();
      assertThat(endOffset(0)).isZero();
      realm.run(() -> realm.fresh.heldReplies = null);
      realm.run(() -> replies.forEach(Runnable::run));
      assertThat(only(newcomer.receive(ProduceResponseData.class)).errorCode()).isZero();
    }
  }

  @Test
  void goesOnForwardingAProducerThatMayBeKafkajs() throws Exception {
    realm.move(TOPIC, 0);
    for (int sequence = 0; sequence < 80; sequence++) {
      var response =
          client.call(produce(0, idempotentBatch(sequence)), 7, ProduceResponseData.class);
      assertThat(only(response).baseOffset()).isEqualTo(sequence);
      assertThat(response.throttleTimeMs()).isZero();
      Thread.sleep(sequence == 78 ? 1_500 : 30);
    }
  }

  @Test
  void promptsKafkaPythonIfItComesBackInItsPauseAndSaysNothing() throws Exception {
    realm.move(TOPIC, 0);
    while (client.call(produce(0, batch(1)), 8, ProduceResponseData.class).throttleTimeMs() == 0) {
      Thread.sleep(20);
    }
    assertThat(client.isPrompted()).isTrue();
    client.close();

    try (var again = new RawClient(realm.old)) {
      assertThat(again.isPrompted()).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void givesFranzGoEveryNodesAddressWithAHint(boolean isItsFirstConnection) throws Exception {
    if (isItsFirstConnection) {
      client.call(Samples.hello("kgo"), 3, ApiVersionsResponseData.class);
    }
    realm.stopClock();
    realm.move(TOPIC, 0);
    realm.skipMs(2_100);

    var written = client.call(produce(0, idempotentBatch(0)), 10, ProduceResponseData.class);
    var read = client.call(fetchById(0, 0), 16, FetchResponseData.class);

    assertThat(written.nodeEndpoints().valuesList())
        .extracting(it -> it.nodeId())
        .containsExactlyInAnyOrder(1, 2);
    assertThat(read.nodeEndpoints().valuesList())
        .extracting(it -> it.nodeId())
        .containsExactlyInAnyOrder(1, 2);
  }

  @ParameterizedTest
  @CsvSource({"kgo, SEQUENCE_GAP, 1", "kgo, NOT_YET, -1", "librdkafka, SEQUENCE_GAP, -1"})
  void pointsFranzGoBackHereWithABatchThatIsOutOfTurn(String library, Status status, int hinted)
      throws IOException {
    client.call(Samples.hello(library), 3, ApiVersionsResponseData.class);
    realm.run(() -> realm.old.callStatus = status);

    var refused = only(client.call(produce(0, idempotentBatch(1)), 10, ProduceResponseData.class));

    assertThat(refused.errorCode()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
    assertThat(refused.currentLeader().leaderId()).isEqualTo(hinted);
  }

  @Test
  void pointsAWaitingConsumerToTheLeader() throws IOException {
    client.send(fetchById(0, 0), 16);
    realm.move(TOPIC, 1);

    var response = client.receive(FetchResponseData.class);

    assertThat(partitions(response)).extracting(p -> (int) p.errorCode()).containsExactly(0, 6);
    assertThat(partitions(response).get(1).currentLeader().leaderId()).isEqualTo(2);
    assertThat(response.nodeEndpoints().find(2).port()).isEqualTo(realm.fresh.address.getPort());
  }

  @Test
  void answersOffsetLookupsItselfIfARefusalWouldFailTheCall() throws Exception {
    client.call(
        HELLO.duplicate().setClientSoftwareName("librdkafka"), 3, ApiVersionsResponseData.class);
    realm.move(TOPIC, 0);
    realm.skipMs(1_000);

    var response = client.call(Samples.listOffsets(0, -1), 7, ListOffsetsResponseData.class);

    assertThat(response.topics().getFirst().partitions().getFirst().errorCode()).isZero();
  }

  @Test
  void sendsJavasOffsetLookupsToTheLeader() throws Exception {
    client.call(
        HELLO.duplicate().setClientSoftwareName("apache-kafka-java"),
        3,
        ApiVersionsResponseData.class);
    var latest = new ListOffsetsRequestData.ListOffsetsPartition().setTimestamp(-1);
    var topic =
        new ListOffsetsRequestData.ListOffsetsTopic().setName(TOPIC).setPartitions(List.of(latest));
    var request = new ListOffsetsRequestData().setTopics(List.of(topic));
    realm.move(TOPIC, 0);

    short code = 0;
    while (code == 0) {
      var response = client.call(request, 7, ListOffsetsResponseData.class);
      code = response.topics().getFirst().partitions().getFirst().errorCode();
      Thread.sleep(20);
    }

    assertThat(code).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
  }

  @ParameterizedTest
  @ValueSource(strings = {"not open", "not serving", "older than the consumer's"})
  void servesFromItsShadowForAMomentWhileTheLeaderIs(String state) throws IOException {
    realm.stopClock();
    realm.run(() -> realm.fresh.serving = !state.equals("not serving"));
    realm.reroute(TOPIC, 0, route -> route.setLeader(2).setOpen(!state.equals("not open")));
    FetchRequestData request = fetch(0).setMaxWaitMs(700);
    request
        .topics()
        .getFirst()
        .partitions()
        .getFirst()
        .setCurrentLeaderEpoch(state.startsWith("older") ? 9 : 0);

    var response = client.call(request, BY_NAME, FetchResponseData.class);
    realm.skipMs(2_000);
    var later = client.call(request, BY_NAME, FetchResponseData.class);

    assertThat(partitions(response).getFirst().errorCode()).isZero();
    assertThat(partitions(later).getFirst().errorCode())
        .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
  }

  @Test
  void refusesAConsumerThatKnowsNoFollowersFromTheSealOn() throws IOException {
    client.send(fetch(0), 10);
    realm.reroute(TOPIC, 0, route -> route.setLeader(2).setOpen(false));

    assertThat(partitions(client.receive(FetchResponseData.class)).getFirst().errorCode())
        .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
  }

  @Test
  void endsWaitingFetchesOnTheNodeThatGainsAPartition() throws Exception {
    realm.move(TOPIC, 0);
    try (var consumer = new RawClient(realm.fresh)) {
      consumer.send(fetch(0), BY_NAME);
      realm.await(() -> realm.fresh.endOffsetLookups > 0);

      realm.move(TOPIC, 1);

      assertThat(partitions(consumer.receive(FetchResponseData.class)).getFirst().errorCode())
          .isZero();
    }
  }

  @Test
  void countsUntoldClientsAndDismissesThemOnceItLeadsNothing() throws Exception {
    client.call(metadata(TOPIC), 13, MetadataResponseData.class);
    realm.run(() -> realm.old.vacating = true);
    try (var told = new RawClient(realm.old)) {
      told.call(metadata(TOPIC), 13, MetadataResponseData.class);
      realm.await(() -> realm.old.dependentClients == 1);

      realm.move(TOPIC, 0);
      realm.move(TOPIC, 1);

      assertThat(client.isClosedByBroker()).isTrue();
      client.close();
      realm.await(() -> realm.old.dependentClients == 0);
      assertThat(told.call(metadata(), 13, MetadataResponseData.class).brokers()).hasSize(2);
    }
  }

  @Test
  void dismissesAnUntoldClientThatNeverFallsIdle() throws IOException {
    client.call(HELLO, 3, ApiVersionsResponseData.class);
    realm.run(() -> realm.old.vacating = true);
    realm.move(TOPIC, 0);
    realm.move(TOPIC, 1);

    assertThatThrownBy(
            () -> {
              while (true) {
                client.call(new ListOffsetsRequestData(), 1, ListOffsetsResponseData.class);
                Thread.sleep(20);
              }
            })
        .isInstanceOf(EOFException.class);
  }

  /** The fake coordinator is overloaded, which is beside the point: the commits are answered. */
  @Test
  void closesAClassicJavaMemberJustAfterACommitInsteadOfRefusingItsHeartbeat() throws Exception {
    realm.run(() -> realm.old.callStatus = Status.OVERLOADED);
    var java = HELLO.duplicate().setClientSoftwareName("apache-kafka-java");
    client.call(java, 3, ApiVersionsResponseData.class);
    realm.moveGroups();
    try (var other = new RawClient(realm.old)) {
      other.call(HELLO, 3, ApiVersionsResponseData.class);
      other.call(new HeartbeatRequestData(), 4, HeartbeatResponseData.class);
      assertThat(realm.get(() -> realm.old.calls)).as("refused on the spot").isZero();
    }

    client.call(new HeartbeatRequestData(), 4, HeartbeatResponseData.class);
    assertThat(realm.get(() -> realm.old.calls)).as("forwarded").isOne();
    Thread.sleep(2_000);
    long committedAtMs = realm.nowMs();
    client.call(new OffsetCommitRequestData(), 8, OffsetCommitResponseData.class);

    assertThat(client.isClosedByBroker()).isTrue();
    assertThat(realm.nowMs() - committedAtMs).as("time to leave").isGreaterThanOrEqualTo(50);
  }

  @Test
  void closesTheConnectionThatKafkaPythonKeepsToAFormerCoordinator() throws Exception {
    realm.moveGroups();
    try (var python = new RawClient(realm.old, "kafka-python-2.3.0")) {
      var beat = python.call(new HeartbeatRequestData(), 4, HeartbeatResponseData.class);

      assertThat(beat.errorCode()).isEqualTo(Errors.NOT_COORDINATOR.code());
      assertThat(python.isClosedByBroker()).isTrue();
    }
  }

  @Test
  void closesTheOneThatJavaKeepsUnderKip848() throws Exception {
    var java = HELLO.duplicate().setClientSoftwareName("apache-kafka-java");
    client.call(java, 3, ApiVersionsResponseData.class);
    realm.moveGroups();

    var beat =
        client.call(
            new ConsumerGroupHeartbeatRequestData().setMemberEpoch(1),
            1,
            ConsumerGroupHeartbeatResponseData.class);

    assertThat(beat.errorCode()).isEqualTo(Errors.NOT_COORDINATOR.code());
    assertThat(client.isClosedByBroker()).isTrue();
  }

  @Test
  void closesAPipeliningClientBehindACommitThatWasRefusedAsLate() throws Exception {
    client.call(HELLO, 3, ApiVersionsResponseData.class);
    var answer = MessageUtil.toByteBufferAccessor(new OffsetCommitResponseData(), (short) 8);
    var refusal = Reply.newBuilder().setGroup(ByteString.copyFrom(answer.buffer()));
    realm.run(() -> realm.old.groupReply = refusal.setRefusedAsLate(true).build());

    client.call(new OffsetCommitRequestData(), 8, OffsetCommitResponseData.class);

    assertThat(client.isClosedByBroker()).isTrue();
  }

  @Test
  void passesOnALeaveThatCrossesTheCloseButNoCommit() throws Exception {
    realm.run(() -> realm.old.callStatus = Status.REFUSED);
    client.call(new SaslHandshakeRequestData(), 1, SaslHandshakeResponseData.class);
    assertThat(client.isClosedByBroker()).isTrue();

    client.send(new OffsetCommitRequestData(), 8);
    client.send(new LeaveGroupRequestData(), 1);
    client.send(new ConsumerGroupHeartbeatRequestData().setMemberEpoch(-1), 1);
    client.close();

    realm.await(() -> realm.old.calls >= 2);
    realm.awaitConnections(realm.old, 0);
    assertThat(realm.get(() -> realm.old.calls)).isEqualTo(2);
  }

  @Test
  void aClientThatIsSentToANewCoordinatorNoLongerCounts() throws Exception {
    realm.run(() -> realm.old.vacating = true);
    client.call(new FindCoordinatorRequestData(), 3, FindCoordinatorResponseData.class);
    realm.await(() -> realm.old.dependentClients == 1);

    realm.moveGroups();
    var found = client.call(new FindCoordinatorRequestData(), 3, FindCoordinatorResponseData.class);

    assertThat(found.nodeId()).isEqualTo(2);
    realm.await(() -> realm.old.dependentClients == 0);
  }

  @Test
  void listsADrainedNodeUntilItHasShedItsClients() throws IOException {
    client.call(HELLO, 3, ApiVersionsResponseData.class);
    realm.move(TOPIC, 0);
    realm.move(TOPIC, 1);
    realm.run(
        () -> {
          realm.old.serving = false;
          realm.old.shedding = true;
        });
    assertThat(listedBrokers()).containsExactlyInAnyOrder(1, 2);

    realm.run(() -> realm.old.shedding = false);
    assertThat(listedBrokers()).containsExactly(2);
  }

  /** Unlisting it would make them send again what that node is about to store. */
  @ParameterizedTest
  @CsvSource({
    "librdkafka, false, 2",
    "librdkafka, true, 2",
    "sarama, false, 2",
    "kgo, false, 2",
    "kgo, true, 1",
    "apache-kafka-java, false, 1"
  })
  void listsAStalledNodeToProducersThatItsLossWouldHarm(
      String library, boolean idempotent, int listed) throws IOException {
    client.call(Samples.hello(library), 3, ApiVersionsResponseData.class);
    var record = new SimpleRecord(new byte[1]);
    MemoryRecords batch =
        idempotent
            ? MemoryRecords.withIdempotentRecords(Compression.NONE, 7, (short) 0, 0, record)
            : MemoryRecords.withRecords(Compression.NONE, record);
    client.call(Samples.produce(0, batch), 8, ProduceResponseData.class);
    realm.run(
        () -> {
          realm.fresh.serving = false;
          realm.fresh.stalled = true;
        });

    assertThat(listedBrokers()).hasSize(listed);
  }

  @Test
  void alsoOnAConnectionOnWhichItHasOnlyListedOffsets() throws IOException {
    client.call(Samples.hello("librdkafka"), 3, ApiVersionsResponseData.class);
    client.call(Samples.listOffsets(0, -1), 7, ListOffsetsResponseData.class);
    realm.run(
        () -> {
          realm.fresh.serving = false;
          realm.fresh.stalled = true;
        });
    assertThat(listedBrokers()).hasSize(2);

    client.call(Samples.fetch(0).setMaxWaitMs(0), 12, FetchResponseData.class);

    assertThat(listedBrokers()).as("to a consumer").hasSize(1);
  }

  @Test
  void andOnOneThatHasOnlyCarriedATransactionsOffsets() throws IOException {
    client.call(Samples.hello("librdkafka"), 3, ApiVersionsResponseData.class);
    realm.answerGroupsWith(new TxnOffsetCommitResponseData(), 3);
    var offsets = new TxnOffsetCommitRequestData().setTransactionalId("t").setGroupId("g");
    client.call(offsets, 3, TxnOffsetCommitResponseData.class);
    realm.run(
        () -> {
          realm.fresh.serving = false;
          realm.fresh.stalled = true;
        });
    realm.skipMs(2);

    assertThat(listedBrokers()).hasSize(2);
  }

  private List<Integer> listedBrokers() throws IOException {
    var response = client.call(metadata(TOPIC), 13, MetadataResponseData.class);
    return response.brokers().stream().map(MetadataResponseBroker::nodeId).toList();
  }

  @Test
  void turnsAwayADismissedWatcherOfGroupsForAWhileAndNobodyElse() throws Exception {
    client.call(HELLO, 3, ApiVersionsResponseData.class);
    realm.run(() -> realm.old.callStatus = Status.OVERLOADED);
    realm.run(() -> realm.old.vacating = true);
    realm.move(TOPIC, 0);
    realm.move(TOPIC, 1);
    realm.moveGroups();
    client.call(metadata(TOPIC), 13, MetadataResponseData.class);
    client.call(new OffsetFetchRequestData(), 7, OffsetFetchResponseData.class);
    client.call(new OffsetFetchRequestData(), 7, OffsetFetchResponseData.class);
    assertThat(client.isClosedByBroker()).isTrue();
    client.close();

    try (var again = new RawClient(realm.old);
        var other = new RawClient(realm.old)) {
      again.send(HELLO, 3);
      assertThat(again.isClosedByBroker()).isTrue();
      other.call(
          HELLO.duplicate().setClientSoftwareName("other"), 3, ApiVersionsResponseData.class);
    }

    realm.await(() -> realm.old.dependentClients == 0);
    try (var later = new RawClient(realm.old)) {
      assertThat(later.call(HELLO, 3, ApiVersionsResponseData.class).apiKeys()).isNotEmpty();
    }
  }

  @Test
  void dismissesAnUntoldClientThatAlwaysHasARequestInFlight() throws IOException {
    client.call(HELLO, 3, ApiVersionsResponseData.class);
    realm.run(() -> realm.old.vacating = true);
    realm.move(TOPIC, 0);
    realm.move(TOPIC, 1);
    FetchRequestData poll = fetch(0).setMaxWaitMs(200);
    poll.topics().getFirst().partitions().getFirst().setCurrentLeaderEpoch(9);
    client.send(poll, BY_NAME);

    assertThatThrownBy(
            () -> {
              while (true) {
                client.call(poll, BY_NAME, FetchResponseData.class);
              }
            })
        .isInstanceOf(EOFException.class);
  }
}
