package dev.baton.groups.offsets;

import com.google.protobuf.ByteString;
import dev.baton.core.api.GroupShard;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.KeyedWrite;
import dev.baton.core.proto.Token;
import dev.baton.core.proto.Topic;
import dev.baton.groups.proto.GroupTopics;
import dev.baton.groups.shard.ShardLog;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * For each group that has committed: its creation id and its topics. A topic is logged here before
 * the first commit to it is sent, so the index finds every offset that the group has.
 */
public final class GroupTopicIndex {
  private final GroupShard shard;
  private final ShardLog log;
  private final Map<String, GroupTopics> entries = new LinkedHashMap<>();

  public GroupTopicIndex(GroupShard shard, ShardLog log) {
    this.shard = shard;
    this.log = log;
    ShardLog.forEachUnder(
        shard,
        ShardLog.TOPIC_INDEX_PREFIX,
        (group, value) -> entries.put(group, ShardLog.parse(GroupTopics.parser(), value)));
  }

  public Set<String> groups() {
    return entries.keySet();
  }

  /** The entry of a group that has never committed has no topics. */
  public GroupTopics of(String group) {
    return entries.getOrDefault(group, GroupTopics.getDefaultInstance());
  }

  /** The entry's topics that have not been deleted, provided that the catalog is not behind. */
  public List<Topic> liveTopics(GroupTopics entry) {
    var topics = new ArrayList<Topic>();
    for (int number : entry.getTopicsList()) {
      Topic topic = shard.broker().catalog().topic(number);
      if (topic != null) {
        topics.add(topic);
      }
    }
    return topics;
  }

  public List<PartitionId> livePartitions(GroupTopics entry) {
    return liveTopics(entry).stream().flatMap(topic -> partitions(topic).stream()).toList();
  }

  static List<PartitionId> partitions(Topic topic) {
    return IntStream.range(0, topic.getFirstLegsCount())
        .mapToObj(index -> new PartitionId(topic.getNumber(), index))
        .toList();
  }

  static boolean has(GroupTopics entry, int topic) {
    for (int i = 0; i < entry.getTopicsCount(); i++) {
      if (entry.getTopics(i) == topic) {
        return true;
      }
    }
    return false;
  }

  /** Logs topics that are new to the group, and returns its creation id. */
  long enter(String group, List<Integer> topics, Token deletedBy) {
    GroupTopics old = of(group);
    var all = new LinkedHashSet<Integer>();
    liveTopics(old).forEach(topic -> all.add(topic.getNumber()));
    all.addAll(topics);
    GroupTopics.Builder next = old.toBuilder().clearTopics().addAllTopics(all);
    if (!entries.containsKey(group)) {
      next.setCreation(shard.random().nextLong())
          .setDeletedByEpoch(deletedBy.getShardEpoch())
          .setDeletedByCounter(deletedBy.getCounter());
    }
    put(group, next.build());
    return next.getCreation();
  }

  void put(String group, GroupTopics entry) {
    entries.put(group, entry);
    var write = KeyedWrite.newBuilder();
    write.addPairsBuilder().setKey(key(group)).setValue(entry.toByteString());
    log.append(write, () -> {});
  }

  /** Voids the group's offsets, by a pair that the caller must log at once. */
  public void remove(String group, KeyedWrite.Builder write) {
    if (entries.remove(group) != null) {
      write.addPairsBuilder().setKey(key(group));
    }
  }

  private static ByteString key(String group) {
    return ShardLog.TOPIC_INDEX_PREFIX.concat(ByteString.copyFromUtf8(group));
  }
}
