package dev.baton.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.codec.ProtoWriter;
import dev.baton.core.proto.Records;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.ArrayList;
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

  private static Optional<Summary> check(byte[] batch) {
    try {
      var sent = new ProtoWriter(batch.length);
      System.arraycopy(batch, 0, sent.array(), sent.skip(batch.length), batch.length);
      Records records =
          BatchChecker.forRequest((short) 13, (short) -1).check(sent).getWrite().getRecords();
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
    RecordBatch batch = MemoryRecords.readableRecords(ByteBuffer.wrap(bytes)).firstBatch();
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
    return Optional.of(
        new Summary(
            records.size(),
            maxTimestamp,
            Fingerprint.of(onlyStreamed(batch)),
            batch.producerId(),
            batch.producerEpoch(),
            batch.baseSequence()));
  }

  /** A batch's plain iterator expands all of it at once, which can fill a heap. */
  private static RecordBatch onlyStreamed(RecordBatch batch) {
    return (RecordBatch)
        Proxy.newProxyInstance(
            RecordBatch.class.getClassLoader(),
            new Class<?>[] {RecordBatch.class},
            (_, method, arguments) -> {
              assertThat(method.getName()).isNotEqualTo("iterator");
              return method.invoke(batch, arguments);
            });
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
