package dev.baton.storage.run;

import dev.baton.storage.disk.Checksums;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A boundary between a run's blocks, which is also an entry of its sparse index. All three fields
 * only rise along a run, so one index serves for offsets and for time.
 *
 * @param position the place in the file
 * @param maxTimestampBefore the latest timestamp in the run up to here
 */
public record Mark(long offset, long position, long maxTimestampBefore) {
  public static final int BYTES = 28;

  public static @Nullable Mark decode(ByteBuffer in, long salt) {
    return Checksums.isSealed(in, BYTES, salt)
        ? new Mark(in.getLong(), in.getLong(), in.getLong())
        : null;
  }

  ByteBuffer encode(long salt) {
    var out = ByteBuffer.allocate(BYTES);
    return Checksums.seal(out.putLong(offset).putLong(position).putLong(maxTimestampBefore), salt);
  }

  Mark after(Block.Header block) {
    return new Mark(
        block.endOffset(),
        position + block.blockBytes(),
        Math.max(maxTimestampBefore, block.maxTimestamp()));
  }
}
