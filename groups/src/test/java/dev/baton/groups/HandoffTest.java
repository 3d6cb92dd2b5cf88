package dev.baton.groups;

import static dev.baton.groups.Connection.GROUP;
import static dev.baton.groups.Connection.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.core.model.PartitionId;
import dev.baton.groups.Connection.Member;
import dev.baton.groups.offsets.OffsetWriter;
import dev.baton.groups.routing.CoordinatorLocator;
import dev.baton.groups.shard.ShardLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

final class HandoffTest extends RealmFixture {
  @Test
  void aClassicMemberKeepsItsGenerationAndIsShedOnlyByAHeartbeat() {
    Member member = client.join();
    shard.handOff(realm.three);
    assertThat(client.commit(member, 5)).isEqualTo(Errors.NONE);
    assertThat(client.committed()).isEqualTo(5);
    assertThat(client.heartbeat(member)).isEqualTo(Errors.NOT_COORDINATOR);
    assertThat(new Connection(realm.three).heartbeat(member)).isEqualTo(Errors.NONE);
  }

  @Test
  void aMemberWhoseCoordinatorMovesOnBeforeItsFirstCommitThereGetsNoError() {
    Member member = client.join();
    shard.handOff(realm.three);
    new Connection(realm.three).commit(member, 1);
    shard.handOff(realm.one);
    realm.one.routeListener.accept(PartitionId.shardOf(GROUP));
    var back = Connection.ofJava(realm.one);
    shard.handOff(realm.two);

    assertThat(back.commit(member, 2)).isEqualTo(Errors.NONE);
  }

  @Test
  void norDoesOneThatReconnectsToTheNodeThatHasBeenForwardingIt() {
    Member member = client.join();
    shard.handOff(realm.three);
    client.commit(member, 1);

    assertThat(Connection.ofJava(realm.one).commit(member, 2)).isEqualTo(Errors.NONE);
    assertThat(client.commit(member, 1)).isEqualTo(Errors.NOT_COORDINATOR);
    assertThat(client.committed()).isEqualTo(2);
  }

  @Test
  void aNodeThatHasYetToHearOfTheHandoffNamesTheDrainedOneAndNotItself() {
    shard.handOff(realm.two);
    realm.serving.remove(realm.two);
    realm.shedding.add(realm.two);

    assertThat(coordinator()).isEqualTo("node2");
  }

  @Test
  void aStaticKip848MemberThatRepeatsItsJoinIsNotShutOutByItself() {
    var join =
        new ConsumerGroupHeartbeatRequestData()
            .setGroupId(GROUP)
            .setMemberId("m")
            .setInstanceId("static")
            .setRebalanceTimeoutMs(60_000)
            .setSubscribedTopicNames(List.of(TOPIC))
            .setTopicPartitions(List.of());
    var unheard = client.ask(join, ConsumerGroupHeartbeatResponseData.class);
    shard.handOff(realm.three);
    var moved = new Connection(realm.three);

    var joined = moved.ask(join, ConsumerGroupHeartbeatResponseData.class);
    var rival = moved.ask(join.setMemberId("n"), ConsumerGroupHeartbeatResponseData.class);

    assertThat(Errors.forCode(joined.errorCode())).isEqualTo(Errors.NONE);
    assertThat(joined.assignment()).isEqualTo(unheard.assignment());
    var beat =
        new ConsumerGroupHeartbeatRequestData()
            .setGroupId(GROUP)
            .setMemberId("m")
            .setInstanceId("static")
            .setMemberEpoch(joined.memberEpoch());
    assertThat(moved.ask(beat, ConsumerGroupHeartbeatResponseData.class).errorCode()).isZero();
    shard.handOff(realm.three);
    assertThat(moved.ask(beat, ConsumerGroupHeartbeatResponseData.class).errorCode()).isZero();
    assertThat(Errors.forCode(rival.errorCode())).isEqualTo(Errors.UNRELEASED_INSTANCE_ID);
  }

