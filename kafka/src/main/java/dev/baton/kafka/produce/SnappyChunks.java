package dev.baton.kafka.produce;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.xerial.snappy.Snappy;
import org.xerial.snappy.SnappyCodec;

/**
 * Checks the sizes that Snappy data claims, because its decoder allocates them on trust. The other
 * codecs need no such check: gzip works in 32 KiB, LZ4 in 4 MiB, and zstd outside the heap.
 *
 * <p>The data is one bare chunk, or else a header and chunks that each follow their size. Another
 * header may stand in place of a chunk. A chunk begins with its size when expanded.
 */
final class SnappyChunks {
  private static final byte[] MAGIC = SnappyCodec.getMagicHeader();

  /** The format's densest element makes 64 bytes out of 3. */
  private static final int MAX_EXPANSION = 22;

  private SnappyChunks() {}

  /** For the records of a batch, which are what remains in a buffer that wraps a whole array. */
  @SuppressWarnings("ByteBufferBackingArray")
  static void check(ByteBuffer records, int maxChunkBytes) throws IOException {
    byte[] bytes = records.array();
    int at = records.position();
    int end = records.limit();
    if (!isHeader(bytes, at, end)) {
      checkChunk(bytes, at, end - at, maxChunkBytes);
      return;
    }
    while (end - at >= Integer.BYTES) {
      if (isHeader(bytes, at, end)) {
        at += SnappyCodec.headerSize();
      } else {
        int size = records.getInt(at);
        at += Integer.BYTES;
        if (size < 0 || size > end - at) {
          throw new CorruptRecordException(
              "A Snappy chunk claims " + size + " bytes, where " + (end - at) + " are left");
        }
        checkChunk(bytes, at, size, maxChunkBytes);
        at += size;
      }
    }
  }

  private static boolean isHeader(byte[] bytes, int at, int end) {
    return end - at >= SnappyCodec.headerSize()
        && Arrays.equals(bytes, at, at + MAGIC.length, MAGIC, 0, MAGIC.length);
  }

  private static void checkChunk(byte[] bytes, int at, int size, int maxBytes) throws IOException {
    long expanded = Integer.toUnsignedLong(Snappy.uncompressedLength(bytes, at, size));
    if (expanded > (long) MAX_EXPANSION * size) {
      throw new CorruptRecordException(
          "A Snappy chunk of " + size + " bytes cannot expand to the " + expanded + " it claims");
    }
    if (expanded > maxBytes) {
      throw new RecordTooLargeException(
          "A Snappy chunk expands to " + expanded + " bytes, where the limit is " + maxBytes);
    }
  }
}
