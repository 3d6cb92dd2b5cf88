package dev.baton.groups.offsets;

import com.google.protobuf.ByteString;
import dev.baton.core.api.GroupShard;
import dev.baton.core.model.Gather;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.KeyedWrite;
import dev.baton.core.proto.Status;
import dev.baton.groups.proto.GroupTopics;
import dev.baton.groups.shard.ShardLog;
import java.nio.ByteBuffer;
import java.util.EnumSet;
import java.util.Set;

/**
 * Frees the room that deleted groups' commits take in the data partitions. The write that deletes a
 * group leaves a note in the shard, which stays until every partition has dropped its commit.
 */
public final class OffsetCleaner {
  private final GroupShard shard;
  private final ShardLog log;
  private final GroupTopicIndex topicIndex;
  private final OffsetStore store;

  public OffsetCleaner(
      GroupShard shard, ShardLog log, GroupTopicIndex topicIndex, OffsetStore store) {
    this.shard = shard;
    this.log = log;
    this.topicIndex = topicIndex;
    this.store = store;
  }

  /** Adds the note to the write that is about to delete the group. */
  public void note(String group, KeyedWrite.Builder write) {
    GroupTopics entry = topicIndex.of(group);
    if (!topicIndex.liveTopics(entry).isEmpty()) {
      write
          .addPairsBuilder()
          .setKey(key(group, entry.getCreation()))
          .setValue(entry.toByteString());
    }
  }

  /** Whether the shard has a note for that creation of the group. */
  static boolean isDeleted(GroupShard shard, String group, long creation) {
    return shard.state().containsKey(key(group, creation));
  }

  /** Takes up every note that has committed. */
  public void dropAll() {
    int groupFrom = ShardLog.LEFTOVERS_PREFIX.size() + Long.BYTES;
    shard.state().entrySet().stream()
        .filter(pair -> pair.getKey().startsWith(ShardLog.LEFTOVERS_PREFIX))
        .toList()
        .forEach(
            pair ->
                drop(
                    pair.getKey().substring(groupFrom).toStringUtf8(),
                    ShardLog.parse(GroupTopics.parser(), pair.getValue())));
  }

  /** Only once the deletion has committed, since until then the group may live on. */
  public void drop(String group, GroupTopics entry) {
    ByteString key = key(group, entry.getCreation());
    if (shard.state().containsKey(key) && !log.isCatalogBehind()) {
      store.afterCommits(group, () -> dropEverywhere(group, entry, key));
    }
  }

  private void dropEverywhere(String group, GroupTopics entry, ByteString key) {
    var gather = new Gather();
    Set<Status> outcomes = EnumSet.of(Status.OK);
    for (PartitionId partition : topicIndex.livePartitions(entry)) {
      store.drop(
          partition, group, entry.getCreation(), gather.part(it -> outcomes.add(it.getStatus())));
    }
    gather.then(
        () -> {
          if (outcomes.size() == 1) {
            var write = KeyedWrite.newBuilder();
            write.addPairsBuilder().setKey(key);
            log.append(write, () -> {});
          }
        });
  }

  /** A name can be used and deleted again before its first note is gone. */
  private static ByteString key(String group, long creationId) {
    var creation = ByteBuffer.allocate(Long.BYTES).putLong(0, creationId);
    return ShardLog.LEFTOVERS_PREFIX
        .concat(ByteString.copyFrom(creation))
        .concat(ByteString.copyFromUtf8(group));
  }
}