  @Test
  void nobodyIsSentToANodeThatDoesNotServe() {
    Member member = client.join();
    realm.serving.remove(realm.three);
    shard.handOff(realm.three);
    assertThat(client.heartbeat(member)).isEqualTo(Errors.NONE);
    assertThat(coordinator()).isEqualTo("node1");
    realm.serving.add(realm.three);
    assertThat(coordinator()).isEqualTo("node3");
  }

  @Test
  void aMemberWithCommitsInFlightIsSparedForAWhile() {
    Member member = client.join();
    shard.handOff(realm.three);
    assertThat(heartbeatBetweenCommits(member)).isEqualTo(Errors.NONE);
    realm.clock.advance(CoordinatorLocator.SHED_PATIENCE_MS);
    assertThat(heartbeatBetweenCommits(member)).isEqualTo(Errors.NOT_COORDINATOR);
  }

  @Test
  void oneThatIsToBeClosedBetweenCommitsIsSparedForAsLongAsAsked() {
    Member member = client.join();
    shard.handOff(realm.three);
    client.sparedMs = 30_000;
    for (int beat = 0; beat < 3; beat++) {
      assertThat(client.heartbeat(member)).isEqualTo(Errors.NONE);
      realm.clock.advance(10_000);
    }
    assertThat(client.heartbeat(member)).isEqualTo(Errors.NOT_COORDINATOR);
  }

  @Test
  void aClientThatOnlyCommitsIsShedFromAVacatedNodeAndLosesNothing() {
    client.commit(Member.NONE, 0);
    shard.handOff(realm.three);
    assertThat(client.commit(Member.NONE, 1)).isEqualTo(Errors.NONE);
    realm.one.vacating = true;
    assertThat(client.commit(Member.NONE, 2)).isEqualTo(Errors.NOT_COORDINATOR);
    assertThat(client.committed()).isEqualTo(2);

    var moved = new Connection(realm.three);
    assertThat(moved.commit(Member.NONE, 3)).isEqualTo(Errors.NONE);
    assertThat(moved.commit(Member.NONE, 2)).isEqualTo(OffsetWriter.REFUSED);
  }

  @Test
  void aCommitThatTheNextCoordinatorFencesIsRepeatedThere() {
    Member member = client.join();
    client.commit(member, 1);
    realm.one.dataDelayMs = 100;
    var inFlight = client.sendCommit(member, 2);
    shard.handOff(realm.three);
    assertThat(new Connection(realm.three).committed()).isEqualTo(1);
    assertThat(client.await(inFlight)).isEqualTo(Errors.NONE);
    assertThat(client.committed()).isEqualTo(2);
  }

  @Test
  void aCommitWhoseAnswerIsLostIsNotStampedAgain() {
    client.commit(Member.NONE, 340);
    realm.one.losesNextReply = true;
    var lost = client.sendCommit(Member.NONE, 344);
    var later = new Connection(realm.one);
    assertThat(later.committed()).isEqualTo(344);
    assertThat(later.commit(Member.NONE, 348)).isEqualTo(Errors.NONE);
    shard.handOff(realm.three);

    assertThat(client.await(lost)).isEqualTo(Errors.NOT_COORDINATOR);
    assertThat(later.committed()).isEqualTo(348);
  }

  @Test
  void aDeletionWhoseAnswerIsLostSparesTheNextGroupOfThatName() {
    client.commit(Member.NONE, 1);
    realm.one.losesNextReply = true;
    var later = new Connection(realm.one);
    realm.clock.after(50, () -> assertThat(later.sendCommit(Member.NONE, 2)).isNotNull());

    assertThat(client.deleteGroup()).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    assertThat(later.committed()).isEqualTo(2);
  }

