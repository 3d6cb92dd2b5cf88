package dev.baton.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import dev.baton.core.codec.ProtoWriter;
import dev.baton.kafka.memory.Limits;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.zip.CRC32C;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.xerial.snappy.Snappy;

/** A few bytes of compressed data must not make a node allocate what they claim to be. */
class ClaimedSizesTest {
  private static final String SNAPPY_HEADER = "82534e41505059000000000100000001";

  @ParameterizedTest
  @CsvSource({
    "SNAPPY, " + SNAPPY_HEADER + "1000000000, Snappy chunk claims 268435456 bytes",
    "SNAPPY, " + SNAPPY_HEADER + SNAPPY_HEADER + "1000000000, Snappy chunk claims 268435456 bytes",
    "SNAPPY, " + SNAPPY_HEADER + "00000006808080800100, cannot expand to the 268435456",
    "SNAPPY, 808080800100, cannot expand to the 268435456",
    "LZ4, 04224d186040820000001000, cannot be read",
    "ZSTD, 28b52ffda000000010010000, cannot be read",
    "GZIP, 1f8b080000000000000003000000000000000010, cannot be read"
  })
  void aClaimOf256MibIsRefusedUnallocated(CompressionType codec, String hex, String cause) {
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    ProtoWriter batch = batch(codec, HexFormat.of().parseHex(hex));
    long before = threads.getCurrentThreadAllocatedBytes();

    assertThatThrownBy(() -> check(batch))
        .isInstanceOf(ApiException.class)
        .satisfies(
            _ -> assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(32 << 20))
        .hasMessageContaining(cause);
  }

  @Test
  void aSnappyChunkThatTrulyExpandsPastTheLimitIsRefused() throws IOException {
    var batch = batch(CompressionType.SNAPPY, Snappy.compress(new byte[Limits.REQUEST_BYTES + 1]));

    assertThatThrownBy(() -> check(batch))
        .isInstanceOf(RecordTooLargeException.class)
        .hasMessageContaining("Snappy chunk expands to 33554433 bytes");
  }

  /** As librdkafka sends it. */
  @Test
  void oneBareSnappyChunkOfTheDensestKindIsTaken() throws IOException {
    byte[] plain = whole(CompressionType.NONE, 1 << 20);
    byte[] records = Arrays.copyOfRange(plain, BatchHeader.BYTES, plain.length);

    assertThat(check(batch(CompressionType.SNAPPY, Snappy.compress(records)))).isEqualTo(1);
  }

  private static int check(ProtoWriter batch) {
    var checker = BatchChecker.forRequest((short) 13, (short) -1, null, System::currentTimeMillis);
    return checker.check(batch).getWrite().getRecords().getCount();
  }

  private static byte[] whole(CompressionType codec, int valueBytes) {
    var record = new SimpleRecord(new byte[valueBytes]);
    return Utils.toArray(MemoryRecords.withRecords(Compression.of(codec).build(), record).buffer());
  }

  /** A sound header for one record, and then these bytes. */
  private static ProtoWriter batch(CompressionType codec, byte[] records) {
    int size = BatchHeader.BYTES + records.length;
    var batch = new ProtoWriter(size);
    batch.skip(size);
    var bytes = ByteBuffer.wrap(batch.array()).put(whole(codec, 1), 0, BatchHeader.BYTES);
    bytes.put(records).putInt(Long.BYTES, size - Long.BYTES - Integer.BYTES);
    int covered = DefaultRecordBatch.CRC_OFFSET + Integer.BYTES;
    var crc = new CRC32C();
    crc.update(batch.array(), covered, size - covered);
    bytes.putInt(DefaultRecordBatch.CRC_OFFSET, (int) crc.getValue());
    return batch;
  }
}
