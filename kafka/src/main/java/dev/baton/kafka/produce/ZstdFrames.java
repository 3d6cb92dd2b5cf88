package dev.baton.kafka.produce;

import com.github.luben.zstd.Zstd;
import java.nio.ByteBuffer;

/**
 * Makes a zstd frame state its size when expanded, which one that was streamed does not. Without
 * it, kafka-python reads at most 1 MiB.
 *
 * <pre>
 * magic:4 descriptor:1 window:1 [size:4, little-endian] blocks
 * </pre>
 */
public final class ZstdFrames {
  private static final int DESCRIPTOR = BatchHeader.BYTES + 4;
  private static final int SIZE = DESCRIPTOR + 2;

  /** Any other bit of the descriptor means that the frame has a size, or another layout. */
  private static final int CHECKSUM_BIT = 0x04;

  private static final int SIZE_OF_FOUR_BYTES = 0x80;

  /** Such a frame states no window, and is its own. */
  private static final int SINGLE_SEGMENT_BIT = 0x20;

  private static final int MIN_WINDOW_LOG = 10;

  /** Decoders refuse a larger one by default. */
  private static final int MAX_WINDOW_LOG = 27;

  private ZstdFrames() {}

  /** How far back a batch's frame may look for repeats, rounded up to a power of two. */
  public static int windowLog(ByteBuffer batch) {
    int log;
    if ((batch.get(DESCRIPTOR) & SINGLE_SEGMENT_BIT) == 0) {
      log = MIN_WINDOW_LOG + Math.ceilDiv(Byte.toUnsignedInt(batch.get(DESCRIPTOR + 1)), 8);
    } else {
      var frame = new byte[batch.limit() - BatchHeader.BYTES];
      batch.get(BatchHeader.BYTES, frame);
      log = Long.SIZE - Long.numberOfLeadingZeros(Zstd.getFrameContentSize(frame));
    }
    return Math.clamp(log, MIN_WINDOW_LOG, MAX_WINDOW_LOG);
  }

  /** For a whole batch whose records are one frame. */
  public static ByteBuffer withSize(ByteBuffer batch, int expandedBytes) {
    int descriptor = batch.get(DESCRIPTOR);
    if ((descriptor & ~CHECKSUM_BIT) != 0) {
      return batch;
    }
    ByteBuffer sized = ByteBuffer.allocate(batch.limit() + Integer.BYTES);
    sized.put(batch.slice(0, SIZE)).putInt(Integer.reverseBytes(expandedBytes));
    sized.put(batch.slice(SIZE, batch.limit() - SIZE)).flip();
    sized.put(DESCRIPTOR, (byte) (descriptor | SIZE_OF_FOUR_BYTES));
    new BatchHeader(sized).seal();
    return sized;
  }
}
