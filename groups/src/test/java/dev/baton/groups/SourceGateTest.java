package dev.baton.groups;

import static dev.baton.groups.Connection.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.core.api.GroupShard;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.GroupOrder;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import dev.baton.groups.Connection.Member;
import dev.baton.groups.adopted.SourceGate;
import dev.baton.groups.proto.SourceCall;
import dev.baton.groups.shard.ShardLog;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** The rules and crash stories of journal/fencing-a-source.md, for groups. */
final class SourceGateTest extends RealmFixture {
  /** Longer than any pass takes here. */
  private static final int STEPS_MS = 36;

  private final FakeSource kafka = new FakeSource(realm.clock);

  SourceGateTest() {
    realm.kafka.setClusterId("k").setAsClient(true);
    order(GroupOrder.Kind.ADMIT);
    List.of(realm.one, realm.two, realm.three).forEach(it -> it.sourceGroups = kafka.seenBy(it));
    shard.handOff(realm.one);
    kafka.commit(40);
  }

  @Test
  void aMemberWaitsForTheLastOnKafkaAndStartsAtItsCommit() {
    kafka.join();
    var join = sendJoin();
    realm.clock.advance(5_000);
    assertThat(join).isNotDone();
    assertThat(kafka.notes.get(realm.one)).contains(GROUP, "has members on Kafka");

    kafka.commit(50);
    kafka.leave();

    assertThat(client.await(join).errorCode()).isEqualTo(Errors.MEMBER_ID_REQUIRED.code());
    assertThat(client.committed()).isEqualTo(50);
    assertThat(kafka.join()).as("a late member gets in").isFalse();
  }

