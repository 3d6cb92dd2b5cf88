package dev.baton.groups;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.core.api.GroupShard;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.TransactionRows;
import dev.baton.groups.Connection.Member;
import dev.baton.groups.proto.OffsetsRow;
import dev.baton.groups.shard.ShardLog;
import java.util.LinkedHashMap;
import java.util.List;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestPartition;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestTopic;
import org.apache.kafka.common.message.OffsetDeleteResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopics;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartitions;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Offsets that count once their transaction commits. */
class TransactionalOffsetTest extends TransactionFixture {
  private final FakeShard groups = realm.shardOf(Connection.GROUP);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOffsetCountsFromItsCommitAndNeverAfterAnAbort(boolean isKip890) {
    var producer = start(isKip890);
    Member member = client.join();
    succeeds(producer.offset(member, 10));
    assertThat(client.committed()).isEqualTo(-1);
    succeeds(producer.commit());
    assertThat(client.committed()).isEqualTo(10);

    succeeds(producer.offset(member, 20));
    succeeds(producer.abort());
    assertThat(stable(0).committedOffset()).isEqualTo(10);
  }

  @Test
  void aStableReadIsRefusedWhileAnOffsetIsPendingInAnyTerm() {
    var producer = start(true);
    succeeds(producer.offset(Member.NONE, 10));
    groups.handOff(realm.three);

    assertThat(stable(0).errorCode()).isEqualTo(Errors.UNSTABLE_OFFSET_COMMIT.code());
    assertThat(stable(1).errorCode()).isZero();
    succeeds(producer.commit());
    assertThat(stable(0).committedOffset()).isEqualTo(10);
  }

  @Test
  void theEpochOfALibraryThatReadsNoneIsDropped() {
    var java = start(false);
    java.leaderEpoch = 0;
    succeeds(java.offset(Member.NONE, 10));
    succeeds(java.commit());
    assertThat(stable(0).committedLeaderEpoch()).isZero();

    var sarama = java.on(Connection.ofSarama(realm.one));
    sarama.leaderEpoch = 0;
    succeeds(sarama.offset(Member.NONE, 20));
    succeeds(sarama.commit());
    assertThat(stable(0).committedLeaderEpoch()).isEqualTo(-1);
  }

