package dev.baton.groups;

import static dev.baton.groups.Connection.GROUP;
import static dev.baton.groups.Connection.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.core.model.RealmSettings;
import dev.baton.groups.Connection.Member;
import dev.baton.groups.routing.RequestQueue;
import dev.baton.groups.shard.ShardBudget;
import dev.baton.groups.shard.ShardLog;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class MembershipTest extends RealmFixture {
  @Test
  void membersThatStartTogetherShareTheFirstGeneration() {
    var other = new Connection(realm.two);
    var first = client.sendJoin(client.newMemberId());
    var second = other.sendJoin(other.newMemberId());
    realm.clock.advance(500);
    assertThat(first.getNow(null).members()).hasSize(2);
    assertThat(second.getNow(null).generationId()).isEqualTo(1);
  }

  @Test
  void aSilentMemberExpires() {
    Member member = client.join();
    realm.clock.advance(44_000);
    assertThat(client.heartbeat(member)).isEqualTo(Errors.NONE);
    shard.handOff(realm.one);
    realm.clock.advance(46_000);
    assertThat(client.heartbeat(member)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
  }

  @Test
  void aJoinThatItsMemberRepeatsIsStillAnswered() {
    String member = client.newMemberId();
    var abandoned = client.sendJoin(member);
    assertThat(client.await(new Connection(realm.one).sendJoin(member)).errorCode()).isZero();
    assertThat(abandoned.getNow(null).errorCode())
        .as("it may be the living one, so it gets the code that every client repeats")
        .isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS.code());
  }

  @Test
  void refusesBadJoins() {
    assertThat(joinError(Connection.joinRequest("").setGroupId("")))
        .isEqualTo(Errors.INVALID_GROUP_ID);
    assertThat(joinError(Connection.joinRequest("").setSessionTimeoutMs(10)))
        .isEqualTo(Errors.INVALID_SESSION_TIMEOUT);
    var huge = Connection.joinRequest("");
    huge.protocols().find("range").setMetadata(new byte[RequestQueue.MAX_REQUEST_BYTES]);
    assertThat(joinError(huge)).isEqualTo(Errors.MESSAGE_TOO_LARGE);
    assertThat(joinError(Connection.joinRequest(client.newMemberId()).setGroupInstanceId("late")))
        .isEqualTo(Errors.UNKNOWN_SERVER_ERROR);
  }

  @Test
  void aFullShardTakesNoNewcomerAndStillServesItsMembers() {
    Member member = client.join();
    client.commit(member, 1);
    for (int i = 0; i < ShardBudget.MAX_KEYS; i++) {
      shard.current().state().put(ByteString.copyFromUtf8("filler" + i), ByteString.EMPTY);
    }
    assertThat(joinError(Connection.joinRequest(""))).isEqualTo(Errors.GROUP_MAX_SIZE_REACHED);
    assertThat(client.commit(member, 2)).isEqualTo(Errors.NONE);
  }

  @Test
  void idsThatNobodyJoinsWithFillAShardOnlyUntilTheyExpire() {
    shard.heapLimitBytes = 10_000;
    var errors = Stream.generate(() -> joinError(Connection.joinRequest(""))).limit(30).toList();
    assertThat(errors.getFirst()).isEqualTo(Errors.MEMBER_ID_REQUIRED);
    assertThat(errors.getLast()).isEqualTo(Errors.GROUP_MAX_SIZE_REACHED);
    realm.clock.advance(46_000);
    assertThat(joinError(Connection.joinRequest(""))).isEqualTo(Errors.MEMBER_ID_REQUIRED);
  }

  @Test
  void metadataThatIsNeverLoggedFillsAShardToo() {
    shard.heapLimitBytes = 100_000;
    var join = Connection.joinRequest(client.newMemberId());
    join.protocols().iterator().next().setMetadata(new byte[300_000]);
    assertThat(joinError(join)).isEqualTo(Errors.NONE);

    assertThat(joinError(Connection.joinRequest(""))).isEqualTo(Errors.GROUP_MAX_SIZE_REACHED);
    assertThat(joinError(join)).isEqualTo(Errors.GROUP_MAX_SIZE_REACHED);
  }

  @Test
  void aFullShardKeepsNoGroupForACommitThatItRefuses() {
    shard.heapLimitBytes = 0;
    assertThat(client.commit(Member.NONE, 1)).isEqualTo(Errors.GROUP_MAX_SIZE_REACHED);
    assertThat(client.listGroups()).isEmpty();
  }

  @Test
  void aLeaveThatIsReadLateAndMeetsANewCoordinatorSparesAMemberThatIsBack() {
    var join = joining().setSubscribedTopicNames(List.of(TOPIC));
    var leave = staying(beat(join)).setMemberEpoch(-1);
    var back = new Connection(realm.one).ask(join, ConsumerGroupHeartbeatResponseData.class);
    shard.handOff(realm.two);

    var late = client.send(leave, 1, ConsumerGroupHeartbeatResponseData.class);

    var living = new Connection(realm.two);
    for (int beats = 0; beats < 4; beats++) {
      realm.clock.advance(3_000);
      assertThat(living.ask(staying(back), ConsumerGroupHeartbeatResponseData.class).errorCode())
          .isZero();
    }
    assertThat(late).isDone();
    living.ask(leave, ConsumerGroupHeartbeatResponseData.class);
    assertThat(shard.current().state().keySet())
        .noneMatch(key -> key.startsWith(ShardLog.JOINS_PREFIX));
  }

  @Test
  void partitionsThatAJavaMemberIsStillTakingUpGetNoSecondOwner() {
    var java = Connection.ofJava(realm.one);
    var join = joining().setSubscribedTopicNames(List.of(TOPIC));
    var first = java.ask(join, ConsumerGroupHeartbeatResponseData.class);
    var second = beat(join.duplicate().setMemberId("second"));
    assertThat(partitions(first)).containsExactly(0, 1);

    java.ask(
        staying(first).setTopicPartitions(List.of()), ConsumerGroupHeartbeatResponseData.class);

    assertThat(beat(staying(second).setMemberId("second")).assignment()).isNull();
    java.ask(
        staying(first).setTopicPartitions(List.of()), ConsumerGroupHeartbeatResponseData.class);
    assertThat(partitions(beat(staying(second).setMemberId("second")))).hasSize(1);
  }

  @Test
  void aSettledKip848MemberLivesByItsHeartbeatsAndFollowsItsTopicThroughADeletion() {
    var member = beat(joining().setSubscribedTopicNames(List.of("later")));
    for (int beats = 0; beats < 40; beats++) {
      realm.clock.advance(3_000);
      assertThat(beat(staying(member)).memberEpoch()).isEqualTo(member.memberEpoch());
    }
    realm.topic("later", 1);
    member = beat(staying(member));
    assertThat(partitions(member)).containsExactly(0);
    realm.deleteTopic("later");
    assertThat(beat(staying(member)).assignment().topicPartitions()).isEmpty();
    member = beat(staying(member).setTopicPartitions(List.of()));
    beat(staying(member));

    realm.clock.advance(46_000);

    assertThat(beat(staying(member)).errorCode()).isEqualTo(Errors.UNKNOWN_MEMBER_ID.code());
  }

  @Test
  void aKip848MemberHasItsGroupsOwnSessionTimeout() {
    realm.configs.put(RealmSettings.sessionTimeoutOf(joining().groupId()), "60000");
    realm.topic("other", 1);
    var member = beat(joining().setSubscribedTopicNames(List.of("later")));

    realm.clock.advance(59_000);
    assertThat(beat(staying(member)).errorCode()).isZero();
    realm.clock.advance(61_000);
    assertThat(beat(staying(member)).errorCode()).isEqualTo(Errors.UNKNOWN_MEMBER_ID.code());
  }

  /** A recovery can lose a running group. Clients take Kafka's answer for that to be fatal. */
  @Test
  void aKip848MemberOfAGroupThatIsNotKnownIsToldToJoin() {
    var member = new ConsumerGroupHeartbeatResponseData().setMemberId("m").setMemberEpoch(3);
    assertThat(beat(staying(member)).errorCode()).isEqualTo(Errors.UNKNOWN_MEMBER_ID.code());

    assertThat(client.commit(Member.NONE, 1)).isEqualTo(Errors.NONE);

    assertThat(beat(staying(member)).errorCode()).isEqualTo(Errors.UNKNOWN_MEMBER_ID.code());
  }

  @Test
  void aKip848MemberKeepsItsEpochOnANodeWhoseCatalogLags() {
    realm.three.lagging = true;
    realm.topic("fresh", 3);
    var joined = beat(joining().setSubscribedTopicNames(List.of("fresh")));
    assertThat(partitions(joined)).containsExactly(0, 1, 2);

    shard.handOff(realm.three);
    realm.clock.advance(3_000);
    var next =
        new Connection(realm.three).ask(staying(joined), ConsumerGroupHeartbeatResponseData.class);
    assertThat(next.errorCode()).isZero();
    assertThat(next.memberEpoch()).isEqualTo(joined.memberEpoch());
    assertThat(partitions(next)).containsExactly(0, 1, 2);
    assertThat(beat(staying(joined)).errorCode()).isEqualTo(Errors.NOT_COORDINATOR.code());
    realm.clock.advance(3_000); // This leave comes by the older connection, so it waits.
    assertThat(beat(staying(joined).setMemberEpoch(-1)).errorCode()).isZero();
  }

  @Test
  void aKip848MemberGetsNewPartitionsAndCommitsToThem() {
    var joined = beat(joining().setSubscribedTopicNames(List.of(TOPIC)));
    realm.topic(TOPIC, 3);
    realm.clock.advance(3_000);
    var grown = beat(staying(joined));
    assertThat(partitions(grown)).containsExactly(0, 1, 2);
    assertThat(client.commit(new Member("m", grown.memberEpoch()), 4)).isEqualTo(Errors.NONE);
    assertThat(client.commit(new Member("m", grown.memberEpoch() + 1), 5))
        .isEqualTo(Errors.STALE_MEMBER_EPOCH);

    var describe = new ConsumerGroupDescribeRequestData().setGroupIds(List.of(GROUP));
    var group = client.ask(describe, ConsumerGroupDescribeResponseData.class).groups().get(0);
    assertThat(group.members().get(0).assignment().topicPartitions().get(0).topicName())
        .isEqualTo(TOPIC);
  }

  @ParameterizedTest
  @CsvSource({"-1, false", "-1, true", "-2, false", "-2, true"})
  void aLateLeaveSparesAKip848MemberThatIsBack(int epoch, boolean coordinatorChanges) {
    var join = joining().setSubscribedTopicNames(List.of(TOPIC));
    join.setInstanceId(epoch == -2 ? "static" : null);
    var old = new Connection(realm.two);
    var leave = staying(old.ask(join, ConsumerGroupHeartbeatResponseData.class));
    leave.setInstanceId(join.instanceId()).setMemberEpoch(epoch);
    realm.two.losesNextReply = true;
    var late = old.send(leave, 1, ConsumerGroupHeartbeatResponseData.class);
    realm.two.cutOff = true;
    var back = beat(join);
    assertThat(back.errorCode()).isZero();
    realm.clock.advance(200);
    if (coordinatorChanges) {
      shard.handOff(realm.one);
    }
    realm.two.cutOff = false;

    for (int beats = 0; beats < 4; beats++) {
      realm.clock.advance(3_000);
      assertThat(beat(staying(back)).errorCode()).isZero();
    }
    assertThat(late.getNow(null).errorCode()).isZero();
  }

  @Test
  void aStaticMembersNextProcessJoinsWhileItsLeaveIsHeld() {
    var join = joining().setSubscribedTopicNames(List.of(TOPIC)).setInstanceId("static");
    var leave = staying(beat(join)).setInstanceId("static").setMemberEpoch(-2);
    var left = new Connection(realm.two).send(leave, 1, ConsumerGroupHeartbeatResponseData.class);
    realm.clock.advance(4_000);
    assertThat(left).isNotDone();

    var successor = beat(join.duplicate().setMemberId("successor"));

    assertThat(successor.errorCode()).isZero();
    assertThat(left.getNow(null).errorCode()).isZero();
    realm.clock.advance(3_000);
    assertThat(beat(staying(successor).setMemberId("successor")).errorCode()).isZero();
  }

  @Test
  void aLeaveThatMayBeOldHoldsOnceItsMemberStaysSilent() {
    var joined = beat(joining().setSubscribedTopicNames(List.of(TOPIC)));
    var left =
        new Connection(realm.two)
            .send(staying(joined).setMemberEpoch(-1), 1, ConsumerGroupHeartbeatResponseData.class);
    realm.clock.advance(3_000);
    shard.handOff(realm.one);
    realm.clock.advance(6_100);

    assertThat(left.getNow(null).errorCode()).isZero();
    assertThat(beat(staying(joined)).errorCode()).isEqualTo(Errors.UNKNOWN_MEMBER_ID.code());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOrdinaryLeaveDoesNotWait(boolean afterAHandoff) {
    var joined = beat(joining().setSubscribedTopicNames(List.of(TOPIC)));
    if (afterAHandoff) {
      shard.handOff(realm.three);
    }
    var left =
        client.send(
            staying(joined).setMemberEpoch(-1), 1, ConsumerGroupHeartbeatResponseData.class);
    realm.clock.advance(10);

    assertThat(left.getNow(null).memberEpoch()).isEqualTo(-1);
  }

  @Test
  void aRegularExpressionFollowsNewTopics() {
    var response = beat(joining().setSubscribedTopicRegex("ord.*"));
    realm.clock.advance(3_000);
    response = beat(staying(response));
    assertThat(response.assignment().topicPartitions()).hasSize(1);

    realm.topic("ordinals", 1);
    realm.topic("other", 1);
    shard.handOff(realm.one);
    realm.clock.advance(10_000);
    response = beat(staying(response));
    realm.clock.advance(3_000);
    assertThat(beat(staying(response)).assignment().topicPartitions()).hasSize(2);
  }

  @Test
  void aBadKip848RequestIsToldWhy() {
    assertThat(beat(joining()).errorMessage()).contains("topic names or a regular expression");
    var subscribed = joining().setSubscribedTopicNames(List.of(TOPIC));
    assertThat(beat(subscribed.setServerAssignor("mine")).errorMessage()).contains("uniform");
    assertThat(beat(joining().setSubscribedTopicRegex("(")).errorCode())
        .isEqualTo(Errors.INVALID_REGULAR_EXPRESSION.code());
  }

  private Errors joinError(JoinGroupRequestData request) {
    return Errors.forCode(client.ask(request, JoinGroupResponseData.class).errorCode());
  }

  private ConsumerGroupHeartbeatResponseData beat(ConsumerGroupHeartbeatRequestData request) {
    return client.ask(request, ConsumerGroupHeartbeatResponseData.class);
  }

  private static ConsumerGroupHeartbeatRequestData joining() {
    return new ConsumerGroupHeartbeatRequestData()
        .setGroupId(GROUP)
        .setMemberId("m")
        .setRebalanceTimeoutMs(60_000)
        .setTopicPartitions(List.of());
  }

  private static ConsumerGroupHeartbeatRequestData staying(
      ConsumerGroupHeartbeatResponseData last) {
    return new ConsumerGroupHeartbeatRequestData()
        .setGroupId(GROUP)
        .setMemberId("m")
        .setMemberEpoch(last.memberEpoch());
  }

  private static List<Integer> partitions(ConsumerGroupHeartbeatResponseData response) {
    return response.assignment().topicPartitions().get(0).partitions().stream().sorted().toList();
  }
}
