package dev.baton.adopt.importer;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.baton.core.api.SourceKafka.Merged;
import dev.baton.kafka.wire.StoredRecords;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;
import org.apache.kafka.common.utils.internals.ByteUtils;

/** Makes one batch of several. Each record keeps its timestamp and its bytes from the key on. */
final class BatchMerger {
  /** kafka-python reads no more than 1 MiB of a zstd frame that does not give its size. */
  private static final int MAX_EXPANDED_BYTES = 512 << 10;

  private final ByteBufferOutputStream records = new ByteBufferOutputStream(4 << 10);
  private final DataOutputStream out = new DataOutputStream(records);
  private CompressionType codec = CompressionType.NONE;
  private int count;
  private long baseTimestamp;
  private long maxTimestamp = RecordBatch.NO_TIMESTAMP;

  private BatchMerger() {}

  /** Takes the first batches that fit. It compresses if any of them did. */
  static Merged merge(List<ByteString> batches) {
    var merger = new BatchMerger();
    try {
      int taken = 0;
      while (taken < batches.size() && merger.add(batches.get(taken))) {
        taken++;
      }
      return taken < 2 ? new Merged(batches.getFirst(), 1) : new Merged(merger.finish(), taken);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Adds all of the batch's records, or none. */
  private boolean add(ByteString bytes) throws IOException {
    RecordBatch batch =
        MemoryRecords.readableRecords(ByteBuffer.wrap(bytes.toByteArray())).firstBatch();
    int startAt = records.position();
    int next = count;
    long highest = maxTimestamp;
    try (var record = new StoredRecords(batch)) {
      while (record.next()) {
        if (records.position() + record.recordBytes() > MAX_EXPANDED_BYTES) {
          records.position(startAt);
          return false;
        }
        baseTimestamp = next == 0 ? record.timestamp() : baseTimestamp;
        highest = Math.max(highest, record.timestamp());
        write(record, next++);
      }
    }
    count = next;
    maxTimestamp = highest;
    codec = codec == CompressionType.NONE ? batch.compressionType() : codec;
    return true;
  }

  private void write(StoredRecords record, int offsetDelta) throws IOException {
    long timestampDelta = record.timestamp() - baseTimestamp;
    int restBytes = record.recordAt() + record.recordBytes() - record.keyAt();
    int deltaBytes = ByteUtils.sizeOfVarlong(timestampDelta) + ByteUtils.sizeOfVarint(offsetDelta);
    int keyLengthBytes = ByteUtils.sizeOfVarint(record.keyBytes());
    ByteUtils.writeVarint(1 + deltaBytes + keyLengthBytes + restBytes, out);
    out.writeByte(/* attributes */ 0);
    ByteUtils.writeVarlong(timestampDelta, out);
    ByteUtils.writeVarint(offsetDelta, out);
    ByteUtils.writeVarint(record.keyBytes(), out);
    out.write(record.array(), record.keyAt(), restBytes);
  }

  private ByteString finish() throws IOException {
    ByteBuffer plain = records.buffer().flip();
    var whole =
        new ByteBufferOutputStream(DefaultRecordBatch.RECORD_BATCH_OVERHEAD + plain.limit());
    whole.position(DefaultRecordBatch.RECORD_BATCH_OVERHEAD);
    try (OutputStream packed =
        Compression.of(codec).build().wrapForOutput(whole, RecordBatch.MAGIC_VALUE_V2)) {
      packed.write(plain.array(), plain.arrayOffset(), plain.limit());
    }
    ByteBuffer batch = whole.buffer().flip();
    DefaultRecordBatch.writeHeader(
        batch,
        /* baseOffset= */ 0,
        count - 1,
        batch.limit(),
        RecordBatch.MAGIC_VALUE_V2,
        codec,
        TimestampType.CREATE_TIME,
        baseTimestamp,
        maxTimestamp,
        RecordBatch.NO_PRODUCER_ID,
        RecordBatch.NO_PRODUCER_EPOCH,
        RecordBatch.NO_SEQUENCE,
        /* isTransactional= */ false,
        /* isControlBatch= */ false,
        /* isDeleteHorizonSet= */ false,
        RecordBatch.NO_PARTITION_LEADER_EPOCH,
        count);
    return UnsafeByteOperations.unsafeWrap(batch.rewind());
  }
}
