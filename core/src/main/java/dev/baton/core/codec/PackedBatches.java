package dev.baton.core.codec;

import static dev.baton.core.model.Invariants.check;

import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Batch;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive batches of a partition in one buffer, laid out as a store has them. History goes from
 * one store to another in this form, with no object for each batch.
 *
 * <pre>firstOffset:8 endOffset:8 payloadBytes:4 batch*</pre>
 *
 * For a store that has asked for that, the batches may lie in the blocks of the sender's files,
 * which only stores can read. The top bit of payloadBytes then is set.
 *
 * <p>One thread at a time may use it.
 */
public final class PackedBatches {
  private static final int FIRST_OFFSET = 0;
  private static final int END_OFFSET = 8;
  private static final int PAYLOAD_BYTES = 16;
  private static final int HEADER_BYTES = 20;
  private static final int HOLDS_BLOCKS = Integer.MIN_VALUE;

  private ByteBuffer bytes;
  private int size;
  private boolean takesBlocks;
  private boolean wantsCompression;
  private IntPredicate mayOutgrow = _ -> true;

  private PackedBatches(ByteBuffer bytes) {
    this.bytes = bytes;
    size = bytes.limit();
  }

  /** The room that is worth giving to a read of this much payload. */
  public static int roomFor(int payloadBytes) {
    return HEADER_BYTES + BatchCursor.HEADER_BYTES + payloadBytes + payloadBytes / 8;
  }

  /** An empty one, which fills the buffer from its start. Only a first batch may outgrow that. */
  public static PackedBatches in(ByteBuffer room) {
    var empty = new PackedBatches(room);
    empty.clear();
    return empty;
  }

  /** The same, where a first batch that outgrows the buffer needs leave for its bytes of heap. */
  public static PackedBatches in(ByteBuffer room, IntPredicate mayOutgrow) {
    PackedBatches empty = in(room);
    empty.mayOutgrow = mayOutgrow;
    return empty;
  }

  /** A view of what {@link #bytes} gave. */
  public static PackedBatches read(ByteBuffer bytes) {
    return new PackedBatches(bytes.slice());
  }

  public static PackedBatches of(List<Batch> batches) {
    int bytes = batches.stream().mapToInt(PackedBatches::bytesOf).sum();
    PackedBatches packed = in(ByteBuffer.allocate(HEADER_BYTES + bytes));
    batches.forEach(packed::add);
    return packed;
  }

  public void clear() {
    bytes.putLong(FIRST_OFFSET, 0).putLong(END_OFFSET, 0).putInt(PAYLOAD_BYTES, 0);
    size = HEADER_BYTES;
  }

  public boolean isEmpty() {
    return size == HEADER_BYTES;
  }

  public int payloadBytes() {
    return bytes.getInt(PAYLOAD_BYTES) & ~HOLDS_BLOCKS;
  }

  public void setTakesBlocks(boolean takes) {
    takesBlocks = takes;
  }

  public boolean takesBlocks() {
    return takesBlocks;
  }

  /** Whether blocks that lie plain in the sender's files are to be compressed. */
  public void setWantsCompression(boolean wants) {
    wantsCompression = wants;
  }

  public boolean wantsCompression() {
    return wantsCompression;
  }

  public boolean holdsBlocks() {
    return (bytes.getInt(PAYLOAD_BYTES) & HOLDS_BLOCKS) != 0;
  }

  /** Copies the cursor's present batch, unless there is no room for it. */
  public boolean offer(BatchCursor batch) {
    if (!makeRoom(batch.bytes())) {
      return false;
    }
    batch.copyTo(bytes, size);
    added(batch.offset(), batch.endOffset(), batch.payloadBytes(), batch.bytes(), 0);
    return true;
  }

  /** Gives so many bytes for the caller to put a block in, or null if there is no room. */
  public @Nullable ByteBuffer offerBlock(
      long offset, long endOffset, int payloadBytes, int blockBytes) {
    if (!makeRoom(blockBytes)) {
      return null;
    }
    added(offset, endOffset, payloadBytes, blockBytes, HOLDS_BLOCKS);
    return bytes.slice(size - blockBytes, blockBytes);
  }

  /**
   * Makes it up to so many bytes of a repeated pattern, which are no batches and only try a link.
   */
  public void fill(byte[] pattern, int wantedBytes) {
    int end = HEADER_BYTES + Math.clamp(wantedBytes, 0, bytes.limit() - HEADER_BYTES);
    while (size < end) {
      int part = Math.min(pattern.length, end - size);
      bytes.put(size, pattern, 0, part);
      size += part;
    }
  }

  /** All that was put in the room that {@link #offerBlock} gave. */
  public ByteBuffer blocks() {
    check(holdsBlocks(), "only blocks are read as blocks");
    return bytes.slice(HEADER_BYTES, size - HEADER_BYTES);
  }

  /** The batches that start in a range of offsets. */
  public BatchCursor batches(PartitionId partition, long from, long to) {
    check(!holdsBlocks(), "only a store reads blocks");
    long limit = Math.min(to, bytes.getLong(END_OFFSET));
    var batch =
        BatchCursor.over(partition, bytes.getLong(FIRST_OFFSET), limit, bytes, HEADER_BYTES);
    while (batch.hasBatch() && batch.offset() < from) {
      batch.next();
    }
    return batch;
  }

  public ByteBuffer bytes() {
    return bytes.slice(0, size);
  }

  private static int bytesOf(Batch batch) {
    return BatchCursor.HEADER_BYTES + batch.getPayload().size();
  }

  private void add(Batch batch) {
    BatchCursor.put(bytes, size, batch);
    long offset = batch.getBaseOffset();
    added(offset, offset + batch.getCount(), batch.getPayload().size(), bytesOf(batch), 0);
  }

  private boolean makeRoom(int moreBytes) {
    if (moreBytes > bytes.limit() - size) {
      if (!isEmpty() || !mayOutgrow.test(moreBytes)) {
        return false;
      }
      bytes = ByteBuffer.allocate(HEADER_BYTES + moreBytes);
    }
    return true;
  }

  private void added(long offset, long endOffset, int payloadBytes, int allBytes, int kind) {
    if (isEmpty()) {
      bytes.putLong(FIRST_OFFSET, offset);
    } else {
      check(offset == bytes.getLong(END_OFFSET), "packed batches are consecutive");
      check(holdsBlocks() == (kind != 0), "blocks and bare batches are not mixed");
    }
    bytes
        .putLong(END_OFFSET, endOffset)
        .putInt(PAYLOAD_BYTES, (payloadBytes() + payloadBytes) | kind);
    size += allBytes;
  }
}
