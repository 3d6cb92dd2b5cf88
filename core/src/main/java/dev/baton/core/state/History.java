package dev.baton.core.state;

import dev.baton.core.model.Digests;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.Chunk;
import dev.baton.core.proto.ChunkOrBuilder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A dense sequence of batches whose payloads are in the store, summed up in chunks. A partition has
 * one for its records, and one for each lane of its schedule.
 */
public final class History {
  private final PartitionId key;
  private final Deque<Chunk> closed = new ArrayDeque<>(1);
  private Chunk.@Nullable Builder open;
  private long endOffset;
  private long bytes;

  History(PartitionId key, List<Chunk> chunks, long endOffset) {
    this.key = key;
    this.endOffset = endOffset;
    for (Chunk chunk : chunks) {
      bytes += chunk.getBytes();
      if (chunk.getClosed()) {
        closed.add(chunk);
      } else {
        open = chunk.toBuilder();
      }
    }
  }

  /** What the store knows these batches by. */
  public PartitionId key() {
    return key;
  }

  /** The first offset that members keep. Whole chunks are kept, so that their digests hold. */
  public long retainedFrom() {
    ChunkOrBuilder first = first();
    return first == null ? endOffset : first.getFirstOffset();
  }

  public long endOffset() {
    return endOffset;
  }

  /** A copy, oldest first. */
  public List<Chunk> chunks() {
    var all = new ArrayList<>(closed);
    if (open != null) {
      all.add(open.build());
    }
    return all;
  }

  public @Nullable ChunkOrBuilder first() {
    return closed.isEmpty() ? open : closed.getFirst();
  }

  /** The chunk that the next batch would join. */
  public @Nullable ChunkOrBuilder open() {
    return open;
  }

  public long bytes() {
    return bytes;
  }

  /** Gives the batch the next offsets, passes it to the store, and returns its base offset. */
  long append(Batch.Builder unplaced, long nowMs, BiConsumer<PartitionId, Batch> store) {
    Batch batch = unplaced.setBaseOffset(endOffset).build();
    if (open == null) {
      open =
          Chunk.newBuilder()
              .setFirstOffset(endOffset)
              .setFirstAppendMs(nowMs)
              .setMaxTimestamp(batch.getMaxTimestamp());
    }
    int size = batch.getPayload().size();
    endOffset += batch.getCount();
    bytes += size;
    open.setEndOffset(endOffset)
        .setBytes(open.getBytes() + size)
        .setMaxTimestamp(Math.max(open.getMaxTimestamp(), batch.getMaxTimestamp()))
        .setLastAppendMs(Math.max(open.getLastAppendMs(), nowMs))
        .setDigest(open.getDigest() + Digests.of(batch, batch.getChecksum()));
    store.accept(key, batch);
    return batch.getBaseOffset();
  }

  void closeChunk() {
    if (open != null) {
      closed.add(open.setClosed(true).build());
      open = null;
    }
  }

  /** Closes the open chunk only if it is the one that the leader saw. */
  void closeChunkAt(long firstOffset) {
    if (open != null && open.getFirstOffset() == firstOffset) {
      closeChunk();
    }
  }

  void dropBefore(long offset) {
    if (endOffset <= offset) {
      closeChunk();
    }
    while (!closed.isEmpty() && closed.getFirst().getEndOffset() <= offset) {
      bytes -= closed.removeFirst().getBytes();
    }
  }
}
