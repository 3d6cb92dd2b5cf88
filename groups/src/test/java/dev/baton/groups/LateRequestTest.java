package dev.baton.groups;

import static dev.baton.groups.Connection.GROUP;
import static dev.baton.groups.Connection.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.groups.Connection.Member;
import dev.baton.groups.offsets.Committer;
import dev.baton.groups.offsets.OffsetWriter;
import java.util.List;
import java.util.stream.LongStream;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData.MemberIdentity;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestPartition;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestTopic;
import org.apache.kafka.common.message.OffsetDeleteResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Node 1 reads a request from {@code client} long after that connection was given up. */
final class LateRequestTest extends RealmFixture {
  private static final short NOT_COORDINATOR = Errors.NOT_COORDINATOR.code();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCommitDoesNotRewindThoughTheCoordinatorHasChangedTwice(boolean inGroup) {
    Member member = inGroup ? client.join() : Member.NONE;
    client.commit(member, 50);
    shard.handOff(realm.two);
    assertThat(new Connection(realm.two).commit(member, 500)).isEqualTo(Errors.NONE);
    shard.handOff(realm.three);
    realm.clock.advance(11_000);

    assertThat(client.commit(member, 100)).isEqualTo(Errors.NOT_COORDINATOR);
    assertThat(client.committed()).isEqualTo(500);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesItAtItsOwnCoordinator(boolean awayMeanwhile) {
    client.commit(Member.NONE, 50);
    if (awayMeanwhile) {
      shard.handOff(realm.two);
    }
    new Connection(awayMeanwhile ? realm.two : realm.one).commit(Member.NONE, 500);
    if (awayMeanwhile) {
      shard.handOff(realm.one);
    }
    realm.clock.advance(1);

    var pipelined =
        LongStream.of(100, 101, 102).mapToObj(it -> client.sendCommit(Member.NONE, it)).toList();

    assertThat(pipelined.stream().map(client::await)).containsOnly(Errors.NOT_COORDINATOR);
    assertThat(client.committed()).isEqualTo(500);
  }

  @Test
  void aCommitDoesNotUndoAResetToALowerOffset() {
    client.commit(Member.NONE, 50);
    shard.handOff(realm.two);
    new Connection(realm.two).commit(Member.NONE, 0);

    assertThat(client.commit(Member.NONE, 100)).isEqualTo(Errors.NOT_COORDINATOR);
    assertThat(client.committed()).isZero();
  }

  @Test
  void aMembersCommitDoesNotUndoItsSeekBack() {
    Member member = client.join();
    client.commit(member, 50);
    shard.handOff(realm.two);
    new Connection(realm.two).commit(member, 60);

    assertThat(client.commit(member, 100)).isEqualTo(Errors.NOT_COORDINATOR);
    assertThat(client.committed()).isEqualTo(60);
  }

  @Test
  void norDoesItWhenItsNodeCoordinatesAgain() {
    Member member = client.join();
    client.commit(member, 50);
    shard.handOff(realm.two);
    new Connection(realm.two).commit(member, 60);
    shard.handOff(realm.one);

    assertThat(client.commit(member, 100)).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    assertThat(client.committed()).isEqualTo(60);
  }

  @Test
  void norDoesTheFirstOnAConnectionToANodeThatOnlyForwards() {
    Member member = client.join();
    client.commit(member, 50);
    var abandoned = Connection.ofJava(realm.two);
    Connection.ofJava(realm.one).commit(member, 60);

    assertThat(abandoned.commit(member, 100)).isEqualTo(Errors.NOT_COORDINATOR);
    assertThat(client.committed()).isEqualTo(60);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPipelinedCommitDoesNotPassForTheRetryOfTheOneBefore(boolean coordinatesAgain) {
    var abandoned = Connection.ofLibrdkafka(realm.one);
    abandoned.commit(Member.NONE, 50);
    shard.handOff(realm.two);
    Connection.ofLibrdkafka(realm.two).commit(Member.NONE, 500);
    if (coordinatesAgain) {
      shard.handOff(realm.one);
    }
    realm.clock.advance(11_000);

    assertThat(abandoned.commit(Member.NONE, 100)).isNotEqualTo(Errors.NONE);
    assertThat(abandoned.commit(Member.NONE, 101)).isNotEqualTo(Errors.NONE);
    assertThat(client.committed()).isEqualTo(500);

    // Were the client alive, it would be closed, and succeed at the same node.
    assertThat(abandoned.mustReconnect()).isTrue();
    assertThat(Connection.ofLibrdkafka(realm.one).commit(Member.NONE, 501)).isEqualTo(Errors.NONE);
  }

  @Test
  void norDoesAMembersWhileItsCoordinatorStays() {
    var abandoned = Connection.ofJava(realm.one);
    Member member = abandoned.join();
    Connection.ofJava(realm.one).commit(member, 500);
    realm.clock.advance(11_000);

    assertThat(abandoned.commit(member, 600)).isNotEqualTo(Errors.NONE);
    assertThat(abandoned.commit(member, 601)).isNotEqualTo(Errors.NONE);
    assertThat(client.committed()).isEqualTo(500);
  }

  @Test
  void aMembersCommitDoesNotUndoItsSeekBackWhileItsCoordinatorStays() {
    Member member = client.join();
    client.commit(member, 50);
    realm.clock.advance(1);
    assertThat(new Connection(realm.one).commit(member, 60)).isEqualTo(Errors.NONE);

    assertThat(client.commit(member, 100)).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    assertThat(client.committed()).isEqualTo(60);
  }

  @Test
  void norDoesOneWhoseConnectionOpenedInTheSameMillisecond() {
    Member member = client.join();
    var abandoned = new Connection(realm.one);
    assertThat(Connection.atOnce(realm.one).commit(member, 60)).isEqualTo(Errors.NONE);

    assertThat(abandoned.commit(member, 100)).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    assertThat(client.committed()).isEqualTo(60);
  }

  @Test
  void theNewerOfTwoSuchConnectionsTakesOverWithNoError() {
    Member member = client.join();
    var older = new Connection(realm.one);
    var newer = Connection.atOnce(realm.one);
    assertThat(older.commit(member, 50)).isEqualTo(Errors.NONE);

    assertThat(newer.commit(member, 60)).isEqualTo(Errors.NONE);
  }

  @Test
  void aMembersCommitDoesNotRewindWhenItsNodeCoordinatesAgain() {
    Member member = client.join();
    client.commit(member, 50);
    shard.handOff(realm.two);
    new Connection(realm.two).commit(member, 500);
    shard.handOff(realm.one);
    realm.clock.advance(11_000);

    assertThat(client.commit(member, 100)).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    assertThat(client.committed()).isEqualTo(500);
  }

  @Test
  void aCommitDoesNotBringADeletedGroupBack() {
    client.commit(Member.NONE, 50);
    shard.handOff(realm.two);
    var admin = new Connection(realm.two);
    assertThat(admin.deleteGroup()).isEqualTo(Errors.NONE);
    client.hungUp = true;

    assertThat(client.commit(Member.NONE, 100)).isEqualTo(Errors.NOT_COORDINATOR);
    assertThat(admin.listGroups()).isEmpty();
  }

  @Test
  void deletionsSpareNewerCommits() {
    shard.handOff(realm.two);
    new Connection(realm.two).commit(Member.NONE, 500);

    var abandoned = new Connection(realm.one);
    abandoned.hungUp = true;
    client.hungUp = true;

    var deleted = abandoned.ask(offsetDeletion(), OffsetDeleteResponseData.class);

    // Java's admin client repeats a deletion only after an error for the whole of it.
    assertThat(deleted.errorCode()).isEqualTo(NOT_COORDINATOR);
    assertThat(client.deleteGroup()).isEqualTo(Errors.NOT_COORDINATOR);
    assertThat(client.committed()).isEqualTo(500);
  }

  private static OffsetDeleteRequestData offsetDeletion() {
    var delete = new OffsetDeleteRequestData().setGroupId(GROUP);
    delete
        .topics()
        .add(
            new OffsetDeleteRequestTopic()
                .setName(TOPIC)
                .setPartitions(List.of(new OffsetDeleteRequestPartition())));
    return delete;
  }

  @Test
  void aStaticMemberIsSparedItsPredecessorsJoinAndRemoval() {
    shard.handOff(realm.two);
    var join = Connection.joinRequest("").setGroupInstanceId("static");
    var successor = new Connection(realm.two);
    Member member = successor.sync(successor.ask(join, JoinGroupResponseData.class));
    var remove =
        new LeaveGroupRequestData()
            .setGroupId(GROUP)
            .setMembers(List.of(new MemberIdentity().setGroupInstanceId("static")));

    assertThat(client.ask(join, JoinGroupResponseData.class).errorCode())
        .isEqualTo(NOT_COORDINATOR);
    assertThat(new Connection(realm.one).ask(remove, LeaveGroupResponseData.class).errorCode())
        .isEqualTo(NOT_COORDINATOR);
    assertThat(successor.heartbeat(member)).isEqualTo(Errors.NONE);
  }

  @Test
  void aKip848JoinIsNotTakenForAReportThatItsMemberOwnsNothing() {
    shard.handOff(realm.two);
    var join =
        new ConsumerGroupHeartbeatRequestData()
            .setGroupId(GROUP)
            .setMemberId("m")
            .setRebalanceTimeoutMs(60_000)
            .setSubscribedTopicNames(List.of(TOPIC))
            .setTopicPartitions(List.of());
    new Connection(realm.two).ask(join, ConsumerGroupHeartbeatResponseData.class);

    assertThat(client.ask(join, ConsumerGroupHeartbeatResponseData.class).errorCode())
        .isEqualTo(NOT_COORDINATOR);
  }

  @Test
  void aConnectionThatOpenedAfterTheLastCommitIsForwardedWithNoError() {
    client.commit(Member.NONE, 50);
    var restarted = Connection.ofJava(realm.one);
    shard.handOff(realm.two);

    assertThat(restarted.commit(Member.NONE, 60)).isEqualTo(Errors.NONE);
  }

  @Test
  void anAdminThatStaysWithItsNodeSucceedsAtTheSecondTry() {
    shard.handOff(realm.two);
    new Connection(realm.two).commit(Member.NONE, 500);

    assertThat(client.commit(Member.NONE, 0)).isEqualTo(Errors.NOT_COORDINATOR);
    assertThat(client.commit(Member.NONE, 0)).isEqualTo(Errors.NONE);
  }

  @Test
  void twoLivingClientsShareAnOffsetAfterOneRetry() {
    var older = Connection.ofJava(realm.one);
    var other = Connection.ofLibrdkafka(realm.one);
    other.commit(Member.NONE, 1);
    assertThat(older.commit(Member.NONE, 2)).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    assertThat(older.mustReconnect()).isFalse();

    for (int offset = 3; offset < 9; offset++) {
      assertThat((offset % 2 == 0 ? older : other).commit(Member.NONE, offset))
          .isEqualTo(Errors.NONE);
    }
  }

  @ParameterizedTest
  @CsvSource({"false,false", "true,false", "true,true"})
  void aCommitDoesNotUndoADeletionOfThisTerm(boolean forwarded, boolean recreated) {
    new Connection(realm.two).listGroups();
    realm.clock.advance(1);
    var abandoned = new Connection(forwarded ? realm.two : realm.one);
    abandoned.commitPatiently(Member.NONE, 50);
    abandoned = new Connection(forwarded ? realm.two : realm.one);
    abandoned.hungUp = true;
    var next = new Connection(realm.one);
    next.commit(Member.NONE, 500);
    assertThat(next.deleteGroup()).isEqualTo(Errors.NONE);
    if (recreated) {
      next.await(next.sendCommit(Connection.commitRequest(Member.NONE, 1, 7)));
      shard.handOff(realm.three);
    }

    assertThat(abandoned.commit(Member.NONE, 100)).isNotEqualTo(Errors.NONE);
    assertThat(next.committed()).isEqualTo(-1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aKeptAdminClientResetsAndDeletesAtTheFirstTry(boolean forwarded) {
    var admin = Connection.ofLibrdkafka(forwarded ? realm.two : realm.one);
    for (int run = 0; run < 4; run++) {
      var consumer = Connection.ofLibrdkafka(realm.one);
      Member member = consumer.join();
      assertThat(consumer.commit(member, 100)).isEqualTo(Errors.NONE);
      consumer.leave(member);

      assertThat(run % 2 == 0 ? admin.commit(Member.NONE, 0) : admin.deleteGroup())
          .isEqualTo(Errors.NONE);
      assertThat(admin.committed()).isEqualTo(run % 2 == 0 ? 0 : -1);
    }
  }

  @Test
  void itDoesSoIfTheCoordinatorChangesWhileItIsProbed() {
    var admin = Connection.ofLibrdkafka(realm.one);
    var consumer = Connection.ofLibrdkafka(realm.one);
    Member member = consumer.join();
    consumer.commit(member, 100);
    consumer.leave(member);

    var reset = admin.sendCommit(Member.NONE, 0);
    realm.clock.advance(100);
    assertThat(reset).isNotDone();
    shard.handOff(realm.two);
    realm.clock.advance(1_000);

    assertThat(reset).isCompletedWithValue(Errors.NONE);
    assertThat(admin.committed()).isZero();
  }

  @Test
  void aSecondCommitOnAClosedConnectionDoesNotPassForARetry() {
    client.commit(Member.NONE, 50);
    new Connection(realm.one).commit(Member.NONE, 500);
    client.hungUp = true;

    assertThat(client.commit(Member.NONE, 100)).isNotEqualTo(Errors.NONE);
    assertThat(client.commit(Member.NONE, 101)).isNotEqualTo(Errors.NONE);
    assertThat(client.committed()).isEqualTo(500);
  }

  @Test
  void aRepeatedCommitOfANonMemberWithNoLeaderEpochDoesNotRewind() {
    Connection.ofLibrdkafka(realm.one).commit(Member.NONE, 50);
    shard.elect(realm.two);
    var next = Connection.ofLibrdkafka(realm.two);
    next.commit(Member.NONE, 500);

    next.commit(Member.NONE, 100);

    assertThat(next.committed()).isEqualTo(500);
  }

  @Test
  void norDoesOneThatHadFailed() {
    var consumer = Connection.ofLibrdkafka(realm.one);
    consumer.commit(Member.NONE, 50);
    realm.partitionsDown = true;
    consumer.commit(Member.NONE, 100);
    realm.partitionsDown = false;
    consumer.commit(Member.NONE, 500);

    consumer.commit(Member.NONE, 100);

    assertThat(consumer.committed()).isEqualTo(500);
  }

  @Test
  void norDoesOneThatComesFirstFromAConsumerThatHasReconnected() {
    Connection.ofLibrdkafka(realm.one).commit(Member.NONE, 500);
    shard.elect(realm.two);
    var next = Connection.resuming(realm.two);

    assertThat(next.commit(Member.NONE, 100)).isEqualTo(OffsetWriter.REFUSED);

    assertThat(next.committed()).isEqualTo(500);
    assertThat(Connection.ofLibrdkafka(realm.two).commit(Member.NONE, 0)).isEqualTo(Errors.NONE);
  }

  @Test
  @ExpectedToFail(
      value = "It is byte for byte the reset of the next test",
      withExceptions = AssertionError.class)
  void norDoesOneThatComesFirst() {
    Connection.ofLibrdkafka(realm.one).commit(Member.NONE, 500);
    shard.elect(realm.two);
    var next = Connection.ofLibrdkafka(realm.two);

    next.commit(Member.NONE, 100);

    assertThat(next.committed()).isEqualTo(500);
  }

  @Test
  void itsResetAppliesAtOnceAndAnotherAfterTheGuard() {
    Connection.ofLibrdkafka(realm.one).commit(Member.NONE, 500);
    shard.elect(realm.two);
    var admin = Connection.ofLibrdkafka(realm.two);

    assertThat(admin.commit(Member.NONE, 100)).isEqualTo(Errors.NONE);
    realm.clock.advance(Committer.GUARD_MS);
    assertThat(admin.commit(Member.NONE, 0)).isEqualTo(Errors.NONE);
    assertThat(admin.committed()).isZero();
  }

  @Test
  void anAdminClientResetsByTheConnectionThatItHadOpenedForOtherCalls() {
    var older = Connection.ofLibrdkafka(realm.one);
    older.admin = true;
    Connection.ofLibrdkafka(realm.two).commit(Member.NONE, 500);

    assertThat(older.commit(Member.NONE, 600)).isEqualTo(Errors.NONE);
    assertThat(older.committed()).isEqualTo(600);
  }

  @Test
  @ExpectedToFail("It is byte for byte a commit that a consumer has left behind at a proxy")
  void theOlderOfTwoAdminClientsOfOneNameResetsAtTheFirstTry() {
    var older = Connection.ofLibrdkafka(realm.one);
    Connection.ofLibrdkafka(realm.one).commit(Member.NONE, 500);

    assertThat(older.commit(Member.NONE, 0)).isEqualTo(Errors.NONE);
  }

  @Test
  @ExpectedToFail("Just after a change, a seek back is byte for byte a repeated commit")
  void aMemberSeeksBackJustAfterAChangeOfCoordinator() {
    Member member = client.join();
    shard.handOff(realm.two);
    var next = Connection.ofLibrdkafka(realm.two);
    next.commit(member, 500);

    assertThat(next.commit(member, 100)).isEqualTo(Errors.NONE);
  }

  @Test
  void oneWhoseLibraryKeepsItsCommitsInOrderSeeksBackAtOnce() {
    var abandoned = Connection.ofSarama(realm.one);
    Member member = abandoned.join();
    abandoned.commit(member, 50);
    shard.handOff(realm.two);
    var next = Connection.ofSarama(realm.two);
    next.commit(member, 500);

    assertThat(next.commit(member, 100)).isEqualTo(Errors.NONE);
    assertThat(abandoned.commit(member, 60)).isNotEqualTo(Errors.NONE);
    assertThat(next.committed()).isEqualTo(100);
  }

  @Test
  void aCommitThatWasDoubtedDoesNotPassItsClientsNextOne() {
    realm.clock.advance(1);
    shard.handOff(realm.one);
    var next = new Connection(realm.one);
    var late = client.sendCommit(Member.NONE, 1);
    realm.clock.advance(50);
    assertThat(next.commit(Member.NONE, 4)).isEqualTo(Errors.NONE);

    assertThat(client.await(late)).isNotEqualTo(Errors.NONE);
    assertThat(next.committed()).isEqualTo(4);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aResetOrDeletionThatTheNetworkHeldUpSparesNewerCommits(boolean resets) {
    var consumer = Connection.ofLibrdkafka(realm.one);
    Member member = consumer.join();
    consumer.commit(member, 500);
    consumer.leave(member);
    client.closeIsHeldBack = true;

    assertThat(resets ? client.commit(Member.NONE, 0) : client.deleteGroup())
        .isNotEqualTo(Errors.NONE);
    assertThat(client.committed()).isEqualTo(500);
  }

  @Test
  @ExpectedToFail("The proxy answers the probe, so every byte is that of a client that still waits")
  void aDeletionThatAProxyHeldUpSparesNewerCommits() {
    new Connection(realm.one).commit(Member.NONE, 500);

    client.deleteGroup();

    assertThat(client.committed()).isEqualTo(500);
  }
}