  @Test
  void aReadAfterTheCommitShowsTheOffsetThoughItsMarkerIsLate() {
    var producer = start(true);
    succeeds(producer.offset(Member.NONE, 10));
    shard.handOff(realm.two);
    realm.two.cutOff = true;
    succeeds(producer.commit());

    assertThat(client.committed()).isEqualTo(10);
    assertThat(state()).isEqualTo("PrepareCommit");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRecoveredShardAsksForTheMarkerThatItHasLost(boolean inALaterTerm) {
    var producer = start(true);
    succeeds(producer.offset(Member.NONE, 10));
    var backup = new LinkedHashMap<>(groups.state);
    succeeds(producer.commit());
    realm.clock.advance(500);

    groups.current().close();
    groups.state.clear();
    groups.state.putAll(backup);
    groups.state.put(GroupShard.REBUILT_KEY, ByteString.EMPTY);
    realm.partition(new PartitionId(orders.getNumber(), 0)).commits.clear();
    groups.elect(realm.one);
    if (inALaterTerm) {
      realm.clock.advance(500);
      assertThat(groups.state).doesNotContainKey(GroupShard.REBUILT_KEY);
      groups.handOff(realm.three);
    }

    assertThat(stable(0).committedOffset()).isEqualTo(10);
  }

  @Test
  void anOffsetPassesTheFenceOfALaterCoordinator() {
    var producer = start(true);
    succeeds(producer.offset(Member.NONE, 10));
    groups.handOff(realm.three);
    assertThat(client.committed()).isEqualTo(-1);

    succeeds(producer.commit());
    assertThat(client.committed()).isEqualTo(10);
  }

  @Test
  void theOffsetThatCameLastWinsWhicheverCommitsLast() {
    var first = start(true);
    var second = start(true, "another");
    succeeds(first.offset(Member.NONE, 10));
    succeeds(second.offset(Member.NONE, 20));
    groups.handOff(realm.three);

    succeeds(second.commit());
    assertThat(client.committed()).isEqualTo(20);
    succeeds(first.commit());
    assertThat(client.committed()).isEqualTo(20);
  }

  @Test
  void aMembersPlainCommitOfItsEarlierOffsetIsNotTakenForARepeat() {
    var producer = start(true);
    Member member = client.join();
    succeeds(client.commit(member, 5));
    succeeds(producer.offset(member, 10));
    succeeds(producer.commit());

    succeeds(client.commit(member, 5));
    assertThat(client.committed()).isEqualTo(5);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMemberThatLeavesWhileItsOffsetWaitsIsRefused(boolean isKip890) {
    var producer = start(isKip890);
    Member member = client.join();
    succeeds(producer.addOffsets());
    var offset = producer.sendOffset(member, 10);
    client.leave(member);

    assertThat(client.await(offset)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
    succeeds(producer.commit());
    assertThat(client.committed()).isEqualTo(-1);
  }

  @Test
  void aDeposedGroupCoordinatorDoesNotSwallowTheMarker() {
    var producer = start(true);
    realm.one.staleTerm = groups.elect(realm.two);
    succeeds(producer.on(Connection.ofJava(realm.two)).offset(Member.NONE, 10));
    succeeds(producer.commit());
    realm.clock.advance(100);
    realm.one.staleTerm.close();
    realm.clock.advance(20_000);

    assertThat(client.committed()).isEqualTo(10);
  }

  @Test
  void aCommittedOffsetOutlastsItsPartitionsOutageAndBothCoordinators() {
    var producer = start(true);
    succeeds(producer.offset(Member.NONE, 10));
    realm.partitionsDown = true;
    succeeds(producer.commit());
    realm.clock.advance(20_000);
    assertThat(stable(0).errorCode()).isEqualTo(Errors.UNSTABLE_OFFSET_COMMIT.code());
    shard.handOff(realm.two);
    groups.handOff(realm.three);
    realm.partitionsDown = false;
    realm.clock.advance(1_000);

    assertThat(state()).isEqualTo("CompleteCommit");
    assertThat(client.committed()).isEqualTo(10);
  }

  @Test
  void aZombiesOffsetIsRefusedAndLeavesNothingPending() {
    var zombie = start(true);
    succeeds(zombie.offset(Member.NONE, 10));
    succeeds(zombie.commit());
    start(true);

    assertThat(zombie.offset(Member.NONE, 20)).isEqualTo(Errors.INVALID_PRODUCER_EPOCH);
    assertThat(stable(0).committedOffset()).isEqualTo(10);
  }

  @Test
  void anOffsetWhoseEnrolmentFailedIsDroppedThoughNobodyReads() {
    var zombie = start(true);
    succeeds(zombie.offset(Member.NONE, 10));
    succeeds(zombie.commit());
    start(true);
    zombie.offset(Member.NONE, 20);
    assertThat(pendingTransactions()).isOne();

    realm.clock.advance(11_000);
    assertThat(pendingTransactions()).isZero();
  }

  private int pendingTransactions() {
    ByteString key =
        TransactionRows.COMMITTERS_PREFIX.concat(ByteString.copyFromUtf8(TransactionalProducer.ID));
    return ShardLog.parse(OffsetsRow.parser(), groups.state.get(key)).getPendingCount();
  }

  @Test
  void anOffsetThatItsMarkerOvertakesIsNotAcknowledged() {
    var producer = start(false);
    succeeds(producer.addOffsets());
    var offset = producer.sendOffset(Member.NONE, 10);
    succeeds(producer.commit());

    assertThat(client.await(offset)).isEqualTo(Errors.INVALID_TXN_STATE);
  }

  @Test
  void anOffsetForWhichItsPartitionHasNoRoomIsRefused() {
    realm.partitionsFull = true;
    assertThat(start(true).offset(Member.NONE, 10)).isEqualTo(Errors.INVALID_COMMIT_OFFSET_SIZE);
  }

  @Test
  void anOldClientMustAddTheGroupFirst() {
    var producer = start(false);
    succeeds(producer.add(orders, 0));
    assertThat(client.await(producer.sendOffset(Member.NONE, 10)))
        .isEqualTo(Errors.INVALID_TXN_STATE);
  }

  @Test
  void aGroupWithOnlyPendingOffsetsIsNotSweptUp() {
    var producer = new TransactionalProducer(client, true);
    producer.timeoutMs = 3_600_000;
    succeeds(producer.init());
    succeeds(producer.offset(Member.NONE, 10));
    realm.clock.advance(3 * GroupAdmin.SWEEP_INTERVAL_MS);

    succeeds(producer.commit());
    assertThat(client.committed()).isEqualTo(10);
  }

  @Test
  void deletingAGroupDeletesItsPendingOffsets() {
    var producer = start(true);
    succeeds(producer.offset(Member.NONE, 10));
    succeeds(new Connection(realm.one).deleteGroup());

    succeeds(producer.commit());
    assertThat(stable(0).committedOffset()).isEqualTo(-1);
    assertThat(client.listGroups()).isEmpty();
  }

  @Test
  void deletingAnOffsetDeletesThoseThatWerePendingBefore() {
    var producer = start(true);
    succeeds(producer.offset(Member.NONE, 10));
    var deletion = new OffsetDeleteRequestData().setGroupId(Connection.GROUP);
    deletion
        .topics()
        .add(
            new OffsetDeleteRequestTopic()
                .setName(Connection.TOPIC)
                .setPartitions(List.of(new OffsetDeleteRequestPartition())));
    var answer = new Connection(realm.one).ask(deletion, OffsetDeleteResponseData.class);
    assertThat(answer.errorCode()).isZero();
    groups.handOff(realm.three);
    assertThat(stable(0).errorCode()).isZero();
    assertThat(stable(0).committedOffset()).isEqualTo(-1);

    succeeds(producer.offset(Member.NONE, 20));
    succeeds(producer.commit());
    assertThat(stable(0).committedOffset()).isEqualTo(20);
  }

  private OffsetFetchResponsePartitions stable(int partition) {
    var topic =
        new OffsetFetchRequestTopics()
            .setName(Connection.TOPIC)
            .setPartitionIndexes(List.of(partition));
    var group =
        new OffsetFetchRequestGroup().setGroupId(Connection.GROUP).setTopics(List.of(topic));
    var request = new OffsetFetchRequestData().setGroups(List.of(group)).setRequireStable(true);
    var response = client.await(client.send(request, 9, OffsetFetchResponseData.class));
    return response.groups().get(0).topics().get(0).partitions().get(0);
  }
}
