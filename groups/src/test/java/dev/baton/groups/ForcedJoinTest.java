package dev.baton.groups;

import static dev.baton.groups.Connection.GROUP;
import static dev.baton.groups.Connection.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.groups.Connection.Member;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Assignment;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData.SyncGroupRequestAssignment;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two members have one partition each, and their coordinator has just changed. */
final class ForcedJoinTest extends RealmFixture {
  private Member leader;
  private Member follower;
  private Connection ofLeader;
  private Connection ofFollower;

  @BeforeEach
  void formAndHandOff() {
    var other = new Connection(realm.one);
    String first = client.newMemberId();
    String second = other.newMemberId();
    var joined = sendJoin(client, first);
    other.await(sendJoin(other, second));
    leader = new Member(first, client.await(joined).generationId());
    follower = new Member(second, leader.generation());
    assertThat(sync(client, leader, give(leader, 0), give(follower, 1)).errorCode()).isZero();
    shard.handOff(realm.two);
    ofLeader = new Connection(realm.two);
    ofFollower = new Connection(realm.two);
    ofLeader.mayBeForced = true;
    ofFollower.mayBeForced = true;
  }

  @Test
  void membersThatAllRejoinKeepTheirGenerationAndPartitions() {
    var followed = ofFollower.await(sendJoin(ofFollower, follower.id()));
    var led = ofLeader.await(sendJoin(ofLeader, leader.id()));

    assertThat(List.of(followed.generationId(), led.generationId()))
        .containsOnly(leader.generation());
    assertThat(led.members()).hasSize(2);
    assertThat(ofFollower.commit(follower, 7)).isEqualTo(Errors.NONE);
    assertThat(sync(ofFollower, follower).assignment()).isEqualTo(give(follower, 1).assignment());
    assertThat(sync(ofLeader, leader, give(leader, 1), give(follower, 0)).assignment())
        .isEqualTo(give(leader, 0).assignment());
    assertThat(ofFollower.heartbeat(follower)).isEqualTo(Errors.NONE);
  }

  /** kafkajs would stop for good at the usual code. */
  @Test
  void anOlderPositionOfOneThatHasRejoinedMakesItRejoinOnceMore() {
    ofFollower.commit(follower, 7);

    assertThat(ofFollower.commit(follower, 6)).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
    assertThat(ofFollower.committed()).isEqualTo(7);
  }

  @Test
  void aLeaderThatHasSeenANewPartitionGetsItsRebalance() {
    ofLeader.await(sendJoin(ofLeader, leader.id()));

    var synced = sync(ofLeader, leader, give(leader, 0, 2), give(follower, 1));

    assertThat(synced.errorCode()).isEqualTo(Errors.REBALANCE_IN_PROGRESS.code());
    assertThat(ofFollower.heartbeat(follower)).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
  }

  @Test
  void aLeaderThatRejoinsOfItsOwnAccordGetsItToo() {
    ofLeader.mayBeForced = false;

    var led = sendJoin(ofLeader, leader.id());
    realm.clock.advance(100);

    assertThat(led).isNotDone();
    assertThat(ofFollower.heartbeat(follower)).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
  }

  /** With two protocols, as kafka-go has. */
  private static CompletableFuture<JoinGroupResponseData> sendJoin(Connection by, String member) {
    var join = Connection.joinRequest(member);
    join.protocols().add(join.protocols().find("range").duplicate().setName("roundrobin"));
    return by.send(join, 5, JoinGroupResponseData.class);
  }

  private static SyncGroupResponseData sync(
      Connection by, Member member, SyncGroupRequestAssignment... assignments) {
    var sync =
        new SyncGroupRequestData()
            .setGroupId(GROUP)
            .setMemberId(member.id())
            .setGenerationId(member.generation())
            .setAssignments(List.of(assignments));
    return by.await(by.send(sync, 3, SyncGroupResponseData.class));
  }

  private static SyncGroupRequestAssignment give(Member member, int... partitions) {
    var assignment =
        new Assignment(
            IntStream.of(partitions).mapToObj(i -> new TopicPartition(TOPIC, i)).toList());
    return new SyncGroupRequestAssignment()
        .setMemberId(member.id())
        .setAssignment(Utils.toArray(ConsumerProtocol.serializeAssignment(assignment)));
  }
}
