package dev.baton.kafka.cleaner;

import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import dev.baton.kafka.memory.Limits;
import dev.baton.kafka.produce.BatchHeader;
import dev.baton.kafka.produce.ZstdFrames;
import dev.baton.kafka.wire.StoredRecords;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.compress.Lz4BlockOutputStream;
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
  /** The new batch is far larger than the old. */
  static final class Overgrown extends IOException {
    private static final long serialVersionUID = 1;

    Overgrown(int oldBytes, int newBytes) {
      super("compressed again, its %d bytes would be over %d".formatted(oldBytes, newBytes));
    }
  }

  /** Up to Kafka's default limit on a batch, growth is not worth a second try. */
  private static final int HARMLESS_BYTES = 1 << 20;

  /** The levels above differ mainly in their windows, and take several times the memory. */
  private static final int HARD_ZSTD_LEVEL = 19;

  /** A frame's BD byte follows its magic number and flags. Its upper half names the block size. */
  private static final int LZ4_BD_AT = BatchHeader.BYTES + 5;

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
  private boolean triesHard;
  private int oldWindowLog;
  private int oldBlockSize;
  private int oldBytes;
  private int expandedBytes;
  private int count;
  private long baseOffset;
  private long lastOffset;
  private long maxTimestamp;

  /** To try hard is to compress as well as any producer can have, which is slow. */
  void start(RecordBatch batch, ByteBuffer bytes, boolean triesHard) {
    this.triesHard = triesHard;
    codec = batch.compressionType();
    oldWindowLog = triesHard && codec == CompressionType.ZSTD ? ZstdFrames.windowLog(bytes) : 0;
    oldBlockSize = triesHard && codec == CompressionType.LZ4 ? bytes.get(LZ4_BD_AT) >> 4 : 0;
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
      checkGrowth();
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
      compressor = openCodec();
    }
    checkGrowth();
    compressor.write(
        plain.buffer().array(), BatchHeader.BYTES, plain.position() - BatchHeader.BYTES);
    plain.position(BatchHeader.BYTES);
    return compressor;
  }

  private OutputStream openCodec() throws IOException {
    if (triesHard && codec == CompressionType.ZSTD) {
      // Consumers need no more memory for the producer's window than they did before.
      return new ZstdOutputStreamNoFinalizer(compressed, HARD_ZSTD_LEVEL).setLong(oldWindowLog);
    }
    if (triesHard && codec == CompressionType.LZ4) {
      // No repeat is found across blocks, and Kafka's are the smallest.
      return new Lz4BlockOutputStream(compressed, oldBlockSize, level(), false, false);
    }
    Compression.Builder<? extends Compression> compression =
        codec == CompressionType.GZIP ? Compression.gzip().level(level()) : Compression.of(codec);
    return compression.build().wrapForOutput(compressed, RecordBatch.MAGIC_VALUE_V2);
  }

  private int level() {
    return triesHard ? codec.maxLevel() : codec.defaultLevel();
  }

  private void checkGrowth() throws Overgrown {
    if (compressed.position()
        > Math.max(triesHard ? Limits.BATCH_BYTES : HARMLESS_BYTES, 2L * oldBytes)) {
      throw new Overgrown(oldBytes, compressed.position());
    }
  }
}
