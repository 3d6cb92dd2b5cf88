package dev.baton.kafka;

import static dev.baton.kafka.Samples.TOPIC;
import static dev.baton.kafka.Samples.batch;
import static dev.baton.kafka.Samples.fetch;
import static dev.baton.kafka.Samples.hello;
import static dev.baton.kafka.Samples.listOffsets;
import static dev.baton.kafka.Samples.write;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.BarrierRequest;
import dev.baton.core.model.ConsumerStarts;
import dev.baton.core.model.Replies;
import dev.baton.core.model.StaleReads;
import dev.baton.core.proto.ConsumerStart.Step;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import dev.baton.groups.proto.GroupCall;
import dev.baton.groups.proto.StartAtEnd;
import dev.baton.kafka.rejoin.FetchPauses;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartition;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopic;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.OffsetCommitRequest;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A partition has one record, and its consumer is of a library that follows by rejoining. */
class RejoinTest extends OnFakeRealm {
  private RawClient consumer;

  @BeforeEach
  void writeOne() throws IOException {
    realm.leadGroupsAt(1);
    write(client, 0, batch(1));
    consumer = new RawClient(realm.old, "app");
  }

  @AfterEach
  void hangUp() throws IOException {
    consumer.close();
  }

  @ParameterizedTest
  @CsvSource({"kafkajs,11,3,1", "kafka-go,10,1,0", "sarama,11,4,0"})
  void aMemberThatHasRejoinedWithNoCommitIsToldTheTrueEnd(
      String library, int fetchVersion, int version, byte level) throws IOException {
    greetAs(library);
    var fetch = fetch(1).setMaxWaitMs(100).setIsolationLevel(level);
    consumer.call(fetch, fetchVersion, FetchResponseData.class);
    write(client, 0, batch(1));
    realm.moveGroups();
    joinAndBeTold(-1);

    var request = listOffsets(0, ListOffsetsRequest.LATEST_TIMESTAMP).setIsolationLevel(level);
    var response = consumer.call(request, version, ListOffsetsResponseData.class);

    assertThat(response.topics().getFirst().partitions().getFirst().offset()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"kafkajs", "kafka-go", "sarama"})
  void aMemberWithNoCommitIsForwardedAndAwaitedUntilRetire(String library) throws IOException {
    greetAs(library);
    joinAndBeTold(-1);
    vacate();
    for (int minute = 0; minute < 5; minute++) {
      realm.skipMs(60_000);
      assertThat(heartbeat()).isEqualTo(Errors.NONE);
    }
    assertThat(realm.stats(realm.old).getDependentExamplesList())
        .anyMatch(it -> it.contains("partitions with no commit"));

    realm.run(() -> realm.old.aboutToStop = true);

    assertThat(heartbeat()).isEqualTo(Errors.NOT_COORDINATOR);
  }

  @Test
  void itIsSentOnOnceItHasCommitted() throws IOException {
    joinAndBeTold(-1);
    vacate();
    commit(1, Errors.COORDINATOR_LOAD_IN_PROGRESS);
    assertThat(heartbeat()).isEqualTo(Errors.NONE);

    commit(1, Errors.NONE);

    assertThat(heartbeat()).isEqualTo(Errors.NOT_COORDINATOR);
  }

  @Test
  void oneWithCommitsIsSentOnUnlessItHasSinceSoughtToTheEnd() throws IOException {
    joinAndBeTold(1);
    vacate();
    assertThat(heartbeat()).isEqualTo(Errors.NOT_COORDINATOR);

    commit(-1, Errors.NONE);

    assertThat(heartbeat()).isEqualTo(Errors.NONE);
  }

  @Test
  void oneThatHasReconnectedMayHaveNone() throws IOException {
    vacate();

    assertThat(heartbeat()).isEqualTo(Errors.NONE);
  }