  @Test
  void onlyTheFencedPartOfACommitGoesToTheNextCoordinator() {
    realm.topic(TOPIC, 2);
    client.commit(Member.NONE, 1);
    client.await(client.sendCommit(Connection.commitRequest(Member.NONE, 1, 1)));
    var both = Connection.commitRequest(Member.NONE, 0, 5);
    var topic = both.topics().getFirst();
    var first = topic.partitions().getFirst();
    topic.setPartitions(List.of(first, first.duplicate().setPartitionIndex(1)));
    realm.one.dataDelayMs = 100;
    var inFlight = client.send(both, 9, OffsetCommitResponseData.class);
    shard.handOff(realm.three);
    var later = new Connection(realm.three);
    assertThat(later.committed(1)).isEqualTo(1);
    // Partition 0 stores the first try, and then a later commit, before the repeat is sent.
    realm.clock.after(102, () -> assertThat(later.sendCommit(Member.NONE, 9)).isNotNull());

    assertThat(client.await(inFlight).topics().getFirst().partitions())
        .allMatch(result -> result.errorCode() == 0);
    assertThat(List.of(later.committed(0), later.committed(1))).containsExactly(9L, 5L);
  }

  @Test
  void aWallClockThatStepsBackLocksNobodyOut() {
    assertThat(client.commit(Member.NONE, 1)).isEqualTo(Errors.NONE);
    realm.clock.wallClockStartMs -= 480_000;

    assertThat(new Connection(realm.one).commit(Member.NONE, 2)).isEqualTo(Errors.NONE);
    assertThat(new Connection(realm.two).commitPatiently(Member.NONE, 3)).isEqualTo(Errors.NONE);
  }

  @Test
  void aWaitingJoinCarriesOverToTheNextCoordinator() {
    Member first = client.join();
    var second = new Connection(realm.one);
    var newcomer = second.sendJoin(second.newMemberId());
    var rejoin = client.sendJoin(first.id());
    shard.handOff(realm.three);
    // The newcomer was never logged, so it starts again, as its client does by itself.
    assertThat(second.await(newcomer).errorCode()).isEqualTo(Errors.UNKNOWN_MEMBER_ID.code());
    assertThat(client.await(rejoin).errorCode()).isZero();
  }

  @Test
  void aMemberThatLeftJustBeforeAHandoffIsNotWaitedFor() {
    var other = new Connection(realm.two);
    var staying = client.sendJoin(client.newMemberId());
    String leaving = other.await(other.sendJoin(other.newMemberId())).memberId();
    Member member = client.sync(client.await(staying));
    var leave = new LeaveGroupRequestData().setGroupId(GROUP).setMemberId(leaving);
    other.await(other.send(leave, 1, LeaveGroupResponseData.class));

    shard.handOff(realm.one);
    realm.clock.advance(1);
    assertThat(client.heartbeat(member)).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
    member = client.sync(client.await(client.sendJoin(member.id())));
    assertThat(shard.current().state().keySet())
        .noneMatch(key -> key.startsWith(ShardLog.DEPARTURES_PREFIX));
    shard.handOff(realm.one);
    realm.clock.advance(1);
    assertThat(client.heartbeat(member)).isEqualTo(Errors.NONE);
  }

  @Test
  void aLeaveOutlastsASlowFailoverSoThatTheGroupCanBeReset() {
    Member member = client.join();
    realm.shardsDown = true;
    var leave = new LeaveGroupRequestData().setGroupId(GROUP).setMemberId(member.id());
    var left = client.send(leave, 1, LeaveGroupResponseData.class);
    realm.clock.advance(7_000);
    realm.shardsDown = false;

    assertThat(client.await(left).errorCode()).isZero();
    assertThat(new Connection(realm.one).commit(Member.NONE, 1)).isEqualTo(Errors.NONE);
  }

