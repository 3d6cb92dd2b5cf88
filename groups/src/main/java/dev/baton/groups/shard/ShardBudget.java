package dev.baton.groups.shard;

import com.google.protobuf.ByteString;
import dev.baton.core.api.GroupShard;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocolCollection;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.types.SchemaException;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.Group;
import org.apache.kafka.coordinator.group.classic.ClassicGroup;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupCurrentMemberAssignmentValue;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupMemberMetadataValue;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupRegularExpressionValue;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupTargetAssignmentMemberValue;
import org.apache.kafka.coordinator.group.modern.consumer.ConsumerGroup;
import org.jspecify.annotations.Nullable;

/** Keeps a shard within its part of the heap, counting what only its coordinator holds too. */
public final class ShardBudget {
  /** A group takes up to four keys, and a KIP-848 member four more. */
  public static final int MAX_KEYS = 200_000;

  /** Each member has a timer, also one that was given an id and has yet to join with it. */
  private static final int BYTES_PER_TIMER = 500;

  /** A timer's key holds the ids of group and member, which Kafka's objects hold again. */
  private static final int BYTES_PER_KEY_CHAR = 3;

  // These take a few bytes in the log, and entries of several hash tables in Kafka's objects.
  private static final int BYTES_PER_NAME = 90;
  private static final int BYTES_PER_GROUP_TOPIC = 400;
  private static final int BYTES_PER_TARGET_PARTITION = 50;
  private static final int BYTES_PER_OWNED_PARTITION = 120;
  private static final int BYTES_PER_PROTOCOL = 200;

  /** Stock clients offer no more, and a member's timer pays for these. */
  private static final int FREE_PROTOCOLS = 4;

  private final GroupShard shard;
  private final LoopTasks tasks;

  /** What each group has taken since it was last logged, by member and by subscription. */
  private final Map<String, Map<String, Long>> joins = new HashMap<>();

  /** What Kafka's objects take, by the key of their record or by the name of their group. */
  private final Map<Object, Long> objects = new HashMap<>();

  private long joinBytes;
  private long objectBytes;
  private long copiedBytes;

  ShardBudget(GroupShard shard, LoopTasks tasks) {
    this.shard = shard;
    this.tasks = tasks;
  }

  /** What the coordinator holds beside the shard's state. */
  public long coordinatorBytes() {
    return ownBytes() + copiedBytes;
  }

  /** Each member has its own copy of the topics that its roster holds once. */
  void addCopies(long bytes) {
    copiedBytes += bytes;
  }

  /**
   * What counts towards the shard's share too. The node's limit on coordinators bounds the rest.
   */
  private long ownBytes() {
    return joinBytes
        + objectBytes
        + (long) tasks.size() * BYTES_PER_TIMER
        + tasks.keyChars() * BYTES_PER_KEY_CHAR;
  }

  /** For a new member, or a group's first commit. */
  public void requireForNewcomer() {
    require(hasRoomForNewcomer());
  }

  private boolean hasRoomForNewcomer() {
    return shard.state().size() < MAX_KEYS && usedBytes() < shard.heapLimitBytes();
  }

  /** A member that is refused leaves its group, so a node that is full of other state takes it. */
  private boolean hasRoomToGrow() {
    return usedBytes() / 2 < shard.usualHeapLimitBytes();
  }

  /** For what groups can do without, which must leave room for newcomers. */
  public boolean hasRoomToSpare() {
    return shard.state().size() < MAX_KEYS / 2 && usedBytes() < shard.heapLimitBytes() / 2;
  }

  /** For a member that may bring more metadata. It is refused only as a last resort. */
  void requireForChange(long bytes) {
    require(bytes <= BYTES_PER_TIMER || hasRoomToGrow());
  }

  /** For topics that a KIP-848 group may not have yet. One request can name a heap's worth. */
  void requireForTopics(long count) {
    long bytes = count * (BYTES_PER_NAME + BYTES_PER_GROUP_TOPIC);
    require(count <= 0 || (usedBytes() + bytes) / 2 < shard.heapLimitBytes());
  }

  static long bytesOf(JoinGroupRequestProtocolCollection protocols) {
    long bytes = 0;
    for (var protocol : protocols) {
      bytes += BYTES_PER_NAME + protocol.name().length() + protocol.metadata().length;
    }
    return bytes;
  }

