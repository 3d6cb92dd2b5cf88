package dev.baton.groups;

import static dev.baton.groups.Connection.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.core.api.GroupShard;
import dev.baton.core.model.PartitionId;
import dev.baton.groups.Connection.Member;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A group shard goes on from an old copy or from none, and the data partitions have survived. */
final class RebuiltShardTest extends RealmFixture {
  @Test
  void everyGroupKeepsItsCommitsAndIsListed() {
    String neighbour =
        IntStream.range(0, 1_000)
            .mapToObj(i -> "g" + i)
            .filter(name -> PartitionId.shardOf(name).equals(PartitionId.shardOf(GROUP)))
            .findFirst()
            .orElseThrow();
    client.commit(Member.NONE, 40);
    client.await(
        client.sendCommit(Connection.commitRequest(Member.NONE, 0, 7).setGroupId(neighbour)));

    Connection next = rebuildFrom(Map.of());

    assertThat(next.committed()).isEqualTo(40);
    assertThat(next.listGroups()).containsExactlyInAnyOrder(GROUP, neighbour);
    assertThat(next.commit(Member.NONE, 41)).isEqualTo(Errors.NONE);
    assertThat(shard.state).doesNotContainKey(GroupShard.REBUILT_KEY);
    shard.handOff(realm.one);
    assertThat(new Connection(realm.one).committed()).isEqualTo(41);
  }

  @Test
  void anOldCopyLearnsThatItsGroupWasCreatedAgain() {
    commit(1, 5);
    var copy = new LinkedHashMap<>(shard.state);
    deleteWithoutDroppingItsCommits();
    commit(0, 40);

    Connection next = rebuildFrom(copy);

    assertThat(next.committed(0)).isEqualTo(40);
    assertThat(next.committed(1)).isEqualTo(-1);
  }

  @Test
  void aGroupThatTheCopyKnowsToBeDeletedStaysSo() {
    commit(1, 5);
    deleteWithoutDroppingItsCommits();

    Connection next = rebuildFrom(new LinkedHashMap<>(shard.state));

    assertThat(next.committed(1)).isEqualTo(-1);
    assertThat(next.listGroups()).isEmpty();
  }

  @Test
  void whileAPartitionIsDownMembersJoinButNoOffsetIsCalledAbsent() {
    commit(1, 40);
    realm.downIndex = 1;

    Connection next = rebuildFrom(Map.of());

    assertThat(next.heartbeat(next.join())).isEqualTo(Errors.NONE);
    assertThat(next.await(next.sendFetch(1)).errorCode())
        .isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS.code());
    shard.handOff(realm.one);
    realm.downIndex = -1;
    assertThat(new Connection(realm.one).committed(1)).isEqualTo(40);
  }

  @Test
  @ExpectedToFail("The partition that is down may have commits of a later creation of the group")
  void theOffsetsOfOtherPartitionsCanBeReadMeanwhile() {
    commit(0, 40);
    realm.downIndex = 1;

    Connection next = rebuildFrom(Map.of());

    assertThat(next.await(next.sendFetch(0)).errorCode()).isZero();
  }

  private void commit(int partition, long offset) {
    var request = Connection.commitRequest(Member.NONE, partition, offset);
    assertThat(client.await(client.sendCommit(request))).isEqualTo(Errors.NONE);
  }

  private void deleteWithoutDroppingItsCommits() {
    realm.partitionsFull = true;
    assertThat(client.deleteGroup()).isEqualTo(Errors.NONE);
    realm.clock.advance(100);
    realm.partitionsFull = false;
  }

  private Connection rebuildFrom(Map<ByteString, ByteString> copy) {
    shard.current().close();
    shard.state.clear();
    shard.state.putAll(copy);
    shard.state.put(GroupShard.REBUILT_KEY, ByteString.EMPTY);
    shard.elect(realm.three);
    return new Connection(realm.three);
  }
}
