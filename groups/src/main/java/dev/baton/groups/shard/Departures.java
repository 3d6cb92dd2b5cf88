package dev.baton.groups.shard;

import com.google.protobuf.ByteString;
import dev.baton.core.api.GroupShard;
import dev.baton.core.proto.KeyedWrite;
import dev.baton.groups.request.ClientCall;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData.MemberIdentity;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.generated.GroupMetadataKey;

/**
 * The members that have left a classic group since its last logged generation.
 *
 * <p>Kafka logs a classic group only when a rebalance ends. After a handoff in the middle of one,
 * the next coordinator would take a departed member for present, and its partitions would go unread
 * until its session expired. So each group's departures are logged, as one LeaveGroup request that
 * the next coordinator runs again. Builds that know no {@link Rosters} have only this.
 */
final class Departures {
  private static final short VERSION = 5;

  private final Map<String, LeaveGroupRequestData> byGroup = new LinkedHashMap<>();

  Departures(GroupShard shard) {
    ShardLog.forEachUnder(
        shard,
        ShardLog.DEPARTURES_PREFIX,
        (_, value) -> {
          var request = ClientCall.parse(ApiKeys.LEAVE_GROUP, VERSION, value);
          var leave = (LeaveGroupRequestData) request.data();
          byGroup.put(leave.groupId(), leave);
        });
  }

  List<LeaveGroupRequestData> all() {
    return List.copyOf(byGroup.values());
  }

  /** Adds the members that the response lets go, by a pair that the caller must log at once. */
  void add(String group, LeaveGroupResponseData response, KeyedWrite.Builder write) {
    var earlier = byGroup.get(group);
    var leave =
        earlier == null ? new LeaveGroupRequestData().setGroupId(group) : earlier.duplicate();
    int before = leave.members().size();
    for (var member : response.members()) {
      if (member.errorCode() == Errors.NONE.code()
          && leave.members().size() < GroupSettings.KAFKA.classicGroupMaxSize()) {
        leave
            .members()
            .add(
                new MemberIdentity()
                    .setMemberId(member.memberId())
                    .setGroupInstanceId(member.groupInstanceId()));
      }
    }
    if (leave.members().size() > before) {
      byGroup.put(group, leave);
      var value = ByteString.copyFrom(MessageUtil.toByteBufferAccessor(leave, VERSION).buffer());
      write.addPairsBuilder().setKey(key(group)).setValue(value);
    }
  }

  /** Drops, in the same write, the departures that a new record of their group makes obsolete. */
  void settle(List<CoordinatorRecord> records, KeyedWrite.Builder write) {
    for (CoordinatorRecord record : records) {
      if (record.key() instanceof GroupMetadataKey key && byGroup.remove(key.group()) != null) {
        write.addPairsBuilder().setKey(key(key.group()));
      }
    }
  }

  private static ByteString key(String group) {
    return ShardLog.DEPARTURES_PREFIX.concat(ByteString.copyFromUtf8(group));
  }
}