  @Test
  void aWaitingMemberIsToldToTryAgainInTime() {
    kafka.join();
    var join = sendJoin();

    realm.clock.advance(SourceGate.HOLD_MS + 1);

    assertThat(join.getNow(null).errorCode()).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS.code());
  }

  @Test
  void noCommitThatKafkaAcknowledgesIsLost() {
    var join = sendJoin();
    long acknowledged = 40;
    while (!join.isDone()) {
      acknowledged += kafka.commit(acknowledged + 1) ? 1 : 0;
      realm.clock.advance(1);
    }

    assertThat(acknowledged).isGreaterThan(40);
    assertThat(client.committed()).isEqualTo(acknowledged);
    assertThat(kafka.commit(acknowledged + 1)).isFalse();
  }

  @Test
  void aReaderGetsKafkasOffsetsAndTakesNoGroup() {
    kafka.offsets.put(1, 7L);
    assertThat(client.committed(1)).isEqualTo(7);

    kafka.commit(41);
    kafka.offsets.remove(1);

    assertThat(client.committed(0)).isEqualTo(41);
    assertThat(client.committed(1)).isEqualTo(-1);
    assertThat(kafka.isHeld()).isFalse();
  }

  @Test
  void aReaderGetsNoOldCopyWhileKafkaIsDown() {
    client.committed();
    kafka.commit(41);
    kafka.isDown = true;

    var fetch = client.sendFetch(0);
    realm.clock.advance(SourceGate.HOLD_MS + 1);

    assertThat(fetch.getNow(null).errorCode())
        .isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS.code());
  }

  @Test
  void aReaderIsServedWhileMembersWait() {
    kafka.join();
    var _ = List.of(sendJoin(), new Connection(realm.one).sendJoin(""));

    assertThat(new Connection(realm.two).committed()).isEqualTo(40);
  }

  @Test
  void aGroupThatOnlyAssignsMovesAtItsFirstCommit() {
    kafka.offsets.put(1, 7L);

    assertThat(client.commit(Member.NONE, 45)).isEqualTo(Errors.NONE);

    assertThat(kafka.commit(41)).isFalse();
    assertThat(List.of(client.committed(0), client.committed(1))).containsExactly(45L, 7L);
  }

  @Test
  void aResetIsRefusedWhileKafkaHasMembers() {
    kafka.join();

    assertThat(client.commit(Member.NONE, 3)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
    assertThat(client.deleteGroup()).isEqualTo(Errors.NON_EMPTY_GROUP);

    kafka.leave();
    realm.clock.advance(60_000);
    assertThat(kafka.isHeld()).isFalse();
    assertThat(client.committed()).isEqualTo(40);
  }

  @Test
  void noGroupIsTakenUntilItIsAdmitted() {
    order(GroupOrder.Kind.ON_KAFKA);
    var join = sendJoin();
    realm.clock.advance(2_000);
    assertThat(kafka.isHeld()).isFalse();

    order(GroupOrder.Kind.ADMIT);

    assertThat(client.await(join).errorCode()).isEqualTo(Errors.MEMBER_ID_REQUIRED.code());
  }

  @Test
  void anOffsetWaitsForItsTopicToBeCopied() {
    kafka.topic = "new";
    realm.catalogDown = true;
    assertThat(take().getReason()).contains("yet to copy");

    Connection next = new Connection(realm.one);
    var created = realm.topic("new", 1);

    assertThat(Replies.isOk(take())).isTrue();
    assertThat(
            realm.partition(new PartitionId(created.getNumber(), 0)).commits.get(GROUP).getOffset())
        .isEqualTo(40);
    assertThat(next.committed()).isEqualTo(-1);
  }

  @Test
  void aCommitComesToBatonNoHigherThanTheLogsAreTheSame() {
    realm.comparison = Reply.newBuilder().setSameTo(45).build();
    kafka.offsets.put(1, 70L);
    assertThat(client.committed()).isEqualTo(40);
    kafka.commit(50);
    assertThat(client.committed()).isEqualTo(45);

    client.join();

    assertThat(List.of(client.committed(0), client.committed(1))).containsExactly(45L, 70L);
  }

  @Test
  void aCommitGoesToKafkaNoHigherThanTheLogsAreTheSame() {
    client.commit(Member.NONE, 50);
    realm.comparison = Reply.newBuilder().setSameTo(45).build();

    handBack();

    assertThat(kafka.offsets).isEqualTo(Map.of(0, 45L));
  }

  @Test
  void aCommitGoesBackWithKafkasEpochIfThatCoversItAndAnUnchangedOneIsNotWritten() {
    Map.of(50L, 7, 49L, -1)
        .forEach(
            (copiedTo, epoch) -> {
              var story = new SourceGateTest();
              story.realm.comparison =
                  Reply.newBuilder().setKafkaEpoch(7).setOffset(copiedTo).build();
              story.kafka.offsets.put(1, 7L);
              story.client.commit(Member.NONE, 50);

              story.handBack();

              assertThat(story.kafka.epochs).isEqualTo(Map.of(0, epoch));
            });
  }

  @Test
  void aCommitAmongRecordsOfAnEarlierEpochGoesBackWithNone() {
    realm.comparison =
        Reply.newBuilder().setKafkaEpoch(7).setKafkaEpochFrom(51).setOffset(60).build();
    client.commit(Member.NONE, 50);

    handBack();

    assertThat(kafka.epochs).isEqualTo(Map.of(0, -1));
  }

  @Test
  void aGroupWaitsUntilTheLogsHaveBeenCompared() {
    realm.comparison = Replies.of(Status.NOT_YET, "unread");
    assertThat(take().getReason()).contains("unread");

    realm.comparison = Replies.OK;

    client.join();
    assertThat(client.committed()).isEqualTo(40);
  }

  @Test
  void commitsOutliveATopicThatKafkaDeletesAndCreatesAgain() {
    assertThat(client.committed()).isEqualTo(40);
    kafka.offsets.clear();
    realm.comparison = Replies.of(Status.NOT_YET, "Kafka has no such topic");
    assertThat(Replies.isOk(take())).isFalse();

    kafka.isTopicDeleted = true;
    assertThat(client.committed()).isEqualTo(40);
    kafka.commit(90);
    client.join();

    assertThat(client.committed()).isEqualTo(40);
  }

  @Test
  void aGroupStaysClosedWhileAnOffsetIsUnstored() {
    realm.partitionsFull = true;
    var join = sendJoin();
    realm.clock.advance(2_000);
    assertThat(join).isNotDone();

    realm.partitionsFull = false;

    client.await(join);
    assertThat(client.committed()).isEqualTo(40);
  }

  @Test
  void aCutGoesOnAfterAFailoverAtEachOfItsSteps() {
    afterEachStep(
        story -> {
          var _ = story.sendJoin();
        },
        story -> {
          var next = new Connection(story.realm.two);
          Member member = next.join();
          assertThat(next.committed()).isEqualTo(40);
          assertThat(next.commitPatiently(member, 60)).isEqualTo(Errors.NONE);
          story.realm.clock.advance(30_000);
          assertThat(next.committed()).isEqualTo(60);
          assertThat(story.kafka.join()).isFalse();
        });
  }

  @Test
  void aCutThatNobodyWantsAnyMoreLeavesKafkasGroupOpen() {
    realm.partitionsFull = true;
    assertThat(Replies.isOk(take())).isFalse();
    assertThat(kafka.isHeld()).isTrue();

    shard.handOff(realm.two);
    realm.clock.advance(1_000);

    assertThat(kafka.join()).isTrue();
  }

  @Test
  void goingBackEndsTheMembersAndGivesKafkaEveryCommit() {
    kafka.offsets.put(1, 7L);
    assertThat(Replies.isOk(take())).isTrue();
    deleteOffset(1);
    Member member = client.join();
    client.commit(member, 30);

    handBack();

    assertThat(kafka.offsets).isEqualTo(Map.of(0, 30L));
    assertThat(kafka.join()).isTrue();
    assertThat(client.heartbeat(member)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
    assertThat(client.commit(member, 31)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
  }

  @Test
  void noCommitThatBatonAcknowledgesMissesTheWayBack() {
    var outcomes = new HashSet<Errors>();
    for (int ms = 0; ms < 50; ms++) {
      var story = new SourceGateTest();
      assertThat(Replies.isOk(story.take())).isTrue();
      story.realm.one.dataDelayMs = 20;
      // It first asks the partition who has committed last, and only then writes.
      var commit = story.client.sendCommit(Member.NONE, 50);
      story.realm.clock.advance(ms);

      story.order(GroupOrder.Kind.HAND_BACK);
      var _ = story.send(SourceCall.newBuilder().setTake(GROUP));
      story.handBack();

      Errors outcome = story.client.await(commit);
      outcomes.add(outcome);
      assertThat(story.kafka.offsets)
          .as("after %d ms", ms)
          .containsEntry(0, outcome == Errors.NONE ? 50L : 40L);
    }
    assertThat(outcomes).containsExactlyInAnyOrder(Errors.NONE, Errors.NOT_COORDINATOR);
  }

  @Test
  void goingBackGoesOnAfterAFailoverAtEachOfItsSteps() {
    afterEachStep(
        story -> {
          story.client.commit(Member.NONE, 50);
          story.beginHandBack();
        },
        story -> {
          // A consumer gets in as soon as it can, and goes on.
          long expected = story.kafka.commit(70) ? 70 : 50;
          story.handBack();
          assertThat(story.kafka.offsets).isEqualTo(Map.of(0, expected));
          assertThat(story.kafka.join()).isTrue();
        });
  }

  @Test
  void aGroupThatComesAgainStartsFromKafkasCommits() {
    Member former = client.join();
    client.commit(former, 50);
    handBack();
    kafka.commit(70);
    realm.kafka.getGroupOrderBuilder().setMoveId(2);
    order(GroupOrder.Kind.ADMIT);
    assertThat(take().getReason()).contains("former members");
    realm.clock.advance(46_000);

    assertThat(Replies.isOk(take())).isTrue();

    assertThat(client.commit(former, 51)).isNotEqualTo(Errors.NONE);
    assertThat(client.committed()).isEqualTo(70);
    assertThat(client.commitPatiently(Member.NONE, 71)).isEqualTo(Errors.NONE);
  }

  @Test
  void aCoordinatorWithAnOldCatalogTakesNoGroupThatHasGoneBack() {
    realm.two.lagging = true;
    handBack();
    realm.catalogDown = true;
    shard.handOff(realm.two);

    var _ = new Connection(realm.two).sendJoin("");
    realm.clock.advance(5_000);

    assertThat(kafka.isHeld()).isFalse();
  }

  @Test
  void aLapseIsReportedAndLowersNoCommit() {
    kafka.offsets.put(1, 7L);
    client.commit(Member.NONE, 50);
    kafka.expireBatonsSession();
    kafka.join();
    kafka.commit(45);
    kafka.offsets.put(1, 9L);

    realm.clock.advance(21_000);
    assertThat(kafka.notes.get(realm.one)).contains("cannot hold it", "has members");
    assertThat(Replies.isOk(take())).isFalse();
    assertThat(client.committed()).isEqualTo(50);

    kafka.leave();
    realm.clock.advance(3_000);
    assertThat(kafka.isHeld()).isTrue();
    shard.handOff(realm.two);
    realm.clock.advance(1_000);
    assertThat(kafka.notes.get(realm.two)).contains("has committed on Kafka");

    handBack();
    assertThat(kafka.offsets).isEqualTo(Map.of(0, 50L, 1, 9L));
  }

  @Test
  void aLapseUndoesNoRewindUntilTheGroupHasCaughtUp() {
    Map.of(60L, 60L, 95L, 100L)
        .forEach(
            (reached, expected) -> {
              var story = new SourceGateTest();
              story.client.commit(Member.NONE, 90);
              story.client.commitPatiently(Member.NONE, 50);
              story.shard.handOff(story.realm.two);
              var next = new Connection(story.realm.two);
              assertThat(next.commitPatiently(Member.NONE, reached)).isEqualTo(Errors.NONE);
              story.kafka.expireBatonsSession();
              story.kafka.commit(100);

              story.handBack();

              assertThat(story.kafka.offsets).isEqualTo(Map.of(0, expected));
            });
  }

  @Test
  void aLapseUndoesNoDeletionOnBatonAndNoRewindOnKafka() {
    kafka.offsets.put(1, 7L);
    assertThat(Replies.isOk(take())).isTrue();
    deleteOffset(1);
    kafka.expireBatonsSession();
    kafka.commit(20);

    handBack();

    assertThat(kafka.offsets).isEqualTo(Map.of(0, 20L));
  }

  @Test
  void aLapseDoesNotBringBackAGroupThatWasDeletedOnBaton() {
    kafka.offsets.put(1, 7L);
    assertThat(client.deleteGroup()).isEqualTo(Errors.NONE);
    assertThat(client.commitPatiently(Member.NONE, 5)).isEqualTo(Errors.NONE);
    kafka.expireBatonsSession();
    kafka.commit(45);

    handBack();

    assertThat(kafka.offsets).isEqualTo(Map.of(0, 5L));
  }

  @Test
  void aGroupThatCameLoweredDoesNotReadKafkasRecordsAgainUnlessItWasRewound() {
    Map.of(35L, 40L, 10L, 10L)
        .forEach(
            (committed, expected) ->
                afterEachStep(
                    story -> {
                      story.realm.comparison = Reply.newBuilder().setSameTo(30).build();
                      assertThat(story.client.commit(Member.NONE, committed))
                          .isEqualTo(Errors.NONE);
                      story.beginHandBack();
                    },
                    story -> {
                      story.handBack();
                      assertThat(story.kafka.offsets).isEqualTo(Map.of(0, expected));
                    }));
  }

  @Test
  void aCommitOfRecordsThatKafkaHasLostSinceIsLoweredThere() {
    assertThat(Replies.isOk(take())).isTrue();
    realm.comparison = Reply.newBuilder().setSameTo(30).build();

    handBack();

    assertThat(kafka.offsets).isEqualTo(Map.of(0, 30L));
  }

  @Test
  void aBackupOutlivesItsTopicOnKafkaAndTakesNoGroup() {
    backUp();
    kafka.commit(41);
    backUp();
    assertThat(kafka.isHeld()).isFalse();

    kafka.offsets.clear();
    backUp();
    kafka.isTopicDeleted = true;

    assertThat(settle()).isEqualTo(Replies.OK);
    retire();
    assertThat(client.committed()).isEqualTo(41);
  }

  @Test
  void aBackupReplacesWhatAReaderHasCopiedSinceTheLast() {
    backUp();
    kafka.commit(90);
    client.committed();
    kafka.commit(40);

    backUp();

    retire();
    assertThat(client.committed()).isEqualTo(40);
  }

  @Test
  void aCopyDoesNotOutliveItsGroupOnKafka() {
    backUp();
    kafka.offsets.clear();

    assertThat(settle()).isEqualTo(Replies.OK);

    retire();
    assertThat(client.committed()).isEqualTo(-1);
  }

  @Test
  void afterTheReleaseAGroupThatIsHalfTakenIsNamedAndNeverGivenUp() {
    order(GroupOrder.Kind.ALL_TAKEN);
    kafka.join();
    assertThat(Replies.isOk(take())).isFalse();
    realm.clock.advance(60_000);
    assertThat(settle().getReason()).contains(GROUP);
    assertThat(kafka.notes.get(realm.one)).contains("since the release");

    kafka.leave();
    realm.clock.advance(3_000);

    assertThat(settle()).isEqualTo(Replies.OK);
    retire();
    assertThat(client.committed()).isEqualTo(40);
  }

  @Test
  void aGroupThatOnlyAssignsIsDatedByItsCommitsAgainOnceItIsBack() {
    afterEachStep(
        story -> {
          story.client.commit(Member.NONE, 50);
          story.beginHandBack();
        },
        story -> {
          story.handBack();
          assertThat(story.kafka.hasProtocolType).isFalse();
        });
  }

  @Test
  void whereKafkaCannotDoThatTheStatusNamesItUntilItIsRecreated() {
    kafka.hasConsumerProtocol = false;
    client.commit(Member.NONE, 50);
    handBack();
    shard.handOff(realm.two);
    realm.clock.advance(2 * 3_600_000);
    assertThat(kafka.notes.get(realm.two)).contains(GROUP, "only assigns");

    kafka.hasProtocolType = false;
    realm.clock.advance(21_000);

    assertThat(kafka.notes.get(realm.two)).isEmpty();
  }

  @Test
  void aGroupThatHasHadMembersOnEitherSideIsNotNamed() {
    List<Consumer<SourceGateTest>> pasts =
        List.of(it -> it.kafka.hasProtocolType = true, it -> it.client.join());
    for (Consumer<SourceGateTest> past : pasts) {
      var story = new SourceGateTest();
      story.kafka.hasConsumerProtocol = false;
      past.accept(story);
      assertThat(Replies.isOk(story.take())).isTrue();

      story.handBack();
      story.realm.clock.advance(1_000);

      assertThat(story.kafka.notes.get(story.realm.one)).isEmpty();
    }
  }

  @Test
  void aJoinThatComesAfterTheLeaveIsUndoneAndTheRecordGoesInTheEnd() {
    client.commit(Member.NONE, 50);
    handBack();
    shard.handOff(realm.two);
    realm.clock.advance(60_000);

    kafka.joinLate(realm.one);
    realm.clock.advance(21_000);

    assertThat(kafka.isHeld()).isFalse();
    assertThat(kafka.hasProtocolType).isFalse();
    assertThat(shard.state.keySet()).anyMatch(it -> it.startsWith(ShardLog.SIDES_PREFIX));
    realm.clock.advance(3_600_000);
    assertThat(shard.state.keySet()).noneMatch(it -> it.startsWith(ShardLog.SIDES_PREFIX));
  }

  @Test
  void aShardThatHasLostItsDisksImportsNothingAgain() {
    List<Consumer<SourceGateTest>> firstSteps =
        List.of(it -> new Connection(it.realm.two).committed(), SourceGateTest::take, _ -> {});
    for (Consumer<SourceGateTest> first : firstSteps) {
      var story = new SourceGateTest();
      story.client.commit(Member.NONE, 50);
      story.shard.current().close();
      story.shard.state.clear();
      story.shard.state.put(GroupShard.REBUILT_KEY, ByteString.EMPTY);
      story.shard.elect(story.realm.two);
      story.realm.clock.advance(100);

      first.accept(story);
      story.handBack();

      assertThat(story.kafka.offsets).isEqualTo(Map.of(0, 50L));
      assertThat(story.kafka.isHeld()).isFalse();
    }
  }

  @Test
  void aRetiredKafkaIsNotAsked() {
    kafka.isDown = true;
    var join = sendJoin();

    retire();

    assertThat(client.await(join).errorCode()).isEqualTo(Errors.MEMBER_ID_REQUIRED.code());
  }

  @Test
  void commitsNeverFallWhicheverSideTakesThem() {
    IntStream.range(0, 40).forEach(seed -> new SourceGateTest().runRandomStory(seed));
  }

  /** One client commits rising offsets on either side, and reads them on Baton. */
  private void runRandomStory(int seed) {
    var random = new Random(seed);
    long acknowledged = 40;
    for (long next = 41; next < 80; next++) {
      if (random.nextInt(3) == 0) {
        acknowledged = kafka.commit(next) ? next : acknowledged;
      } else if (underFaults(random, new Connection(anyNode(random)).sendCommit(Member.NONE, next))
          == Errors.NONE) {
        acknowledged = next;
      }
      var read = underFaults(random, new Connection(anyNode(random)).sendFetch(0));
      if (read.errorCode() == 0
          && read.topics().getFirst().partitions().getFirst().errorCode() == 0) {
        assertThat(read.topics().getFirst().partitions().getFirst().committedOffset())
            .as("seed %d", seed)
            .isBetween(acknowledged, next);
      }
    }
    kafka.isDown = false;
    realm.partitionsDown = false;
    kafka.leave();
    handBack();
    assertThat(kafka.offsets.get(0)).as("seed %d", seed).isGreaterThanOrEqualTo(acknowledged);
    assertThat(kafka.isHeld()).as("seed %d", seed).isFalse();
  }

  private <T> T underFaults(Random random, CompletableFuture<T> answer) {
    for (long stepMs = 1; !answer.isDone(); stepMs = Math.min(stepMs + 1, 200)) {
      switch (random.nextInt(60)) {
        case 0 -> shard.handOff(anyNode(random));
        case 1 -> realm.clock.after(random.nextInt(300), shard.elect(anyNode(random))::close);
        case 2 -> order(GroupOrder.Kind.HAND_BACK);
        case 3, 4 -> order(GroupOrder.Kind.ADMIT);
        case 5 -> kafka.isDown = random.nextInt(3) == 0;
        case 6 -> realm.partitionsDown = random.nextInt(3) == 0;
        case 7 -> kafka.join();
        case 8, 9 -> kafka.leave();
        case 10 -> anyNode(random).dataDelayMs = 1L + random.nextInt(30);
        default -> {}
      }
      realm.clock.advance(stepMs);
    }
    return answer.join();
  }

  private FakeNode anyNode(Random random) {
    return realm.serving.get(random.nextInt(realm.serving.size()));
  }

  /** The old coordinator is closed in one story, and goes on unaware in another. */
  private static void afterEachStep(
      Consumer<SourceGateTest> begin, Consumer<SourceGateTest> check) {
    for (int ms = 0; ms < 2 * STEPS_MS; ms++) {
      var story = new SourceGateTest();
      begin.accept(story);
      story.realm.clock.advance(ms / 2);
      if (ms % 2 == 0) {
        story.shard.handOff(story.realm.two);
      } else {
        story.shard.elect(story.realm.two);
      }
      check.accept(story);
    }
  }

  private CompletableFuture<JoinGroupResponseData> sendJoin() {
    return client.sendJoin("");
  }

  private void deleteOffset(int partition) {
    var topic = new OffsetDeleteRequestData.OffsetDeleteRequestTopic().setName(Connection.TOPIC);
    topic
        .partitions()
        .add(
            new OffsetDeleteRequestData.OffsetDeleteRequestPartition()
                .setPartitionIndex(partition));
    var request = new OffsetDeleteRequestData().setGroupId(GROUP);
    request.topics().add(topic);
    assertThat(client.ask(request, OffsetDeleteResponseData.class).errorCode()).isZero();
  }

  private void order(GroupOrder.Kind kind) {
    realm.kafka.getGroupOrderBuilder().setKind(kind);
    realm.publish();
  }

  private Reply take() {
    return client.await(send(SourceCall.newBuilder().setTake(GROUP)));
  }

  private void backUp() {
    assertThat(client.await(send(SourceCall.newBuilder().setBackUp(GROUP)))).isEqualTo(Replies.OK);
  }

  private Reply settle() {
    return client.await(send(SourceCall.newBuilder().setSettle(true)));
  }

  private void retire() {
    realm.kafka.setRetired(true);
    realm.publish();
  }

  private void beginHandBack() {
    order(GroupOrder.Kind.HAND_BACK);
    var _ = send(SourceCall.newBuilder().setTake(GROUP));
  }

  private void handBack() {
    order(GroupOrder.Kind.HAND_BACK);
    Reply reply;
    int tries = 0;
    do {
      realm.clock.advance(100);
      reply = client.await(send(SourceCall.newBuilder()));
    } while (!Replies.isOk(reply) && tries++ < 100);
    assertThat(reply).isEqualTo(Replies.OK);
  }

  private CompletableFuture<Reply> send(SourceCall.Builder call) {
    var outcome = new CompletableFuture<Reply>();
    call.setCatalogVersion(realm.catalogVersion);
    realm.three.call(
        PartitionId.shardOf(GROUP), SourceGate.request(call.build()), outcome::complete);
    return outcome;
  }
}
