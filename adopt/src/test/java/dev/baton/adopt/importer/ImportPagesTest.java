package dev.baton.adopt.importer;

import static dev.baton.adopt.importer.OffsetRecords.commit;
import static dev.baton.adopt.importer.OffsetRecords.key;
import static dev.baton.adopt.importer.OffsetRecords.record;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.adopt.BothSides;
import dev.baton.core.model.PartitionId;
import dev.baton.groups.proto.ImportPage;
import dev.baton.groups.proto.ImportedGroup;
import dev.baton.groups.shard.KafkaShard;
import java.util.List;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupMemberMetadataKey;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupMemberMetadataValue;
import org.apache.kafka.coordinator.group.generated.GroupMetadataKey;
import org.apache.kafka.coordinator.group.generated.GroupMetadataValue;
import org.apache.kafka.coordinator.group.generated.LegacyOffsetCommitKey;
import org.apache.kafka.coordinator.group.generated.LegacyOffsetCommitValue;
import org.apache.kafka.coordinator.group.generated.OffsetCommitValue;
import org.apache.kafka.coordinator.group.generated.ShareGroupMetadataKey;
import org.apache.kafka.coordinator.group.generated.ShareGroupMetadataValue;
import org.junit.jupiter.api.Test;

/** From the records of {@code __consumer_offsets} to what the shards are sent. */
class ImportPagesTest {
  private BothSides sides = OffsetRecords.sides(1);
  private final OffsetsLog log = new OffsetsLog(0);

  @Test
  void eachKeyKeepsItsLastValueInEitherFormat() {
    var legacy = new LegacyOffsetCommitKey().setTopic(OffsetRecords.TOPIC);
    var nine = new LegacyOffsetCommitValue().setOffset(9);
    add(record(legacy.setGroup("old"), nine), record(legacy.setGroup("gone"), nine));
    add(commit("reset", 7), commit("reset", 3), record(key("gone"), null));

    assertThat(offsets()).containsExactlyInAnyOrder("old=9", "reset=3");
  }

  @Test
  void aTransactionsOffsetCountsOnceCommittedAndUnlessALaterOneWasWritten() {
    addInTransaction(1, commit("committed", 1), commit("overtaken", 1), commit("deleted", 1));
    addInTransaction(2, commit("aborted", 2));
    add(commit("overtaken", 5), record(key("deleted"), null));
    end(2, ControlRecordType.ABORT);
    assertThat(log.hasTransactionSince(1)).isTrue();
    end(1, ControlRecordType.COMMIT);

    assertThat(log.hasTransactionSince(1)).isFalse();
    assertThat(offsets()).containsExactlyInAnyOrder("committed=1", "overtaken=5");
  }

  @Test
  void offsetsOfDeletedTopicsAreLeftAndThoseOfNewOnesWaitForTheCatalog() {
    add(record(key("a"), new OffsetCommitValue().setTopicId(Uuid.ONE_UUID)));
    add(record(key("a").setTopic("other"), new OffsetCommitValue()));
    assertThat(offsets()).isEmpty();

    sides.createInKafka("other");

    assertThatThrownBy(this::offsets).hasMessageContaining("yet to copy other-0");
  }

  @Test
  void aShareGroupIsNamedAndNotDropped() {
    add(record(new ShareGroupMetadataKey().setGroupId("queue"), new ShareGroupMetadataValue()));

    assertThatThrownBy(this::offsets).hasMessageContainingAll("does not support", "queue");
  }

  @Test
  void membersComeInOrderOfLastWriteAndOffsetsInBoundedPages() {
    int partitions = ImportPages.MAX_OFFSETS + 1;
    sides = OffsetRecords.sides(partitions);
    add(member("a", ""), member("b", ""), member("a", ""));
    for (int index = 0; index < partitions; index++) {
      add(record(key("g").setPartition(index), new OffsetCommitValue().setOffset(index)));
    }

    List<ImportPage> own = pages().get(PartitionId.shardOf("g").index());

    assertThat(own).extracting(ImportPage::getLast).containsExactly(false, true);
    assertThat(own.getFirst().getGroups(0).getRecordsList())
        .map(it -> KafkaShard.decode(it.getKey(), it.getValue()).key())
        .map(key -> ((ConsumerGroupMemberMetadataKey) key).memberId())
        .containsExactly("b", "a");
    assertThat(offsets()).hasSize(partitions).doesNotHaveDuplicates();
    assertThat(pages()).hasSize(PartitionId.GROUP_SHARDS).allMatch(it -> it.getLast().getLast());
  }

  @Test
  void aGroupThatIsTooLargeForACallComesInParts() {
    add(commit("g", 4));
    for (int member = 0; member < 150; member++) {
      add(member("m" + member, "x".repeat(30_000)));
    }

    assertThat(offsets()).containsExactly("g=4");
    assertThat(pages().get(PartitionId.shardOf("g").index()))
        .allMatch(it -> it.getSerializedSize() <= 4 << 20)
        .flatMap(ImportPage::getGroupsList)
        .flatMap(ImportedGroup::getRecordsList)
        .hasSize(150);
  }

  @Test
  void aGroupThatCannotBeSplitIsNamedAndNotDropped() {
    var member = new GroupMetadataValue.MemberMetadata().setSubscription(new byte[5 << 20]);
    add(
        record(
            new GroupMetadataKey().setGroup("huge"),
            new GroupMetadataValue().setMembers(List.of(member))));

    assertThatThrownBy(this::pages).hasMessageContainingAll("'huge'", "over 4 MiB");
  }

  private static SimpleRecord member(String id, String clientId) {
    return record(
        new ConsumerGroupMemberMetadataKey().setGroupId("g").setMemberId(id),
        new ConsumerGroupMemberMetadataValue().setClientId(clientId));
  }

  private void add(SimpleRecord... records) {
    log.add(OffsetRecords.batch(log.nextOffset(), 0, records));
  }

  private void add(MemoryRecords records) {
    KafkaBatches.of(records).forEach(log::add);
  }

  private void addInTransaction(long producer, SimpleRecord... records) {
    add(
        MemoryRecords.withTransactionalRecords(
            log.nextOffset(), Compression.NONE, producer, (short) 0, 0, 0, records));
  }

  private void end(long producer, ControlRecordType how) {
    add(
        MemoryRecords.withEndTransactionMarker(
            log.nextOffset(), 0, 0, producer, (short) 0, new EndTransactionMarker(how, 0)));
  }

  private List<List<ImportPage>> pages() {
    return ImportPages.of(log, 0, sides.view(), sides);
  }

  private List<String> offsets() {
    return OffsetRecords.offsetsIn(pages().stream().flatMap(List::stream));
  }
}