  /** What the member's last join brought, if the group has it. */
  static long bytesOf(@Nullable Group group, String member) {
    return group instanceof ClassicGroup classic && classic.hasMember(member)
        ? bytesOf(classic.member(member).supportedProtocols())
        : 0;
  }

  /** A join takes the place of the member's last, which had {@code earlierBytes}. */
  void onJoined(JoinGroupRequestData join, String member, long earlierBytes) {
    var own = joins.computeIfAbsent(join.groupId(), _ -> new HashMap<>());
    long growth = own.getOrDefault(member, 0L) + bytesOf(join.protocols()) - earlierBytes;
    joinBytes += replace(own, member, Math.max(growth, 0));
    // The group will keep each topic once, and members mostly name the same ones.
    for (var protocol : join.protocols()) {
      List<String> topics = topicsOf(protocol.metadata());
      String subscription = "topics " + topics.stream().mapToLong(String::hashCode).sum();
      joinBytes += replace(own, subscription, (long) topics.size() * BYTES_PER_NAME);
    }
  }

  void onLogged(String group) {
    Map<String, Long> members = joins.remove(group);
    if (members != null) {
      members.values().forEach(bytes -> joinBytes -= bytes);
    }
  }

  /** Takes any of Kafka's records, as it is loaded or logged. */
  void onRecord(CoordinatorRecord record, ByteString key) {
    objectBytes +=
        replace(objects, key, record.value() == null ? 0 : weigh(record.value().message()));
  }

  /** Counts a group's topics and protocols anew. */
  void onChanged(String name, @Nullable Group group) {
    long bytes =
        switch (group) {
          case ConsumerGroup it -> (long) it.subscribedTopicNames().size() * BYTES_PER_GROUP_TOPIC;
          case ClassicGroup it ->
              (long) it.subscribedTopics().map(Set::size).orElse(0) * BYTES_PER_NAME
                  + extraProtocols(it) * BYTES_PER_PROTOCOL;
          case null, default -> 0;
        };
    objectBytes += replace(objects, name, bytes);
  }

  private static long extraProtocols(ClassicGroup group) {
    return group.allMembers().stream()
        .mapToLong(member -> Math.max(member.supportedProtocols().size() - FREE_PROTOCOLS, 0))
        .sum();
  }

  private static long weigh(ApiMessage value) {
    return switch (value) {
      case ConsumerGroupMemberMetadataValue member ->
          (long) member.subscribedTopicNames().size() * BYTES_PER_NAME;
      case ConsumerGroupRegularExpressionValue regex ->
          (long) regex.topics().size() * BYTES_PER_NAME;
      case ConsumerGroupTargetAssignmentMemberValue target ->
          weigh(
              target.topicPartitions().stream().map(it -> it.partitions()),
              BYTES_PER_TARGET_PARTITION);
      case ConsumerGroupCurrentMemberAssignmentValue owned ->
          weigh(
              Stream.concat(
                      owned.assignedPartitions().stream(),
                      owned.partitionsPendingRevocation().stream())
                  .map(it -> it.partitions()),
              BYTES_PER_OWNED_PARTITION);
      default -> 0;
    };
  }

  /** A topic's own table takes about as much as three partitions. */
  private static long weigh(Stream<List<Integer>> topics, int bytesPerPartition) {
    return topics.mapToLong(partitions -> partitions.size() + 3L).sum() * bytesPerPartition;
  }

  private static List<String> topicsOf(byte[] metadata) {
    try {
      var buffer = ByteBuffer.wrap(metadata);
      ConsumerProtocol.deserializeVersion(buffer);
      return ConsumerProtocol.deserializeConsumerProtocolSubscription(buffer, (short) 0).topics();
    } catch (SchemaException notOfAConsumer) {
      return List.of();
    }
  }

  /** Returns the growth. */
  private static <K> long replace(Map<K, Long> sizes, K key, long bytes) {
    Long earlier = bytes == 0 ? sizes.remove(key) : sizes.put(key, bytes);
    return bytes - (earlier == null ? 0 : earlier);
  }

  private long usedBytes() {
    return shard.heapBytes() + ownBytes();
  }

  private void require(boolean hasRoom) {
    if (!hasRoom) {
      throw Errors.GROUP_MAX_SIZE_REACHED.exception(
          "Group shard "
              + shard.index()
              + " is full. Delete groups that are no longer used, or give the nodes more heap.");
    }
  }
}
