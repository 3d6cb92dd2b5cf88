package dev.baton.kafka.mirror;

import static java.util.Objects.requireNonNull;

import dev.baton.kafka.mirror.BatchChunks.Chunk;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A new batch in a client loop's {@link BatchChunks}. The protocol loop makes and posts it, and
 * from then on it belongs to the client loop.
 *
 * <p>It lets go of its chunk before that can be used again. So a read that comes too late throws,
 * and never gives another batch's bytes.
 */
public final class CachedBatch implements OutgoingBatch, Runnable {
  private final Consumer<CachedBatch> receiver;
  private final long baseOffset;
  private final int count;
  private final int leaderEpoch;
  private final int size;
  private @Nullable Chunk chunk;
  private int from;
  private int holds;

  CachedBatch(
      Consumer<CachedBatch> receiver,
      long baseOffset,
      int count,
      int leaderEpoch,
      Chunk chunk,
      int from,
      int size) {
    this.receiver = receiver;
    this.baseOffset = baseOffset;
    this.count = count;
    this.leaderEpoch = leaderEpoch;
    this.chunk = chunk;
    this.from = from;
    this.size = size;
  }

  /** Arrives on the client loop. */
  @Override
  public void run() {
    receiver.accept(this);
  }

  public long baseOffset() {
    return baseOffset;
  }

  @Override
  public long endOffset() {
    return baseOffset + count;
  }

  @Override
  public int leaderEpoch() {
    return leaderEpoch;
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public long longAt(int position) {
    return ByteBuffer.wrap(chunk().bytes).getLong(from + position);
  }

  @Override
  public void copyTo(ByteBuffer out) {
    out.put(chunk().bytes, from, size);
  }

  @Override
  public void hold() {
    holds++;
  }

  @Override
  public void release() {
    holds--;
  }

  /** Gives its room back. If an answer still holds it, the payload moves to an array of its own. */
  public void evict() {
    Chunk left = chunk();
    chunk = holds > 0 ? left.copyOfRange(from, size) : null;
    from = 0;
    left.onEvicted();
  }

  private Chunk chunk() {
    return requireNonNull(chunk, "the batch has been evicted");
  }
}
