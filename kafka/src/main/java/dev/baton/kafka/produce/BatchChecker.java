package dev.baton.kafka.produce;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.baton.core.model.Digests;
import dev.baton.core.proto.Records;
import dev.baton.kafka.wire.Limits;
import io.netty.util.concurrent.FastThreadLocal;
import java.nio.ByteBuffer;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.errors.InvalidTimestampException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.errors.TransactionalIdAuthorizationException;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.BaseRecords;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.jspecify.annotations.Nullable;

/** Checks the batches of one Produce request, so that whatever is stored can also be read. */
final class BatchChecker {
  /** Each record of a compressed batch is expanded into an array of its own. */
  private static final int RECORD_BYTES = Limits.REQUEST_BYTES;

  /** What a smaller record counts as, since checking it takes as long. */
  private static final int MIN_RECORD_BYTES = 128;

  /** A batch as a log entry's body, and its size as it was sent. */
  record Checked(Records records, int sentBytes) {}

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
  private final Fingerprint fingerprint = new Fingerprint();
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
  Checked check(@Nullable BaseRecords sent) {
    if (!(sent instanceof MemoryRecords records)) {
      throw new InvalidRecordException("A partition must have exactly one record batch");
    }
    try {
      ProduceRequest.validateRecords(version, records);
      byte[] payload = new byte[records.firstBatchSize()];
      records.buffer().get(payload);
      return new Checked(check(payload), payload.length);
    } catch (ApiException e) {
      throw e;
    } catch (RuntimeException e) {
      // Each codec has its own way to say that it was given nonsense.
      throw new CorruptRecordException("The record batch cannot be read: " + e.getMessage(), e);
    }
  }

  private Records check(byte[] bytes) {
    RecordBatch batch = MemoryRecords.readableRecords(ByteBuffer.wrap(bytes)).firstBatch();
    batch.ensureValid();
    var records = Records.newBuilder().setCount(checkHeader(batch)).setAnyQuorum(acks >= 0);
    Contents contents = checkRecords(batch);
    if (contents.hasScheduled()) {
      try (var each = batch.streamingIterator(BUFFERS.get(), RECORD_BYTES)) {
        splitter.split(batch, each, records);
      }
    } else {
      ByteString payload = UnsafeByteOperations.unsafeWrap(bytes);
      records
          .setMaxTimestamp(contents.maxTimestamp())
          .setPayload(payload)
          .setChecksum(Digests.checksum(payload));
    }
    if (batch.hasProducerId()) {
      records
          .setProducerId(batch.producerId())
          .setProducerEpoch(batch.producerEpoch())
          .setFirstSequence(batch.baseSequence())
          .setFingerprint(fingerprint.value());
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

  /** Some clients leave the highest timestamp in the batch's header unset. */
  private record Contents(long maxTimestamp, boolean hasScheduled) {}

  private Contents checkRecords(RecordBatch batch) {
    fingerprint.reset();
    boolean hasScheduled = false;
    long maxTimestamp = RecordBatch.NO_TIMESTAMP;
    // Unlike skipKeyValueIterator, this checks each record's fields against its stated size.
    try (var records = batch.streamingIterator(BUFFERS.get(), RECORD_BYTES)) {
      for (long offset = 0; records.hasNext(); offset++) {
        if (decompressedBytes > Limits.DECOMPRESSED_BYTES) {
          throw new RecordTooLargeException(
              "The request's records expand to over " + Limits.DECOMPRESSED_BYTES + " bytes");
        }
        var record = records.next();
        if (record.offset() != offset) {
          throw new InvalidRecordException("Record " + offset + " has offset " + record.offset());
        }
        decompressedBytes += Math.max(record.sizeInBytes(), MIN_RECORD_BYTES);
        maxTimestamp = Math.max(maxTimestamp, record.timestamp());
        fingerprint.add(record);
        hasScheduled |= ScheduleSplitter.isScheduled(record);
      }
    } catch (RuntimeException e) {
      // The record that failed may have been expanded in full, and so may one in each other batch.
      decompressedBytes += batch.isCompressed() ? RECORD_BYTES : 0;
      throw e;
    }
    return new Contents(maxTimestamp, hasScheduled);
  }
}
