package dev.baton.adopt.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.metadata.AbortTransactionRecord;
import org.apache.kafka.common.metadata.BeginTransactionRecord;
import org.apache.kafka.common.metadata.EndTransactionRecord;
import org.apache.kafka.common.metadata.TopicRecord;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.metadata.MetadataRecordSerde;
import org.apache.kafka.server.common.ApiMessageAndVersion;
import org.junit.jupiter.api.Test;

class MetadataLogTest {
  private final MetadataLog log = new MetadataLog();

  @Test
  void whatHasNotCommittedIsLeftForLater() {
    log.append(batch(0, topic("undone")), 0);
    assertThat(log.endOffset()).isZero();
    log.append(batch(0, topic("kept")), 1);
    assertThat(log.image().topics().topicsByName()).containsOnlyKeys("kept");
  }

  @Test
  void aTransactionShowsWholeOrNotAtAll() {
    log.append(
        batch(0, new BeginTransactionRecord(), topic("aborted"), new AbortTransactionRecord()), 9);
    log.append(batch(3, new BeginTransactionRecord(), topic("kept")), 9);
    assertThat(log.image().topics().topicsByName()).isEmpty();
    log.append(batch(5, new EndTransactionRecord()), 9);
    assertThat(log.image().topics().topicsByName()).containsOnlyKeys("kept");
  }

  @Test
  void theLogGoesOnFromASnapshotsEnd() {
    var restored = MetadataLog.ofSnapshot(batch(0, topic("old")), 700, 3);
    restored.append(batch(700, topic("new")), 701);
    assertThat(restored.image().topics().topicsByName()).containsOnlyKeys("old", "new");
    assertThat(restored.image().offset()).isEqualTo(700);
  }

  private static TopicRecord topic(String name) {
    return new TopicRecord().setName(name).setTopicId(new Uuid(7, name.hashCode()));
  }

  private static Records batch(long offset, ApiMessage... messages) {
    SimpleRecord[] records =
        Stream.of(messages).map(MetadataLogTest::recordOf).toArray(SimpleRecord[]::new);
    return MemoryRecords.withRecords(offset, Compression.NONE, 3, records);
  }

  private static SimpleRecord recordOf(ApiMessage message) {
    var versioned = new ApiMessageAndVersion(message, (short) 0);
    var cache = new ObjectSerializationCache();
    var bytes = new byte[MetadataRecordSerde.INSTANCE.recordSize(versioned, cache)];
    MetadataRecordSerde.INSTANCE.write(
        versioned, cache, new ByteBufferAccessor(ByteBuffer.wrap(bytes)));
    return new SimpleRecord(bytes);
  }
}
