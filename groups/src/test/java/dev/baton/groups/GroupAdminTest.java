package dev.baton.groups;

import static dev.baton.groups.Connection.GROUP;
import static dev.baton.groups.Connection.TOPIC;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Fence;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.core.proto.Status;
import dev.baton.groups.Connection.Member;
import dev.baton.groups.shard.ShardLog;
import java.util.List;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestPartition;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestTopic;
import org.apache.kafka.common.message.OffsetDeleteResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class GroupAdminTest extends RealmFixture {
  @Test
  void aGroupWithOnlyOffsetsOutlivesHandoffsAndSweeps() {
    client.commit(Member.NONE, 7);
    shard.handOff(realm.one);
    realm.clock.advance(3 * GroupAdmin.SWEEP_INTERVAL_MS);
    assertThat(client.listGroups()).containsExactly(GROUP);
    var describe = new DescribeGroupsRequestData().setGroups(List.of(GROUP, "nobody"));
    assertThat(client.ask(describe, DescribeGroupsResponseData.class).groups())
        .extracting(group -> group.groupId() + " " + group.groupState())
        .containsExactlyInAnyOrder("billing Empty", "nobody Dead");
    assertThat(client.committed()).isEqualTo(7);
  }

  @Test
  void aGroupIsSweptOnceItsTopicsAreGone() {
    client.commit(Member.NONE, 7);
    realm.deleteTopic(TOPIC);
    realm.clock.advance(GroupAdmin.SWEEP_INTERVAL_MS + 1);
    shard.handOff(realm.one);
    assertThat(client.listGroups()).isEmpty();
  }

  @Test
  void aDeletedGroupsOffsetsStayVoidWhenItsNameIsUsedAgain() {
    Member member = client.join();
    client.commit(member, 7);
    assertThat(client.deleteGroup()).isEqualTo(Errors.NON_EMPTY_GROUP);
    var leave = new LeaveGroupRequestData().setGroupId(GROUP).setMemberId(member.id());
    assertThat(client.await(client.send(leave, 1, LeaveGroupResponseData.class)).errorCode())
        .isZero();
    assertThat(client.deleteGroup()).isEqualTo(Errors.NONE);
    shard.handOff(realm.one);
    assertThat(client.deleteGroup()).isEqualTo(Errors.GROUP_ID_NOT_FOUND);

    client.await(new Connection(realm.one).sendCommit(Connection.commitRequest(Member.NONE, 1, 3)));
    assertThat(client.committed(0)).isEqualTo(-1);
    assertThat(client.committed(1)).isEqualTo(3);
  }

  @Test
  void aDeletedGroupLeavesNothingInItsPartitions() {
    client.commit(Member.NONE, 7);
    assertThat(isCommitStored()).isTrue();

    assertThat(client.deleteGroup()).isEqualTo(Errors.NONE);
    realm.clock.advance(1_000);

    assertThat(isCommitStored()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDeletionThatFailsToReachAPartitionIsFinishedLater(boolean byTheNextCoordinator) {
    client.commit(Member.NONE, 7);
    int appends = shard.appends;
    realm.clock.after(0, () -> failPartitionsOnceAppendsPass(appends));
    assertThat(client.deleteGroup()).isEqualTo(Errors.NONE);
    realm.clock.advance(1_000);
    realm.partitionsDown = false;
    assertThat(isCommitStored()).isTrue();

    if (byTheNextCoordinator) {
      shard.handOff(realm.two);
    }
    realm.clock.advance(byTheNextCoordinator ? 1_000 : GroupAdmin.SWEEP_INTERVAL_MS);

    assertThat(isCommitStored()).isFalse();
    assertThat(shard.current().state().keySet())
        .noneMatch(key -> key.startsWith(ShardLog.LEFTOVERS_PREFIX));
  }

  private void failPartitionsOnceAppendsPass(int appends) {
    realm.partitionsDown = shard.appends > appends;
    if (!realm.partitionsDown) {
      realm.clock.after(1, () -> failPartitionsOnceAppendsPass(appends));
    }
  }

  private boolean isCommitStored() {
    var partition =
        new PartitionId(requireNonNull(realm.one.catalog().topic(TOPIC)).getNumber(), 0);
    var fence = Fence.newBuilder().setShard(PartitionId.GROUP_SHARDS); // It fences nobody.
    var read = Request.ReadCommit.newBuilder().setGroup(GROUP).setFence(fence);
    Reply reply = realm.apply(partition, Request.newBuilder().setReadCommit(read).build());
    assertThat(reply.getStatus()).isEqualTo(Status.OK);
    return reply.hasCommit();
  }

  @Test
  void deletesAnOffsetUnlessTheGroupIsSubscribed() {
    client.commit(Member.NONE, 7);
    assertThat(deleteOffset()).isEqualTo(Errors.NONE);
    assertThat(client.committed()).isEqualTo(-1);
    client.commit(client.join(), 8);
    assertThat(deleteOffset()).isEqualTo(Errors.GROUP_SUBSCRIBED_TO_TOPIC);
    assertThat(client.committed()).isEqualTo(8);
  }

  @Test
  void aGroupIsListedByItsCoordinatorAndByBrokersThatDoNotNameThat() {
    client.commit(Member.NONE, 7);
    shard.handOff(realm.three);
    assertThat(client.listGroups()).isEmpty();
    assertThat(new Connection(realm.three).listGroups()).containsExactly(GROUP);
    realm.serving.remove(realm.three);
    assertThat(client.listGroups()).containsExactly(GROUP);
    assertThat(new Connection(realm.two).listGroups()).containsExactly(GROUP);
  }

  @Test
  void theSweepDeletesAGroupOnceItsLastOffsetIsDeleted() {
    client.commit(Member.NONE, 7);
    client.await(client.sendCommit(Connection.commitRequest(Member.NONE, 1, 7)));
    assertThat(deleteOffset()).isEqualTo(Errors.NONE);
    realm.clock.advance(GroupAdmin.SWEEP_INTERVAL_MS + 1_000);
    assertThat(client.committed(1)).isEqualTo(7);

    assertThat(client.deleteGroup()).isEqualTo(Errors.NONE);
    client.commit(Member.NONE, 8);
    assertThat(deleteOffset()).isEqualTo(Errors.NONE);
    realm.clock.advance(GroupAdmin.SWEEP_INTERVAL_MS);
    assertThat(client.listGroups()).isEmpty();
  }

  @Test
  void theSweepSparesACommitThatCrossesItsReads() {
    realm.topic(TOPIC, 100);
    client.commit(Member.NONE, 7);
    assertThat(deleteOffset()).isEqualTo(Errors.NONE);
    realm.clock.advance(GroupAdmin.SWEEP_INTERVAL_MS + 20 - realm.clock.nowMs());

    assertThat(client.commit(Member.NONE, 8)).isEqualTo(Errors.NONE);

    realm.clock.advance(1_000);
    assertThat(client.committed()).isEqualTo(8);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theSweepSparesAnOffsetOnAPartitionThatItsCatalogLacks(boolean catalogDown) {
    client.commit(Member.NONE, 7);
    assertThat(deleteOffset()).isEqualTo(Errors.NONE);
    realm.two.lagging = true;
    realm.topic(TOPIC, 3);
    assertThat(client.await(client.sendCommit(Connection.commitRequest(Member.NONE, 2, 8))))
        .isEqualTo(Errors.NONE);

    realm.catalogDown = catalogDown;
    shard.elect(realm.two);
    realm.clock.advance(GroupAdmin.SWEEP_INTERVAL_MS + 10_000);
    realm.catalogDown = false;

    assertThat(new Connection(realm.two).committed(2)).isEqualTo(8);
  }

  private Errors deleteOffset() {
    var request = new OffsetDeleteRequestData().setGroupId(GROUP);
    request
        .topics()
        .add(
            new OffsetDeleteRequestTopic()
                .setName(TOPIC)
                .setPartitions(List.of(new OffsetDeleteRequestPartition())));
    var response = client.ask(request, OffsetDeleteResponseData.class);
    return Errors.forCode(response.topics().find(TOPIC).partitions().find(0).errorCode());
  }
}
