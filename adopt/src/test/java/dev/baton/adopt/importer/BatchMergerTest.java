package dev.baton.adopt.importer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.core.api.SourceKafka.Merged;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class BatchMergerTest {
  @ParameterizedTest
  @EnumSource
  void recordsKeepTheirContentsAndTheirOrder(CompressionType codec) {
    Header[] headers = {new RecordHeader("h", bytes("x")), new RecordHeader("none", null)};
    List<SimpleRecord> sent =
        List.of(
            new SimpleRecord(5_000, bytes("a"), bytes("1"), headers),
            new SimpleRecord(9_000_000_000L, bytes("b"), (byte[]) null),
            new SimpleRecord(-1, (byte[]) null, bytes("no key, no time")),
            new SimpleRecord(7, bytes(""), new byte[70_000]));

    Merged merged =
        BatchMerger.merge(
            List.of(
                batch(CompressionType.NONE, sent.get(0)),
                batch(codec, sent.get(1), sent.get(2)),
                batch(CompressionType.NONE, sent.get(3))));

    RecordBatch batch = read(merged);
    assertThat(merged.batches()).isEqualTo(3);
    assertThat(batch.compressionType()).isEqualTo(codec);
    assertThat(batch.maxTimestamp()).isEqualTo(9_000_000_000L);
    assertThat(batch.lastOffset()).isEqualTo(3);
    var offsets = new ArrayList<Long>();
    batch.forEach(it -> offsets.add(it.offset()));
    assertThat(offsets).containsExactly(0L, 1L, 2L, 3L);
    assertThat(batch).map(SimpleRecord::new).isEqualTo(sent);
  }

  @Test
  void aBatchThatWouldExpandTooFarIsLeftWhole() {
    var small = new SimpleRecord(1, bytes("small"));
    ByteString little = batch(CompressionType.NONE, small);
    ByteString large =
        batch(
            CompressionType.ZSTD,
            new SimpleRecord(99, bytes("fits")),
            new SimpleRecord(new byte[1 << 20]));

    Merged merged = BatchMerger.merge(List.of(little, little, large, little));

    assertThat(merged.batches()).isEqualTo(2);
    assertThat(read(merged)).map(SimpleRecord::new).containsExactly(small, small);
    assertThat(read(merged).maxTimestamp()).isEqualTo(1);
    assertThat(BatchMerger.merge(List.of(large, little))).isEqualTo(new Merged(large, 1));
  }

  private static RecordBatch read(Merged merged) {
    RecordBatch batch =
        MemoryRecords.readableRecords(ByteBuffer.wrap(merged.batch().toByteArray())).firstBatch();
    batch.ensureValid();
    return batch;
  }

  private static ByteString batch(CompressionType codec, SimpleRecord... records) {
    return ByteString.copyFrom(
        MemoryRecords.withRecords(Compression.of(codec).build(), records).buffer());
  }

  private static byte[] bytes(String text) {
    return text.getBytes(UTF_8);
  }
}
