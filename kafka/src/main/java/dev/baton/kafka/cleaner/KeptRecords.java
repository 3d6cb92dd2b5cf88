package dev.baton.kafka.cleaner;

import dev.baton.kafka.memory.Limits;
import dev.baton.kafka.produce.BatchHeader;
import dev.baton.kafka.produce.ZstdFrames;
import dev.baton.kafka.wire.StoredRecords;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Builds what is left of one batch after another. Records are copied byte for byte, under the old
 * base offset and base timestamp.
 */
@SuppressWarnings("ByteBufferBackingArray") // Each buffer wraps its array from the start.
final class KeptRecords implements AutoCloseable {
  /** Less than this gains too little to pay for starting a codec. */
  private static final int MIN_COMPRESSED_BYTES = 1 << 10;

  /** A batch may expand to more than the heap, so its records go to the codec in such steps. */
  private static final int STEP_BYTES = 1 << 20;

  /** The old header, and the records that the codec has yet to get. */
  private final ByteBufferOutputStream plain = new ByteBufferOutputStream(MIN_COMPRESSED_BYTES);

  private final ByteBufferOutputStream compressed =
      new ByteBufferOutputStream(MIN_COMPRESSED_BYTES);
  private CompressionType codec = CompressionType.NONE;
  private @Nullable OutputStream compressor;
  private int oldBytes;
  private int expandedBytes;
  private int count;
  private long baseOffset;
  private long lastOffset;
  private long maxTimestamp;

  void start(RecordBatch batch, ByteBuffer bytes) {
    codec = batch.compressionType();
    baseOffset = batch.baseOffset();
    oldBytes = bytes.limit();
    expandedBytes = 0;
    count = 0;
    maxTimestamp = RecordBatch.NO_TIMESTAMP;
    plain.buffer().clear();
    plain.write(bytes.array(), 0, BatchHeader.BYTES);
  }

  void add(StoredRecords record) throws IOException {
    if (codec != CompressionType.NONE && plain.position() + record.recordBytes() > STEP_BYTES) {
      compressGathered().write(record.array(), record.recordAt(), record.recordBytes());
    } else {
      plain.write(record.array(), record.recordAt(), record.recordBytes());
    }
    expandedBytes += record.recordBytes();
    count++;
    lastOffset = record.offset();
    maxTimestamp = Math.max(maxTimestamp, record.timestamp());
  }

  long endOffset() {
    return lastOffset + 1;
  }

  long maxTimestamp() {
    return maxTimestamp;
  }

  /** The new batch, which lasts until the next one starts. */
  ByteBuffer finish() throws IOException {
    boolean staysPlain =
        codec == CompressionType.NONE
            || BatchHeader.BYTES + expandedBytes <= Math.min(MIN_COMPRESSED_BYTES, oldBytes);
    if (!staysPlain) {
      compressGathered();
      close();
    }
    ByteBuffer bytes = (staysPlain ? plain : compressed).buffer().flip();
    var header = new BatchHeader(bytes);
    header.describe(
        count,
        (int) (lastOffset - baseOffset),
        maxTimestamp,
        staysPlain ? CompressionType.NONE : codec);
    header.seal();
    return !staysPlain && codec == CompressionType.ZSTD
        ? ZstdFrames.withSize(bytes, expandedBytes)
        : bytes;
  }

  /** Ends the present batch's codec, whose memory may lie outside the heap. */
  @Override
  public void close() throws IOException {
    OutputStream open = compressor;
    compressor = null;
    if (open != null) {
      open.close();
    }
  }

  private OutputStream compressGathered() throws IOException {
    if (compressor == null) {
      compressed.buffer().clear();
      compressed.write(plain.buffer().array(), 0, BatchHeader.BYTES);
      compressor =
          Compression.of(codec).build().wrapForOutput(compressed, RecordBatch.MAGIC_VALUE_V2);
    }
    // The producer may have compressed far harder than the codec's default level does.
    if (compressed.position() > Math.max(Limits.BATCH_BYTES, 2L * oldBytes)) {
      throw new IOException(
          "compressed again, its %d bytes would be over %d"
              .formatted(oldBytes, compressed.position()));
    }
    compressor.write(
        plain.buffer().array(), BatchHeader.BYTES, plain.position() - BatchHeader.BYTES);
    plain.position(BatchHeader.BYTES);
    return compressor;
  }
}