  @Test
  void aDeposedCoordinatorGivesNoAnswerFromItsMemory() {
    realm.one.staleTerm = shard.elect(realm.two);
    var elsewhere = new Connection(realm.two);
    Member member = elsewhere.join();
    elsewhere.commit(member, 5);

    var heartbeat = client.sendHeartbeat(member);
    var fetch = new Connection(realm.one).sendFetch(0);
    var commit = new Connection(realm.one).sendCommit(Member.NONE, 1);
    realm.clock.advance(100);
    realm.one.staleTerm.close();
    assertThat(client.await(heartbeat)).isEqualTo(Errors.NONE);
    assertThat(client.await(fetch).topics().get(0).partitions().get(0).committedOffset())
        .isEqualTo(5);
    assertThat(client.await(commit)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
  }

  @Test
  void aDeposedCoordinatorNeverAcknowledgesACommitThatItDrops() {
    client.commit(Member.NONE, 1);
    realm.one.staleTerm = shard.elect(realm.two);
    var elsewhere = new Connection(realm.two);
    elsewhere.commit(Member.NONE, 5);
    assertThat(client.commit(Member.NONE, 3)).isEqualTo(Errors.NOT_COORDINATOR);
    assertThat(elsewhere.committed()).isEqualTo(5);
  }

  @Test
  void aDeposedCoordinatorDoesNotCommitToADeletedGroup() {
    client.commit(Member.NONE, 1);
    realm.one.staleTerm = shard.elect(realm.two);
    assertThat(new Connection(realm.two).deleteGroup()).isEqualTo(Errors.NONE);
    assertThat(client.commit(Member.NONE, 3)).isEqualTo(Errors.NOT_COORDINATOR);
  }

  @Test
  void requestsWaitForALargeShardToLoadAndOutliveATermThatEndsMeanwhile() {
    Member member = client.join();
    for (int i = 0; i < 2_000; i++) {
      shard
          .current()
          .state()
          .putFirst(ByteString.fromHex("ffff%04x".formatted(i)), ByteString.EMPTY);
    }
    shard.handOff(realm.one);
    var beat = client.sendHeartbeat(member);
    realm.clock.advance(5);
    assertThat(beat).isNotDone();
    shard.handOff(realm.one);

    assertThat(client.await(beat)).isEqualTo(Errors.NONE);
  }

  @Test
  void aClosedCoordinatorLeavesNoTimer() {
    client.join();
    shard.current().close();
    realm.clock.advance(1);
    assertThat(realm.clock.pendingTasks()).isZero();
  }

  /** Commits are pipelined while the shard changes hands, and another client reads. */
  @Property(tries = 200)
  void handoffsAreInvisibleToAnAsyncCommitter(@ForAll long seed) {
    var random = new Random(seed);
    var fresh = new FakeRealm();
    fresh.topic(TOPIC, 1);
    var committer = new Connection(fresh.one);
    var reader = new Connection(fresh.two);
    Member member = committer.join();
    var acknowledged = new ArrayList<Long>(List.of(-1L));
    var checks = new ArrayList<CompletableFuture<Void>>();
    long offset = 0;
    for (int step = 0; step < 60; step++) {
      FakeNode node = fresh.serving.get(random.nextInt(3));
      switch (random.nextInt(8)) {
        case 0 -> fresh.shardOf(GROUP).handOff(node);
        case 1 -> node.dataDelayMs = random.nextInt(30);
        case 2, 3 -> fresh.clock.advance(random.nextInt(20));
        case 4 -> {
          long floor = acknowledged.getLast();
          checks.add(
              reader
                  .sendFetch(0)
                  .thenAccept(
                      group ->
                          assertThat(group.topics().get(0).partitions().get(0).committedOffset())
                              .isGreaterThanOrEqualTo(floor)));
        }
        default -> {
          long sent = ++offset;
          checks.add(
              committer
                  .sendCommit(member, sent)
                  .thenAccept(
                      error -> {
                        assertThat(error).isEqualTo(Errors.NONE);
                        acknowledged.add(sent);
                      }));
        }
      }
    }
    checks.forEach(committer::await);
    assertThat(acknowledged).isSorted();
    assertThat(reader.committed()).isEqualTo(acknowledged.getLast());
  }

  private Errors heartbeatBetweenCommits(Member member) {
    var before = client.sendCommit(member, 1);
    var heartbeat = client.sendHeartbeat(member);
    assertThat(client.commit(member, 1)).isEqualTo(Errors.NONE);
    assertThat(before).isCompletedWithValue(Errors.NONE);
    return heartbeat.join();
  }

  private String coordinator() {
    var find = new FindCoordinatorRequestData().setKey(GROUP);
    return client.await(client.send(find, 0, FindCoordinatorResponseData.class)).host();
  }
}
