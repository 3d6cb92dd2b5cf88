package dev.baton.adopt.importer;

import dev.baton.adopt.BothSides;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.KafkaBatch;
import dev.baton.core.proto.Leg;
import dev.baton.core.proto.Topic;
import dev.baton.groups.proto.ImportPage;
import dev.baton.groups.request.TopicIds;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.coordinator.group.generated.OffsetCommitKey;
import org.apache.kafka.coordinator.group.generated.OffsetCommitValue;

/** What Kafka's coordinator writes to {@code __consumer_offsets}. */
final class OffsetRecords {
  static final String TOPIC = "orders";

  private OffsetRecords() {}

  /** Both have the topic. */
  static BothSides sides(int partitions) {
    var sides = new BothSides();
    Uuid id = sides.createInKafka(TOPIC);
    var topic =
        Topic.newBuilder()
            .setNumber(PartitionId.FIRST_USER_TOPIC)
            .setKafkaId(TopicIds.bytesOf(id))
            .addFirstLegs(Leg.getDefaultInstance());
    for (int index = 1; index < partitions; index++) {
      sides.addPartition(id, index);
      topic.addFirstLegs(Leg.getDefaultInstance());
    }
    sides.topics.add(topic.build());
    return sides;
  }

  static OffsetCommitKey key(String group) {
    return new OffsetCommitKey().setGroup(group).setTopic(TOPIC);
  }

  static SimpleRecord commit(String group, long offset) {
    return record(key(group), new OffsetCommitValue().setOffset(offset));
  }

  /** Without a value, a tombstone. */
  static SimpleRecord record(ApiMessage key, ApiMessage value) {
    return new SimpleRecord(
        MessageUtil.toCoordinatorTypePrefixedBytes(key),
        value == null
            ? null
            : MessageUtil.toVersionPrefixedBytes(value.highestSupportedVersion(), value));
  }

  static KafkaBatch batch(long offset, int leaderEpoch, SimpleRecord... records) {
    return KafkaBatches.of(
            MemoryRecords.withRecords(offset, Compression.NONE, leaderEpoch, records))
        .getFirst();
  }

  /** Each as "group=offset". */
  static List<String> offsetsIn(Stream<ImportPage> pages) {
    return pages
        .flatMap(page -> page.getGroupsList().stream())
        .flatMap(
            group ->
                group.getOffsetsList().stream().map(it -> group.getName() + "=" + it.getOffset()))
        .toList();
  }
}
