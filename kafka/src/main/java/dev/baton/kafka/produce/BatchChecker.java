package dev.baton.kafka.produce;

import com.google.protobuf.UnsafeByteOperations;
import dev.baton.core.model.Digests;
import dev.baton.core.proto.Records;
import dev.baton.kafka.wire.Limits;
import io.netty.util.concurrent.FastThreadLocal;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.errors.InvalidTimestampException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.errors.TransactionalIdAuthorizationException;
import org.apache.kafka.common.errors.UnsupportedCompressionTypeException;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;
import org.xerial.snappy.SnappyError;

/** Checks the batches of one Produce request, so that whatever is stored can also be read. */
final class BatchChecker {
  /** The records of a compressed batch are expanded one at a time. */
  private static final int RECORD_BYTES = Limits.REQUEST_BYTES;

  /** What a smaller record counts as, since checking it takes as long. */
  private static final int MIN_RECORD_BYTES = 128;

  private static final short FIRST_VERSION_WITH_ZSTD = 7;

  private static final FastThreadLocal<BufferSupplier> BUFFERS =
      new FastThreadLocal<>() {
        @Override
        protected BufferSupplier initialValue() {
          return BufferSupplier.create();
        }
      };

  private final short version;
  private final short acks;
  private final ScheduleSplitter splitter = new ScheduleSplitter();
  private final RecordScanner scanner = new RecordScanner();
  private long decompressedBytes;

  BatchChecker(short version, short acks) {
    this.acks = acks;
    this.version = version;
  }

  long decompressedBytes() {
    return decompressedBytes;
  }

  /** What taking scheduled records out of their batches has added to the request. */
  int splitBytes() {
    return splitter.madeBytes();
  }

  /**
   * Checks the partition's one batch. Its bytes stay unchanged, unless it has scheduled records.
   *
   * @throws ApiException the one that Kafka has for the fault
   */
  Records check(byte @Nullable [] sent) {
    if (sent == null) {
      throw new InvalidRecordException("A partition must have exactly one record batch");
    }
    try {
      ByteBuffer bytes = ByteBuffer.wrap(sent);
      return check(onlyBatch(bytes), bytes);
    } catch (ApiException e) {
      throw e;
    } catch (IOException | RuntimeException | SnappyError e) {
      // Each codec has its own way to say that it was given nonsense.
      throw new CorruptRecordException("The record batch cannot be read: " + e.getMessage(), e);
    }
  }

  /** As in Kafka, what follows the batch is ignored unless it is another. */
  private DefaultRecordBatch onlyBatch(ByteBuffer bytes) {
    var batches = MemoryRecords.readableRecords(bytes).batchIterator();
    if (!batches.hasNext()) {
      throw new InvalidRecordException("A partition must have exactly one record batch");
    }
    if (!(batches.next() instanceof DefaultRecordBatch batch)
        || batch.magic() != RecordBatch.MAGIC_VALUE_V2) {
      throw new InvalidRecordException("A record batch must have the magic number 2");
    }
    if (version < FIRST_VERSION_WITH_ZSTD && batch.compressionType() == CompressionType.ZSTD) {
      throw new UnsupportedCompressionTypeException("Produce v" + version + " may not use zstd");
    }
    if (batch.sizeInBytes() < bytes.limit() && batches.hasNext()) {
      throw new InvalidRecordException("A partition must have exactly one record batch");
    }
    bytes.limit(batch.sizeInBytes());
    return batch;
  }

