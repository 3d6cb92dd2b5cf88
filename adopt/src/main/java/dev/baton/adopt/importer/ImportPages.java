package dev.baton.adopt.importer;

import static org.apache.kafka.common.internals.Topic.isInternal;

import com.google.protobuf.ByteString;
import dev.baton.adopt.link.KafkaView;
import dev.baton.core.api.Catalog;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Topic;
import dev.baton.groups.proto.ImportPage;
import dev.baton.groups.proto.ImportedGroup;
import dev.baton.groups.request.TopicIds;
import dev.baton.groups.shard.KafkaShard;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupCurrentMemberAssignmentKey;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupMemberMetadataKey;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupMetadataKey;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupPartitionMetadataKey;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupRegularExpressionKey;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupTargetAssignmentMemberKey;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupTargetAssignmentMetadataKey;
import org.apache.kafka.coordinator.group.generated.GroupMetadataKey;
import org.apache.kafka.coordinator.group.generated.OffsetCommitKey;
import org.apache.kafka.coordinator.group.generated.OffsetCommitValue;
import org.apache.kafka.image.TopicImage;

/** Sorts one partition of {@code __consumer_offsets} into pages for the group shards. */
final class ImportPages {
  /**
   * A shard sends all of a page's commits at once, and each may have 4,096 characters of metadata.
   */
  static final int MAX_OFFSETS = 250;

  private static final int PAGE_BYTES = 1 << 20;

  /** More would not fit a call between nodes, so a larger group comes in parts. */
  private static final int MAX_MEMBERSHIP_BYTES = 4 << 20;

  /** The pages for one shard. */
  private final class Pile {
    private final List<ImportPage> pages = new ArrayList<>();
    private final ImportPage.Builder page =
        ImportPage.newBuilder().setPartition(partition).setCatalogVersion(catalog.version());
    private int bytes;
    private int offsets;

    void add(ImportedGroup part) {
      if (bytes > 0
          && (bytes + part.getSerializedSize() > PAGE_BYTES
              || offsets + part.getOffsetsCount() > MAX_OFFSETS)) {
        pages.add(page.build());
        page.clearGroups();
        bytes = 0;
        offsets = 0;
      }
      page.addGroups(part);
      bytes += part.getSerializedSize();
      offsets += part.getOffsetsCount();
    }

    List<ImportPage> close() {
      pages.add(page.setLast(true).build());
      return pages;
    }
  }

  private final int partition;
  private final KafkaView view;
  private final Catalog catalog;
  private final Map<String, ImportedGroup.Builder> groups = new LinkedHashMap<>();

  private ImportPages(int partition, KafkaView view, Catalog catalog) {
    this.partition = partition;
    this.view = view;
    this.catalog = catalog;
  }

  /**
   * By shard. Each gets at least one page, as it may coordinate groups that have yet to be created.
   * Throws if something would be lost, with the cause as its message.
   */
  static List<List<ImportPage>> of(OffsetsLog log, int partition, KafkaView view, Catalog catalog) {
    var sorter = new ImportPages(partition, view, catalog);
    log.forEach(sorter::add);
    return sorter.pages();
  }

  private List<List<ImportPage>> pages() {
    List<Pile> piles =
        IntStream.range(0, PartitionId.GROUP_SHARDS).mapToObj(_ -> new Pile()).toList();
    groups.forEach(
        (name, group) -> {
          Pile pile = piles.get(PartitionId.shardOf(name).index());
          List<ImportedGroup.Offset> offsets = List.copyOf(group.getOffsetsList());
          addMembers(group, pile);
          for (int from = 0; from < offsets.size(); from += MAX_OFFSETS) {
            var some = offsets.subList(from, Math.min(from + MAX_OFFSETS, offsets.size()));
            pile.add(ImportedGroup.newBuilder().setName(name).addAllOffsets(some).build());
          }
        });
    return piles.stream().map(Pile::close).toList();
  }

  private static void addMembers(ImportedGroup.Builder group, Pile pile) {
    var part = ImportedGroup.newBuilder().setName(group.getName());
    int bytes = 0;
    for (ImportedGroup.Record record : group.getRecordsList()) {
      if (record.getSerializedSize() > MAX_MEMBERSHIP_BYTES) {
        throw new KafkaException(
            "the members of the classic group '%s' take over %d MiB; stop some until it has moved"
                .formatted(group.getName(), MAX_MEMBERSHIP_BYTES >> 20));
      }
      if (bytes + record.getSerializedSize() > MAX_MEMBERSHIP_BYTES) {
        pile.add(part.build());
        part.clearRecords();
        bytes = 0;
      }
      part.addRecords(record);
      bytes += record.getSerializedSize();
    }
    pile.add(part.build());
  }

  private void add(ByteString key, ByteString value) {
    CoordinatorRecord record = KafkaShard.decode(key, value);
    if (record.key() instanceof OffsetCommitKey offset) {
      addOffset(offset, (OffsetCommitValue) record.value().message());
    } else {
      group(groupOf(record.key())).addRecordsBuilder().setKey(key).setValue(value);
    }
  }

  /** Kafka removes a deleted topic's offsets only some time after the topic. */
  private void addOffset(OffsetCommitKey key, OffsetCommitValue value) {
    TopicImage theirs = view.image().topics().getTopic(key.topic());
    if (theirs == null
        || isInternal(key.topic())
        || !theirs.partitions().containsKey(key.partition())
        || !(value.topicId().equals(theirs.id()) || value.topicId().equals(Uuid.ZERO_UUID))) {
      return;
    }
    Topic ours = TopicIds.find(catalog, theirs.id());
    if (ours == null || !TopicIds.has(ours, key.partition())) {
      throw new KafkaException(
          "the catalog has yet to copy %s-%d".formatted(key.topic(), key.partition()));
    }
    group(key.group())
        .addOffsets(
            ImportedGroup.Offset.newBuilder()
                .setPartition(new PartitionId(ours.getNumber(), key.partition()).packed())
                .setOffset(value.offset())
                .setLeaderEpoch(value.leaderEpoch())
                .setMetadata(value.metadata()));
  }

  private ImportedGroup.Builder group(String name) {
    return groups.computeIfAbsent(name, _ -> ImportedGroup.newBuilder().setName(name));
  }

  private static String groupOf(ApiMessage key) {
    return switch (key) {
      case GroupMetadataKey it -> it.group();
      case ConsumerGroupMetadataKey it -> it.groupId();
      case ConsumerGroupPartitionMetadataKey it -> it.groupId();
      case ConsumerGroupMemberMetadataKey it -> it.groupId();
      case ConsumerGroupTargetAssignmentMetadataKey it -> it.groupId();
      case ConsumerGroupTargetAssignmentMemberKey it -> it.groupId();
      case ConsumerGroupCurrentMemberAssignmentKey it -> it.groupId();
      case ConsumerGroupRegularExpressionKey it -> it.groupId();
      default ->
          throw new KafkaException("Baton does not support the kind of group that has " + key);
    };
  }
}
