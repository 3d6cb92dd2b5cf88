package dev.baton.groups.shard;

import dev.baton.core.proto.KeyedWrite;
import dev.baton.groups.proto.ImportedGroup;
import java.util.List;
import java.util.function.Predicate;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorResult;
import org.apache.kafka.coordinator.group.GroupMetadataManager;
import org.apache.kafka.coordinator.group.classic.ClassicGroup;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupRegularExpressionValue;
import org.apache.kafka.coordinator.group.modern.MemberState;
import org.apache.kafka.coordinator.group.modern.consumer.ConsumerGroup;
import org.apache.kafka.coordinator.group.modern.consumer.ConsumerGroupMember;

/** Adds an adopted Kafka's groups to a running coordinator, with their members and generations. */
public record ImportedMembers(KafkaShard kafka) {
  /** Takes a group or a part of one. Each key has one record, so a repeat changes nothing. */
  public void add(ImportedGroup group) {
    if (group.getRecordsCount() > 0) {
      List<CoordinatorRecord> records =
          group.getRecordsList().stream().map(ImportedMembers::decode).toList();
      kafka.commit(new CoordinatorResult<>(records), KeyedWrite.newBuilder());
    } else {
      kafka.addGroupWithOnlyOffsets(group.getName());
    }
  }

  /**
   * Call it when the members can be heard. Kafka's {@code onLoaded} would restart the timers of all
   * the shard's other groups too.
   */
  public void startSessions(Predicate<String> ofGroups) {
    GroupMetadataManager manager = kafka.members();
    for (String name : manager.groupIds().stream().filter(ofGroups).toList()) {
      switch (kafka.group(name)) {
        case ClassicGroup group ->
            group
                .allMembers()
                .forEach(it -> manager.rescheduleClassicGroupMemberHeartbeat(group, it));
        case ConsumerGroup group -> group.members().values().forEach(it -> startTimers(name, it));
        case null, default -> {}
      }
    }
  }

  private void startTimers(String group, ConsumerGroupMember member) {
    try {
      var session =
          GroupMetadataManager.class.getDeclaredMethod(
              "scheduleConsumerGroupSessionTimeout", String.class, String.class);
      var revocation =
          GroupMetadataManager.class.getDeclaredMethod(
              "scheduleConsumerGroupRebalanceTimeout",
              String.class,
              String.class,
              int.class,
              int.class);
      session.setAccessible(true);
      revocation.setAccessible(true);
      session.invoke(kafka.members(), group, member.memberId());
      if (member.state() == MemberState.UNREVOKED_PARTITIONS) {
        revocation.invoke(
            kafka.members(),
            group,
            member.memberId(),
            member.memberEpoch(),
            member.rebalanceTimeoutMs());
      }
    } catch (ReflectiveOperationException e) {
      throw KafkaShard.otherVersion(e);
    }
  }

  /**
   * A regular expression is resolved again once there are topics newer than its version. Kafka's is
   * an offset in its metadata log, far above the catalog's, and would hide new topics.
   */
  private static CoordinatorRecord decode(ImportedGroup.Record stored) {
    CoordinatorRecord record = KafkaShard.decode(stored.getKey(), stored.getValue());
    if (record.value().message() instanceof ConsumerGroupRegularExpressionValue regex) {
      regex.setVersion(0).setTimestamp(0);
    }
    return record;
  }
}
