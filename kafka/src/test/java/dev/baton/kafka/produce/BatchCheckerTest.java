package dev.baton.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.baton.core.codec.ProtoWriter;
import dev.baton.core.model.ScheduleHorizon;
import dev.baton.core.proto.Records;
import dev.baton.kafka.wire.StoredRecords;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.zip.CRC32C;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.xerial.snappy.SnappyError;

class BatchCheckerTest {
  private record Summary(
      int count, long maxTimestamp, int fingerprint, long producer, int epoch, int sequence) {}

  private final Random random = new Random(1);

  @ParameterizedTest
  @EnumSource
  void takesJustTheRecordsThatAConsumerCanRead(CompressionType codec) {
    int taken = 0;
    for (int round = 0; round < 2_000; round++) {
      byte[] batch = batch(codec);
      if (round % 4 > 0) {
        damageRecords(batch);
      }

      Optional<Summary> checked = check(batch);

      assertThat(checked).as("round %d", round).isEqualTo(readByKafka(batch));
      taken += checked.isPresent() ? 1 : 0;
    }
    assertThat(taken).isBetween(500, 1_900);
  }

  @Test
  void onlyABatchThatMustBeSplitHasALimitOnHeaders() {
    var gzip = CompressionType.GZIP;
    assertThat(check(withHeaders(gzip, 2, 10_000, ScheduleHorizon.HEADER))).isPresent();
    assertThat(check(withHeaders(gzip, 1, 10_001, ScheduleHorizon.HEADER))).isEmpty();
    assertThat(check(withHeaders(gzip, 1, 10_001, "other"))).isPresent();
  }

  @ParameterizedTest
  @EnumSource(names = {"NONE", "GZIP"})
  void aStoredBatchIsReadInTheRoomOfOneRecordWhateverItsHeaders(CompressionType codec) {
    RecordBatch stored = firstBatch(withHeaders(codec, 40, 100_000, "other"));
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();

    Fingerprint.of(stored);

    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(2 << 20);
  }

  private static Optional<Summary> check(byte[] batch) {
    try {
      var sent = new ProtoWriter(batch.length);
      System.arraycopy(batch, 0, sent.array(), sent.skip(batch.length), batch.length);
      Records records =
          BatchChecker.forRequest((short) 13, (short) -1, null, System::currentTimeMillis)
              .check(sent)
              .getWrite()
              .getRecords();
      return Optional.of(
          new Summary(
              records.getCount(),
              records.getMaxTimestamp(),
              records.getFingerprint(),
              records.getProducerId(),
              records.getProducerEpoch(),
              records.getFirstSequence()));
    } catch (ApiException refused) {
      return Optional.empty();
    }
  }

  private static Optional<Summary> readByKafka(byte[] bytes) {
    RecordBatch batch = firstBatch(bytes);
    List<Record> records = new ArrayList<>();
    try (var each = batch.streamingIterator(BufferSupplier.NO_CACHING, 1 << 20)) {
      each.forEachRemaining(records::add);
    } catch (RuntimeException | SnappyError unreadable) {
      return Optional.empty();
    }
    long maxTimestamp = -1;
    for (int i = 0; i < records.size(); i++) {
      if (records.get(i).offset() != i) {
        return Optional.empty();
      }
      maxTimestamp = Math.max(maxTimestamp, records.get(i).timestamp());
    }
    try (var stored = new StoredRecords(batch)) {
      for (Record record : records) {
        assertThat(stored.next()).isTrue();
        assertThat(stored.offset()).isEqualTo(record.offset());
        assertThat(stored.timestamp()).isEqualTo(record.timestamp());
        assertThat(stored.key()).isEqualTo(record.key());
        assertThat(stored.value()).isEqualTo(record.value());
      }
      assertThat(stored.next()).isFalse();
    }
    return Optional.of(
        new Summary(
            records.size(),
            maxTimestamp,
            Fingerprint.of(batch),
            batch.producerId(),
            batch.producerEpoch(),
            batch.baseSequence()));
  }

  private static RecordBatch firstBatch(byte[] bytes) {
    return MemoryRecords.readableRecords(ByteBuffer.wrap(bytes)).firstBatch();
  }

  /** Each record's first header has the name, and a time. The others are empty. */
  private static byte[] withHeaders(CompressionType codec, int count, int each, String name) {
    var headers = new Header[each];
    Arrays.fill(headers, new RecordHeader("", new byte[0]));
    headers[0] = new RecordHeader(name, new byte[] {'1'});
    var records = new SimpleRecord[count];
    Arrays.fill(records, new SimpleRecord(1, null, new byte[1], headers));
    return Utils.toArray(
        MemoryRecords.withRecords(Compression.of(codec).build(), records).buffer());
  }

  private byte[] batch(CompressionType codec) {
    var records = new SimpleRecord[random.nextInt(1, 5)];
    for (int i = 0; i < records.length; i++) {
      var headers = new Header[random.nextInt(3)];
      for (int j = 0; j < headers.length; j++) {
        headers[j] = new RecordHeader("k".repeat(random.nextInt(3)), field());
      }
      records[i] = new SimpleRecord(random.nextLong(1L << 41), field(), field(), headers);
    }
    return Utils.toArray(
        MemoryRecords.withIdempotentRecords(
                Compression.of(codec).build(),
                random.nextLong(Long.MAX_VALUE),
                (short) random.nextInt(1_000),
                random.nextInt(1 << 30),
                records)
            .buffer());
  }

  private byte[] field() {
    byte[] bytes = new byte[random.nextInt(6)];
    random.nextBytes(bytes);
    return random.nextInt(4) == 0 ? null : bytes;
  }

  /** The checksum is made right again, so that the damage reaches the records' reader. */
  private void damageRecords(byte[] batch) {
    batch[random.nextInt(DefaultRecordBatch.RECORD_BATCH_OVERHEAD, batch.length)] ^=
        (byte) (1 << random.nextInt(8));
    int covered = DefaultRecordBatch.CRC_OFFSET + Integer.BYTES;
    var crc = new CRC32C();
    crc.update(batch, covered, batch.length - covered);
    ByteBuffer.wrap(batch).putInt(DefaultRecordBatch.CRC_OFFSET, (int) crc.getValue());
  }
}
