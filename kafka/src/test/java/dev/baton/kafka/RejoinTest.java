package dev.baton.kafka;

import static dev.baton.kafka.Samples.TOPIC;
import static dev.baton.kafka.Samples.batch;
import static dev.baton.kafka.Samples.fetch;
import static dev.baton.kafka.Samples.hello;
import static dev.baton.kafka.Samples.listOffsets;
import static dev.baton.kafka.Samples.write;
import static org.apache.kafka.common.IsolationLevel.READ_COMMITTED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.groups.proto.Standing;
import java.io.IOException;
import java.util.List;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartition;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A consumer has waited at offset 1, with no commit, and a record has come since. */
class RejoinTest extends OnFakeRealm {
  private RawClient consumer;

  /** What the coordinator adds to its answers. */
  private Standing standing = Standing.getDefaultInstance();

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
  @EnumSource(IsolationLevel.class)
  void kafkajsGoesOnFromItsPlaceWhenItsCoordinatorHasMoved(IsolationLevel level)
      throws IOException {
    waitThere(level);
    rejoin(-1);
    assertThat(end(realm.old, "app", level)).as("no move").isEqualTo(2);

    realm.moveGroups();
    rejoin(-1);

    assertThat(end(realm.old, "app", level)).isOne();
    assertThat(end(realm.old, "other", level)).isEqualTo(2);
  }

  @Test
  void itsAdminClientGetsTheTrueEnd() throws IOException {
    waitThere(READ_COMMITTED);
    realm.moveGroups();
    rejoin(-1);

    assertThat(end(realm.old, "app", IsolationLevel.READ_UNCOMMITTED)).isEqualTo(2);
  }

  @Test
  void aNewGroupOfTheSameNameGetsTheTrueEnd() throws IOException {
    waitThere(READ_COMMITTED);
    realm.moveGroups();

    join(-1, "", "given");

    assertThat(end(realm.old, "app", READ_COMMITTED)).isEqualTo(2);
  }

  @Test
  void nothingIsOwedToAMemberWithACommitOrForLong() throws IOException {
    waitThere(READ_COMMITTED);
    realm.moveGroups();

    rejoin(1);
    assertThat(end(realm.old, "app", READ_COMMITTED)).isEqualTo(2);
    rejoin(-1);
    realm.skipMs(11_000);
    assertThat(end(realm.old, "app", READ_COMMITTED)).isEqualTo(2);
  }

  @Test
  void aNamesakeThatHasReadOnDoesNotMakeItSkip() throws IOException {
    waitThere(READ_COMMITTED);
    realm.moveGroups();
    try (var namesake = new RawClient(realm.old, "app")) {
      fetchAt(namesake, 2, READ_COMMITTED);
      rejoin(-1);

      assertThat(end(realm.old, "app", READ_COMMITTED)).isOne();
    }
  }

  @Test
  void aFormerOwnersPlaceDoesNotLeadItBack() throws IOException {
    waitThere(READ_COMMITTED);
    realm.skipMs(20_000);
    var other = fetch(0, 0).setMaxWaitMs(0);
    other.topics().getFirst().partitions().removeFirst();
    consumer.call(other, 11, FetchResponseData.class);
    realm.moveGroups();
    rejoin(-1);

    assertThat(end(realm.old, "app", READ_COMMITTED)).isEqualTo(2);
  }

  @Test
  void saramaIsNotMadeToRejoinJustAsItsLeadersChange() throws IOException {
    consumer.call(hello("sarama"), 3, ApiVersionsResponseData.class);
    realm.answerGroupsWith(new HeartbeatResponseData(), 4);
    realm.moveGroups();
    assertThat(heartbeat()).isEqualTo(Errors.NONE);
    realm.skipMs(100_000);

    realm.run(() -> realm.old.vacating = true);

    assertThat(heartbeat()).isEqualTo(Errors.NONE);
    realm.skipMs(61_000);
    assertThat(heartbeat()).isEqualTo(Errors.NOT_COORDINATOR);
  }

  private Errors heartbeat() throws IOException {
    var beat = consumer.call(new HeartbeatRequestData(), 4, HeartbeatResponseData.class);
    return Errors.forCode(beat.errorCode());
  }

