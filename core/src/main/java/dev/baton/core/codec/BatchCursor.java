package dev.baton.core.codec;

import com.google.protobuf.UnsafeByteOperations;
import dev.baton.core.model.Digests;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Batch;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * Walks consecutive batches of a partition where they lie, and makes no object for one. A batch is
 * laid out in memory as it is in a file:
 *
 * <pre>count:4 leaderEpoch:4 maxTimestamp:8 payloadCrc:4 payloadBytes:4 payload</pre>
 */
public abstract class BatchCursor {
  public static final int HEADER_BYTES = 24;

  private static final int LEADER_EPOCH = 4;
  private static final int MAX_TIMESTAMP = 8;
  private static final int CHECKSUM = 16;
  private static final int PAYLOAD_BYTES = 20;

  /** The buffer that holds the current batch. Other threads may share it, so it is never moved. */
  protected ByteBuffer buffer;

  protected int position;

  private final PartitionId partition;
  private final long limitOffset;
  private long offset;

  /** It covers the batches that start from one offset and before another. */
  protected BatchCursor(
      PartitionId partition, long offset, long limitOffset, ByteBuffer buffer, int position) {
    this.partition = partition;
    this.offset = offset;
    this.limitOffset = limitOffset;
    this.buffer = buffer;
    this.position = position;
  }

  /** Walks batches that lie side by side, from a position on. */
  public static BatchCursor over(
      PartitionId partition, long offset, long limitOffset, ByteBuffer buffer, int position) {
    return new BatchCursor(partition, offset, limitOffset, buffer, position) {
      @Override
      protected void moveOn() {
        position += bytes();
      }
    };
  }

  public static void put(ByteBuffer out, int at, Batch batch) {
    int length = batch.getPayload().size();
    putHeader(
        out,
        at,
        batch.getCount(),
        batch.getLeaderEpoch(),
        batch.getMaxTimestamp(),
        batch.getChecksum(),
        length);
    batch.getPayload().copyTo(out.slice(at + HEADER_BYTES, length));
  }

  public static void putHeader(
      ByteBuffer out,
      int at,
      int count,
      int leaderEpoch,
      long maxTimestamp,
      int checksum,
      int payloadBytes) {
    out.putInt(at, count).putInt(at + LEADER_EPOCH, leaderEpoch);
    out.putLong(at + MAX_TIMESTAMP, maxTimestamp);
    out.putInt(at + CHECKSUM, checksum).putInt(at + PAYLOAD_BYTES, payloadBytes);
  }

  /** Sets the buffer and the position to those of the following batch, which exists. */
  protected abstract void moveOn();

  public final boolean hasBatch() {
    return offset < limitOffset;
  }

  public final void next() {
    offset = endOffset();
    if (hasBatch()) {
      moveOn();
    }
  }

  public final PartitionId partition() {
    return partition;
  }

  /** The current batch's first offset, or after the last batch its end. */
  public final long offset() {
    return offset;
  }

  public final long limitOffset() {
    return limitOffset;
  }

  public final long endOffset() {
    return offset + buffer.getInt(position);
  }

  public final long maxTimestamp() {
    return buffer.getLong(position + MAX_TIMESTAMP);
  }

  public final int payloadBytes() {
    return buffer.getInt(position + PAYLOAD_BYTES);
  }

  /** With the header. */
  public final int bytes() {
    return HEADER_BYTES + payloadBytes();
  }

  /** Its payload goes to the start of the array. */
  public final Batch copy(byte[] payload) {
    buffer.get(position + HEADER_BYTES, payload, 0, payloadBytes());
    return Batch.newBuilder()
        .setBaseOffset(offset)
        .setCount(buffer.getInt(position))
        .setLeaderEpoch(buffer.getInt(position + LEADER_EPOCH))
        .setMaxTimestamp(maxTimestamp())
        .setChecksum(buffer.getInt(position + CHECKSUM))
        .setPayload(UnsafeByteOperations.unsafeWrap(payload, 0, payloadBytes()))
        .build();
  }

  /** By the payload as it is now, and not by the checksum stored with it. */
  public final long digest() {
    return Digests.of(
        offset,
        buffer.getInt(position),
        buffer.getInt(position + LEADER_EPOCH),
        maxTimestamp(),
        payloadChecksum());
  }

  /** Whether the payload is what its producer sent. */
  public final boolean isIntact() {
    return payloadChecksum() == buffer.getInt(position + CHECKSUM);
  }

  /** A view of the batch, with its header. */
  public final ByteBuffer slice() {
    return buffer.slice(position, bytes());
  }

  public final void copyTo(ByteBuffer out, int at) {
    out.put(at, buffer, position, bytes());
  }

  private int payloadChecksum() {
    var crc = new CRC32C();
    crc.update(buffer.slice(position + HEADER_BYTES, payloadBytes()));
    return (int) crc.getValue();
  }
}