  @Test
  void saramaIsNotMadeToRejoinJustAsItsLeadersChange() throws IOException {
    greetAs("sarama");
    joinAndBeTold(1);
    realm.moveGroups();
    assertThat(heartbeat()).isEqualTo(Errors.NONE);
    realm.skipMs(100_000);

    realm.run(() -> realm.old.vacating = true);

    assertThat(heartbeat()).isEqualTo(Errors.NONE);
    realm.skipMs(61_000);
    assertThat(heartbeat()).isEqualTo(Errors.NOT_COORDINATOR);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void kafkajsFetchesThroughItsOldLeaderUntilRetire(boolean hasReplica) throws IOException {
    realm.move(TOPIC, 0);
    realm.run(() -> realm.old.hasReplicas = hasReplica);
    realm.skipMs(60_000);

    assertThat(bytesIn(consumer.call(fetch(0), 11, FetchResponseData.class))).isPositive();
    assertThat(errorIn(consumer.call(fetch(1).setMaxWaitMs(100), 11, FetchResponseData.class)))
        .isEqualTo(Errors.NONE);
    realm.run(() -> realm.old.aboutToStop = true);
    assertThat(errorIn(consumer.call(fetch(1), 11, FetchResponseData.class)))
        .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
  }

  /** A slow handler leaves such gaps between fetches that the node must ask for the end anew. */
  @Test
  void kafkajsIsNotRefusedWhileItsLeaderHasYetToGiveTheEnd() throws IOException {
    realm.move(TOPIC, 0);
    realm.run(
        () -> {
          realm.old.hasReplicas = false;
          realm.old.heldReplies = new ArrayList<>();
        });

    var response = consumer.call(fetch(1).setMaxWaitMs(50), 11, FetchResponseData.class);

    assertThat(Samples.partitions(response)).isEmpty();
  }

  /** It may have turned to the leader meanwhile, which would send the record too. */
  @Test
  void aRecordOnlyEndsAForwardedPollThatHasWaited() throws Exception {
    realm.move(TOPIC, 0);
    realm.run(() -> realm.old.hasReplicas = false);
    int calls = realm.get(() -> realm.old.calls);
    consumer.send(fetch(1).setMaxWaitMs(20_000), 11);
    realm.await(() -> realm.old.calls >= calls + 2);

    write(client, 0, batch(1));

    var ended = consumer.receive(FetchResponseData.class);
    assertThat(bytesIn(ended)).isZero();
    assertThat(Samples.partitions(ended).getFirst().highWatermark()).isEqualTo(2);
    assertThat(bytesIn(consumer.call(fetch(1), 11, FetchResponseData.class))).isPositive();
  }

  @Test
  void aNodeThatCannotReachTheLeaderSendsItOn() throws IOException {
    realm.move(TOPIC, 0);
    realm.skipMs(60_000);
    realm.run(() -> realm.old.callStatus = Status.NO_LEADER);

    assertThat(errorIn(consumer.call(fetch(1).setMaxWaitMs(20_000), 11, FetchResponseData.class)))
        .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMemberThatIsBeingSentAwayIsHandedNoRecords(boolean byAFetch) throws IOException {
    consumer.send(fetch(1), 11);
    realm.run(() -> realm.old.aboutToStop = true);
    realm.stopClock();
    try (var member = new RawClient(realm.old, "app")) {
      if (byAFetch) {
        realm.move(TOPIC, 1);
        realm.skipMs(1_000);
        var other = fetch(0, 0);
        other.topics().getFirst().partitions().removeFirst();
        member.call(other, 11, FetchResponseData.class);
      } else {
        realm.moveGroups();
        member.call(new HeartbeatRequestData(), 3, HeartbeatResponseData.class);
      }
    }
    write(client, 0, batch(1));

    assertThat(bytesIn(consumer.receive(FetchResponseData.class))).isZero();
    assertThat(bytesIn(consumer.call(fetch(1), 11, FetchResponseData.class))).isZero();
    realm.skipMs(FetchPauses.PAUSE_MS);
    assertThat(bytesIn(consumer.call(fetch(1), 11, FetchResponseData.class))).isPositive();
  }

  /** It would not rejoin until then, and would skip what came meanwhile. */
  @Test
  void itsWaitingFetchEndsThoughNoRecordHasCome() throws IOException {
    consumer.send(fetch(1).setMaxWaitMs(Integer.MAX_VALUE), 11);
    realm.run(() -> realm.old.aboutToStop = true);
    realm.moveGroups();
    try (var member = new RawClient(realm.old, "app")) {
      member.call(new HeartbeatRequestData(), 3, HeartbeatResponseData.class);
    }

    assertThat(bytesIn(consumer.receive(FetchResponseData.class))).isZero();
  }

  /** kafkajs sends one for each of its partitions before it rejoins. */
  @Test
  void onlyItsFirstRefusedHeartbeatWaitsForTheOtherNodes() throws IOException {
    joinAndBeTold(1);
    realm.moveGroups();
    realm.stopClock();
    assertThat(heartbeat()).isEqualTo(Errors.NOT_COORDINATOR);
    int calls = realm.get(() -> realm.old.calls);

    assertThat(heartbeat()).isEqualTo(Errors.NOT_COORDINATOR);

    assertThat(realm.get(() -> realm.old.calls)).isEqualTo(calls);
  }

  @Test
  void aForwardedFetchGetsNoRecordThatItsLeaderHasDeleted() throws IOException {
    realm.stopClock();
    // A session keeps the latest batches cached, however slow the test is.
    client.call(fetch(0).setSessionEpoch(0), 11, FetchResponseData.class);
    realm.move(TOPIC, 0);
    consumer.call(fetch(0), 11, FetchResponseData.class);
    write(client, 0, batch(1));
    realm.run(() -> {});

    // The old node's replica shows nothing of it.
    realm.get(() -> realm.log(TOPIC, 0).startOffset = 2);
    // The leader acknowledges it once the leases that it has given have run out.
    realm.skipMs(StaleReads.FOLLOWER_MS);

    assertThat(
            Samples.records(consumer.call(fetch(1).setMaxWaitMs(100), 11, FetchResponseData.class)))
        .isEmpty();
  }

  @Test
  void aForwardedFetchWhoseReadHangsIsServedByTheLeader() throws Exception {
    write(client, 1, batch(1));
    realm.run(() -> realm.old.heldReads = new ArrayList<>());
    consumer.send(fetch(1, 0), 11);
    realm.await(() -> !realm.old.heldReads.isEmpty());

    realm.move(TOPIC, 1);

    var answer = Samples.partitions(consumer.receive(FetchResponseData.class));
    assertThat(answer).allMatch(it -> it.errorCode() == Errors.NONE.code());
    assertThat(answer).anyMatch(it -> it.records().sizeInBytes() > 0);
  }

  @ParameterizedTest
  @CsvSource({"RoundRobinAssigner,-1,true", "RoundRobinAssigner,-2,false", "range,-1,false"})
  void itsCoordinatorHearsThatKafkajsStartsAtTheEnd(String assignor, long timestamp, boolean hears)
      throws Exception {
    joinWith(assignor);

    // A partition that does not exist causes no later call.
    consumer.call(
        listOffsets(99, timestamp).setIsolationLevel((byte) 1), 3, ListOffsetsResponseData.class);

    StartAtEnd told =
        GroupCall.parseFrom(realm.get(() -> realm.old.lastRequest).getGroup()).getStartAtEnd();
    var start = StartAtEnd.newBuilder().setGroup("g").setMember("m").addTopics(TOPIC).build();
    assertThat(told).isEqualTo(hears ? start : StartAtEnd.getDefaultInstance());
  }

  @ParameterizedTest
  @CsvSource({
    "kafkajs,true,false,,1",
    "kafkajs,true,true,,-1",
    "kafkajs,false,true,,-1",
    "kafkajs,false,false,,-1",
    "kafka-go,true,true,1,1",
    "kafka-go,true,true,0,-1",
    "sarama,true,true,1,1",
    "sarama,true,true,,-1",
    "sarama,true,false,,-1"
  })
  void theLeaderHearsWhereAMemberStarts(
      String library, boolean forEnd, boolean forStart, Long fetchesFrom, long startedAt)
      throws Exception {
    boolean isKafkajs = library.equals("kafkajs");
    askLeader(Step.TOLD, isKafkajs);
    greetAs(library);
    if (forStart) {
      consumer.call(
          listOffsets(0, ListOffsetsRequest.EARLIEST_TIMESTAMP), 3, ListOffsetsResponseData.class);
    }
    if (forEnd) {
      consumer.call(
          listOffsets(0, ListOffsetsRequest.LATEST_TIMESTAMP), 3, ListOffsetsResponseData.class);
    }
    if (fetchesFrom != null) {
      consumer.call(fetch(fetchesFrom).setMaxWaitMs(0), 10, FetchResponseData.class);
      consumer.call(fetch(1).setMaxWaitMs(0), 10, FetchResponseData.class);
    }
    // This is answered after the calls that the fetches have caused.
    consumer.call(
        listOffsets(1, ListOffsetsRequest.LATEST_TIMESTAMP), 3, ListOffsetsResponseData.class);

    assertThat(askLeader(Step.REVIEW, isKafkajs).getStartedAt()).isEqualTo(startedAt);
  }

  @ParameterizedTest
  @CsvSource({"true,1,true", "true,0,false", "false,1,false"})
  void itsCoordinatorHearsThatSaramasOwnConnectionBeganPastTheStart(
      boolean isMember, long offset, boolean hears) throws Exception {
    greetAs("sarama");
    if (isMember) {
      joinWith("range");
    }
    consumer.call(
        listOffsets(0, ListOffsetsRequest.LATEST_TIMESTAMP), 3, ListOffsetsResponseData.class);
    consumer.call(fetch(offset).setMaxWaitMs(0), 10, FetchResponseData.class);
    // The first is answered after the fetch's barrier, and the second after what follows from that.
    for (int n = 0; n < 2; n++) {
      consumer.call(
          listOffsets(1, ListOffsetsRequest.LATEST_TIMESTAMP), 3, ListOffsetsResponseData.class);
    }

    var members = new ArrayList<String>();
    for (var call : realm.get(() -> List.copyOf(realm.old.groupCalls))) {
      StartAtEnd start = GroupCall.parseFrom(call).getStartAtEnd();
      if (start.hasFetchedTopic()) {
        members.add(start.getMember());
      }
    }
    assertThat(members).isEqualTo(hears ? List.of("m") : List.of());
  }

  private Reply askLeader(Step step, boolean isKafkajs) {
    var barrier =
        ConsumerStarts.barrier(ConsumerStarts.step(step, "app", 7).setAsksForOneBound(isKafkajs));
    return realm.get(
        () ->
            realm
                .log(TOPIC, 0)
                .lookups
                .onAnswer(BarrierRequest.of(barrier), Replies.OK, realm.old.scheduler().nowMs()));
  }

  private void joinWith(String assignor) throws IOException {
    var join = new JoinGroupRequestData().setGroupId("g").setMemberId("m");
    join.protocols().add(new JoinGroupRequestData.JoinGroupRequestProtocol().setName(assignor));
    realm.answerGroupsWith(new JoinGroupResponseData(), 5);
    consumer.call(join, 5, JoinGroupResponseData.class);
    realm.answerGroupsWith(new SyncGroupResponseData(), 3);
    consumer.call(
        new SyncGroupRequestData().setGroupId("g").setMemberId("m"),
        3,
        SyncGroupResponseData.class);
  }

  private void vacate() {
    realm.move(TOPIC, 0);
    realm.move(TOPIC, 1);
    realm.moveGroups();
    realm.run(() -> realm.old.vacating = true);
  }

  private Errors heartbeat() throws IOException {
    realm.answerGroupsWith(new HeartbeatResponseData(), 3);
    var beat = consumer.call(new HeartbeatRequestData(), 3, HeartbeatResponseData.class);
    return Errors.forCode(beat.errorCode());
  }

  private void greetAs(String library) throws IOException {
    switch (library) {
      case "sarama" -> consumer.call(hello(library), 3, ApiVersionsResponseData.class);
      case "kafkajs" ->
          consumer.call(new ApiVersionsRequestData(), 2, ApiVersionsResponseData.class);
      default -> consumer.call(new ApiVersionsRequestData(), 0, ApiVersionsResponseData.class);
    }
  }

  private void joinAndBeTold(long commit) throws IOException {
    realm.answerGroupsWith(new JoinGroupResponseData(), 5);
    consumer.call(new JoinGroupRequestData().setMemberId("m"), 5, JoinGroupResponseData.class);
    beTold(commit);
  }

  private void beTold(long commit) throws IOException {
    var told =
        new OffsetFetchResponseTopic()
            .setName(TOPIC)
            .setPartitions(List.of(new OffsetFetchResponsePartition().setCommittedOffset(commit)));
    realm.answerGroupsWith(new OffsetFetchResponseData().setTopics(List.of(told)), 4);
    consumer.call(new OffsetFetchRequestData(), 4, OffsetFetchResponseData.class);
  }

  private void commit(long offset, Errors outcome) throws IOException {
    var topic =
        new OffsetCommitRequestTopic()
            .setName(TOPIC)
            .setPartitions(List.of(new OffsetCommitRequestPartition().setCommittedOffset(offset)));
    var commit =
        new OffsetCommitRequestData().setGenerationIdOrMemberEpoch(1).setTopics(List.of(topic));
    realm.answerGroupsWith(OffsetCommitRequest.getErrorResponse(commit, outcome), 5);
    consumer.call(commit, 5, OffsetCommitResponseData.class);
  }

  private static int bytesIn(FetchResponseData answer) {
    return Samples.partitions(answer).getFirst().records().sizeInBytes();
  }

  private static Errors errorIn(FetchResponseData answer) {
    return Errors.forCode(Samples.partitions(answer).getFirst().errorCode());
  }
}