  @Test
  void itsPlaceFollowsItsFetches() throws IOException {
    waitThere(READ_COMMITTED);
    realm.moveGroups();

    fetchAt(consumer, 2, READ_COMMITTED);
    rejoin(-1);

    assertThat(end(realm.old, "app", READ_COMMITTED)).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({"2,11,2", "0,10,1"})
  void itsPlaceEndsWithItsConnectionUnlessItIsKafkaGo(int helloVersion, int fetchVersion, long end)
      throws Exception {
    consumer.call(new ApiVersionsRequestData(), helloVersion, ApiVersionsResponseData.class);
    consumer.call(fetch(1).setMaxWaitMs(700), fetchVersion, FetchResponseData.class);
    write(client, 0, batch(1));
    realm.moveGroups();

    consumer.close();
    realm.awaitConnections(realm.old, 1);
    rejoin(-1);

    assertThat(end(realm.old, "app", IsolationLevel.READ_UNCOMMITTED)).isEqualTo(end);
  }

  @Test
  void aiokafkaGetsTheTrueEnd() throws IOException {
    consumer.call(new ApiVersionsRequestData(), 0, ApiVersionsResponseData.class);
    waitThere(READ_COMMITTED);
    realm.moveGroups();
    rejoin(-1);

    assertThat(end(consumer, READ_COMMITTED, 3)).isEqualTo(2);
  }

  @Test
  void aNewLeaderAsksTheOldOneForItsPlace() throws IOException {
    waitThere(READ_COMMITTED);
    assertThat(end(realm.fresh, "app", READ_COMMITTED)).isEqualTo(2);
    realm.move(TOPIC, 0);
    rejoin(-1);

    assertThat(end(realm.fresh, "app", READ_COMMITTED)).isOne();
  }

  /** A namesake would drop a commit that lies past what it is told. */
  @Test
  void saramaIsGivenItsPlaceOnlyByItsOwnConnection() throws IOException {
    consumer.call(hello("sarama"), 3, ApiVersionsResponseData.class);
    waitThere(READ_COMMITTED);
    realm.moveGroups();
    rejoin(-1);

    assertThat(end(consumer, IsolationLevel.READ_UNCOMMITTED, 4)).isOne();
    try (var namesake = new RawClient(realm.old, "app")) {
      namesake.call(hello("sarama"), 3, ApiVersionsResponseData.class);
      assertThat(end(namesake, IsolationLevel.READ_UNCOMMITTED, 4)).isEqualTo(2);
    }
  }

  @Test
  void itIsToldNoEndBelowWhatAnotherMemberHasCommittedMeanwhile() throws IOException {
    consumer.call(hello("sarama"), 3, ApiVersionsResponseData.class);
    waitThere(READ_COMMITTED);
    write(client, 0, batch(1));
    realm.moveGroups();
    rejoin(-1);

    tell(consumer, 2);

    assertThat(end(consumer, IsolationLevel.READ_UNCOMMITTED, 4)).isEqualTo(2);
  }

  @Test
  void itIsToldNoEndBelowWhatItHasBeenHanded() throws IOException {
    consumer.call(hello("sarama"), 3, ApiVersionsResponseData.class);
    waitThere(READ_COMMITTED);
    fetchAt(consumer, 1, READ_COMMITTED);
    write(client, 0, batch(1));
    realm.moveGroups();
    rejoin(-1);

    assertThat(end(consumer, IsolationLevel.READ_UNCOMMITTED, 4)).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMemberThatIsBeingSentAwayIsHandedNoRecords(boolean byAFetch) throws IOException {
    consumer.send(fetch(1), 11);
    try (var member = new RawClient(realm.old, "app")) {
      if (byAFetch) {
        realm.move(TOPIC, 1);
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
    assertThat(bytesIn(consumer.call(fetch(1), 11, FetchResponseData.class))).isPositive();
  }

  @ParameterizedTest
  @CsvSource({
    "kafkajs,3,1,1",
    "kafkajs,3,0,2",
    "kafka-go,1,0,1",
    "ungreeting kafka-go,1,0,1",
    "aiokafka,3,1,2",
    "sarama,4,0,1"
  })
  void aPausedMemberIsGivenWhereItStarted(String library, int version, byte level, long end)
      throws IOException {
    write(client, 0, batch(1));
    realm.move(TOPIC, 0);
    startedAt(1, /* groupCommits= */ false);
    rejoin(-1);

    try (var paused = new RawClient(realm.fresh, "app")) {
      greetAs(library, paused);
      assertThat(end(paused, IsolationLevel.forId(level), version)).isEqualTo(end);
    }
  }

  @Test
  void itIsSoHoweverLongAfterTheMoveItResumes() throws IOException {
    write(client, 0, batch(1));
    realm.move(TOPIC, 0);
    assertThat(end(realm.fresh, "app", READ_COMMITTED)).isEqualTo(2);
    realm.skipMs(200_000);
    startedAt(1, /* groupCommits= */ false);

    fetchAt(consumer, 1, READ_COMMITTED);
    rejoin(-1);

    assertThat(end(realm.fresh, "app", READ_COMMITTED)).isOne();
  }

  /** A failure takes the places of those that were reading with it. */
  @ParameterizedTest
  @CsvSource({"1,1", "0,2"})
  void itIsSoAfterTheLastLeaderHasStoppedOnlyIfThatHandedOver(long leg, long end)
      throws IOException {
    write(client, 0, batch(1));
    assertThat(end(realm.fresh, "app", READ_COMMITTED)).isEqualTo(2);
    realm.reroute(
        TOPIC, 0, route -> route.setLeader(2).setLeg(route.getLeg().toBuilder().setNumber(leg)));
    startedAt(1, /* groupCommits= */ false);
    rejoin(-1);
    realm.run(() -> realm.old.hasStopped = true);

    assertThat(end(realm.fresh, "app", READ_COMMITTED)).isEqualTo(end);
  }

  @ParameterizedTest
  @CsvSource({"kafkajs,11,3,1,true,0", "kafkajs,11,3,1,false,1", "kafka-go,10,1,0,false,0"})
  void aPlaceCountsOnlyIfAllBeforeItMayHaveBeenHandledWithNoCommit(
      String library, int fetchVersion, int version, byte level, boolean groupCommits, long end)
      throws IOException {
    greetAs(library, consumer);
    var fetch = fetch(1).setMaxWaitMs(700).setIsolationLevel(level);
    consumer.call(fetch, fetchVersion, FetchResponseData.class);
    write(client, 0, batch(1));
    realm.moveGroups();
    startedAt(0, groupCommits);
    rejoin(-1);

    assertThat(end(consumer, IsolationLevel.forId(level), version)).isEqualTo(end);
  }

  @Test
  void noStartMakesASaramaNamesakeDropItsCommit() throws IOException {
    greetAs("sarama", consumer);
    write(client, 0, batch(1));
    realm.moveGroups();
    tell(consumer, 1);
    startedAt(0, /* groupCommits= */ true);
    rejoin(-1);

    assertThat(end(consumer, IsolationLevel.READ_UNCOMMITTED, 4)).isOne();
  }

  @Test
  void aSaramaAdminThatReadsAnotherGroupsCommitMovesNoPlace() throws IOException {
    greetAs("sarama", consumer);
    waitThere(READ_COMMITTED);
    realm.moveGroups();
    rejoin(-1);

    standing = Standing.newBuilder().setOutsider(true).build();
    try (var admin = new RawClient(realm.old, "app")) {
      greetAs("sarama", admin);
      tell(admin, 2);
    }

    assertThat(end(consumer, IsolationLevel.READ_UNCOMMITTED, 4)).isOne();
  }

  @Test
  @ExpectedToFail(
      value = "neither a fetch nor a look-up of the end names a group",
      withExceptions = AssertionError.class)
  void aPausedMemberThatNeverCommitsIsToldFromItsNamesake() throws IOException {
    waitThere(READ_COMMITTED);
    realm.moveGroups();
    startedAt(0, /* groupCommits= */ false);
    rejoin(-1);

    assertThat(end(realm.old, "app", READ_COMMITTED)).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "kafka-go fetches alike whether it has handled a record or only queued it",
      withExceptions = AssertionError.class)
  void aMemberThatNeverCommitsGetsNothingTwice() throws IOException {
    greetAs("kafka-go", consumer);
    consumer.call(fetch(1).setMaxWaitMs(700), 10, FetchResponseData.class);
    realm.moveGroups();
    startedAt(0, /* groupCommits= */ false);
    rejoin(-1);

    assertThat(end(consumer, IsolationLevel.READ_UNCOMMITTED, 1)).isOne();
  }

  @Test
  @ExpectedToFail(
      value = "one that is stuck on its first record asks alike, and needs its start",
      withExceptions = AssertionError.class)
  void aLaggingSaramaMemberIsToldNoEndBelowTheOffsetThatItKeepsElsewhere() throws IOException {
    realm.moveGroups();
    startedAt(0, /* groupCommits= */ false);
    rejoin(-1);

    try (var placeless = new RawClient(realm.old, "app")) {
      greetAs("sarama", placeless);
      assertThat(end(placeless, IsolationLevel.READ_UNCOMMITTED, 4)).isOne();
    }
  }

  private void startedAt(long offset, boolean groupCommits) {
    var start =
        Standing.Start.newBuilder()
            .setTopic(realm.topics.get(TOPIC).getNumber())
            .setOffset(offset)
            .setGroupCommits(groupCommits);
    standing = Standing.newBuilder().setRejoined(true).addStarts(start).build();
  }

  private static void greetAs(String library, RawClient by) throws IOException {
    switch (library) {
      case "sarama" -> by.call(hello(library), 3, ApiVersionsResponseData.class);
      case "ungreeting kafka-go" -> {}
      case "kafkajs" -> by.call(new ApiVersionsRequestData(), 2, ApiVersionsResponseData.class);
      default -> by.call(new ApiVersionsRequestData(), 0, ApiVersionsResponseData.class);
    }
  }

  private static int bytesIn(FetchResponseData answer) {
    return Samples.partitions(answer).getFirst().records().sizeInBytes();
  }

  private void waitThere(IsolationLevel level) throws IOException {
    fetchAt(consumer, 1, level);
    write(client, 0, batch(1));
  }

  private static void fetchAt(RawClient by, long offset, IsolationLevel level) throws IOException {
    var request = fetch(offset).setMaxWaitMs(700).setIsolationLevel(level.id());
    by.call(request, 11, FetchResponseData.class);
  }

  private void rejoin(long commit) throws IOException {
    join(commit, "member");
  }

  /** Joins with each id in turn, and is then told that commit. */
  private void join(long commit, String... memberIds) throws IOException {
    try (var member = new RawClient(realm.old, "app")) {
      realm.answerGroupsWith(new JoinGroupResponseData(), 5);
      for (String id : memberIds) {
        member.call(new JoinGroupRequestData().setMemberId(id), 5, JoinGroupResponseData.class);
      }
      tell(member, commit);
    }
  }

  private void tell(RawClient member, long commit) throws IOException {
    var told =
        new OffsetFetchResponseTopic()
            .setName(TOPIC)
            .setPartitions(List.of(new OffsetFetchResponsePartition().setCommittedOffset(commit)));
    realm.answerGroupsWith(new OffsetFetchResponseData().setTopics(List.of(told)), 4);
    realm.run(
        () ->
            realm.old.groupReply =
                realm.old.groupReply.toBuilder().setStanding(standing.toByteString()).build());
    member.call(new OffsetFetchRequestData(), 4, OffsetFetchResponseData.class);
  }

  private static long end(FakeBroker node, String clientId, IsolationLevel level)
      throws IOException {
    try (var asker = new RawClient(node, clientId)) {
      return end(asker, level, 3);
    }
  }

  private static long end(RawClient asker, IsolationLevel level, int version) throws IOException {
    var request = listOffsets(0, ListOffsetsRequest.LATEST_TIMESTAMP).setIsolationLevel(level.id());
    var response = asker.call(request, version, ListOffsetsResponseData.class);
    return response.topics().getFirst().partitions().getFirst().offset();
  }
}