  private Records check(DefaultRecordBatch batch, ByteBuffer bytes) throws IOException {
    batch.ensureValid();
    var records = Records.newBuilder().setCount(checkHeader(batch)).setAnyQuorum(acks >= 0);
    scanner.startBatch(batch.baseTimestamp());
    if (batch.isCompressed()) {
      scanCompressed(batch, records.getCount());
    } else {
      scanPlain(bytes.position(DefaultRecordBatch.RECORD_BATCH_OVERHEAD), records.getCount());
    }
    if (scanner.hasScheduled()) {
      try (var each = batch.streamingIterator(BUFFERS.get(), RECORD_BYTES)) {
        splitter.split(batch, each, records);
      }
    } else {

      records
          .setMaxTimestamp(scanner.maxTimestamp())
          .setPayload(UnsafeByteOperations.unsafeWrap(bytes.array(), 0, bytes.limit()))
          .setChecksum(Digests.checksum(bytes.array(), bytes.limit()));
    }
    if (batch.hasProducerId()) {
      records
          .setProducerId(batch.producerId())
          .setProducerEpoch(batch.producerEpoch())
          .setFirstSequence(batch.baseSequence())
          .setFingerprint(scanner.fingerprint());
    }
    return records.build();
  }

  /** Gives the number of records. */
  private static int checkHeader(RecordBatch batch) {
    Integer count = batch.countOrNull();
    if (batch.isTransactional()) {
      throw new TransactionalIdAuthorizationException("Baton does not support transactions");
    }
    if (batch.isControlBatch()) {
      throw new InvalidRecordException("A producer may not send a control batch");
    }
    if (batch.baseOffset() != 0) {
      throw new InvalidRecordException("The base offset must be 0, not " + batch.baseOffset());
    }
    if (count == null || count <= 0 || batch.lastOffset() != count - 1) {
      throw new InvalidRecordException(
          "A batch of " + count + " records cannot end at offset " + batch.lastOffset());
    }
    if (batch.hasProducerId() && (batch.baseSequence() < 0 || batch.producerEpoch() < 0)) {
      throw new InvalidRecordException("A batch with a producer id needs a sequence and an epoch");
    }
    if (batch.timestampType() != TimestampType.CREATE_TIME) {
      throw new InvalidTimestampException("A producer may not set the type LogAppendTime");
    }
    return count;
  }

  private void scanPlain(ByteBuffer records, int count) {
    for (int i = 0; i < count; i++) {
      if (!records.hasRemaining()) {
        throw wrongCount(count);
      }
      int bodyBytes = ByteUtils.readVarint(records);
      countExpanded(bodyBytes);
      scanner.scan(records, bodyBytes);
    }
    if (records.hasRemaining()) {
      throw wrongCount(count);
    }
  }

  private void scanCompressed(DefaultRecordBatch batch, int count) throws IOException {
    boolean passed = false;
    try (InputStream records = batch.recordInputStream(BUFFERS.get())) {
      ByteBuffer record = ByteBuffer.allocate(0);
      for (int i = 0; i < count; i++) {
        int bodyBytes = readSize(records, count);
        countExpanded(bodyBytes);
        if (bodyBytes > record.capacity()) {
          record =
              ByteBuffer.allocate(
                  Math.max(bodyBytes, Math.min(2 * record.capacity(), RECORD_BYTES)));
        }
        int read = records.readNBytes(record.array(), 0, bodyBytes);
        scanner.scan(record.clear().limit(read), bodyBytes);
      }
      if (records.read() >= 0) {
        throw wrongCount(count);
      }
      passed = true;
    } finally {
      // The record that failed may have been expanded in full, and so may one in each other batch.
      decompressedBytes += passed ? 0 : RECORD_BYTES;
    }
  }

  private static int readSize(InputStream records, int count) throws IOException {
    try {
      return ByteUtils.readVarint(records);
    } catch (IllegalArgumentException endOfStream) {
      throw wrongCount(count);
    }
  }

  private void countExpanded(int bodyBytes) {
    if (decompressedBytes > Limits.DECOMPRESSED_BYTES) {
      throw new RecordTooLargeException(
          "The request's records expand to over " + Limits.DECOMPRESSED_BYTES + " bytes");
    }
    if (bodyBytes < 0 || bodyBytes > RECORD_BYTES) {
      throw new InvalidRecordException(
          "A record has " + bodyBytes + " bytes, where the limit is " + RECORD_BYTES);
    }
    decompressedBytes += Math.max(bodyBytes, MIN_RECORD_BYTES);
  }

  private static InvalidRecordException wrongCount(int count) {
    return new InvalidRecordException("The batch does not hold exactly " + count + " records");
  }
}
