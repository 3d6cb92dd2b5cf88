package dev.baton.groups.shard;

import static org.apache.kafka.coordinator.group.classic.ClassicGroupState.STABLE;

import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData.SyncGroupRequestAssignment;
import org.apache.kafka.common.protocol.types.SchemaException;
import org.apache.kafka.coordinator.group.Group;
import org.apache.kafka.coordinator.group.classic.ClassicGroup;
import org.apache.kafka.coordinator.group.classic.ClassicGroupMember;
import org.jspecify.annotations.Nullable;

/**
 * A rejoin that a change of leader or coordinator has forced is no rebalance. A new generation
 * would fail the commits that are under way, and their records would come twice.
 *
 * <p>Kafka answers a follower that has nothing new with the present generation. Here the leader is
 * answered so too. It may also have seen a topic change, which shows in what it then assigns.
 */
final class ForcedJoins {
  private ForcedJoins() {}

  /** Null unless this is the leader of a stable group of consumers, and has nothing new. */
  static @Nullable JoinGroupResponseData answer(@Nullable Group known, JoinGroupRequestData join) {
    if (!(known instanceof ClassicGroup group
        && join.groupInstanceId() == null
        && isLedBy(group, join.memberId())
        && join.protocolType().equals(ConsumerProtocol.PROTOCOL_TYPE)
        && group.member(join.memberId()).matches(join.protocols())
        && assigned(group) != null)) {
      return null;
    }
    return new JoinGroupResponseData()
        .setMembers(group.currentClassicGroupMembers())
        .setMemberId(join.memberId())
        .setGenerationId(group.generationId())
        .setProtocolType(join.protocolType())
        .setProtocolName(group.protocolName().orElse(null))
        .setLeader(join.memberId());
  }

  /** Whether a stable group's leader deals out other partitions than its members have. */
  static boolean assignsOtherPartitions(@Nullable Group known, SyncGroupRequestData sync) {
    if (!(known instanceof ClassicGroup group
        && isLedBy(group, sync.memberId())
        && sync.generationId() == group.generationId()
        && !sync.assignments().isEmpty())) {
      return false;
    }
    Set<TopicPartition> held = assigned(group);
    List<byte[]> dealt =
        sync.assignments().stream().map(SyncGroupRequestAssignment::assignment).toList();
    return held != null && !held.equals(partitionsOf(dealt));
  }

  private static boolean isLedBy(ClassicGroup group, String member) {
    return group.isInState(STABLE)
        && group.protocolType().equals(Optional.of(ConsumerProtocol.PROTOCOL_TYPE))
        && group.isLeader(member)
        && group.hasMember(member)
        && !group.member(member).isStaticMember();
  }

  private static @Nullable Set<TopicPartition> assigned(ClassicGroup group) {
    return partitionsOf(group.allMembers().stream().map(ClassicGroupMember::assignment).toList());
  }

  /** Null if one cannot be read. */
  private static @Nullable Set<TopicPartition> partitionsOf(List<byte[]> assignments) {
    var partitions = new HashSet<TopicPartition>();
    try {
      for (byte[] bytes : assignments) {
        if (bytes.length > 0) {
          partitions.addAll(
              ConsumerProtocol.deserializeAssignment(ByteBuffer.wrap(bytes)).partitions());
        }
      }
    } catch (SchemaException unreadable) {
      return null;
    }
    return partitions;
  }
}
