package dev.baton.storage.run;

import dev.baton.core.codec.BatchCursor;
import dev.baton.core.model.PartitionId;
import dev.baton.storage.disk.Checksums;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive batches of one partition under one checksum: the unit of reading and of damage.
 *
 * <pre>
 * block: firstOffset:8 endOffset:8 maxTimestamp:8 plainBytes:4 bodyBytes:4 bodyCrc:4 crc:4 body
 * body:  batch*
 * </pre>
 *
 * The body is compressed with zstd if it is shorter than {@code plainBytes}. It lasts until its
 * thread reads another block.
 */
public record Block(Header header, ByteBuffer body) {
  static final int HEADER_BYTES = 40;

  public record Header(
      long firstOffset,
      long endOffset,
      long maxTimestamp,
      int plainBytes,
      int bodyBytes,
      int bodyChecksum) {
    static @Nullable Header decode(ByteBuffer in, PartitionId partition) {
      if (!Checksums.isSealed(in, HEADER_BYTES, partition.packed())) {
        return null;
      }
      return new Header(
          in.getLong(), in.getLong(), in.getLong(), in.getInt(), in.getInt(), in.getInt());
    }

    /** Fills the start of the buffer, and leaves its position as it was. */
    void encode(ByteBuffer out, PartitionId partition) {
      ByteBuffer fields = out.slice(0, HEADER_BYTES);
      fields.putLong(firstOffset).putLong(endOffset).putLong(maxTimestamp);
      fields.putInt(plainBytes).putInt(bodyBytes).putInt(bodyChecksum);
      Checksums.seal(fields, partition.packed());
    }

    int blockBytes() {
      return HEADER_BYTES + bodyBytes;
    }
  }

  boolean isIntact() {
    return body.limit() == header.bodyBytes && Checksums.of(body) == header.bodyChecksum;
  }

  /** It lasts until its thread expands another block. */
  public ByteBuffer plainBody() {
    return header.bodyBytes == header.plainBytes
        ? body
        : Compression.ofThisThread().expand(body, header.plainBytes);
  }

  /** The batches that hold any of the offsets in a range. */
  public BatchCursor batches(PartitionId partition, long from, long to) {
    var batches =
        BatchCursor.over(
            partition, header.firstOffset, Math.min(to, header.endOffset), plainBody(), 0);
    while (batches.hasBatch() && batches.endOffset() <= from) {
      batches.next();
    }
    return batches;
  }
}
