package dev.baton.core.state;

import dev.baton.core.model.Digests;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.Chunk;
import dev.baton.core.proto.ChunkOrBuilder;
import dev.baton.core.proto.Gap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A sequence of batches whose payloads are in the store, summed up in chunks. A partition has one
 * for its records, and one for each lane of its schedule.
 *
 * <p>Its offsets are dense, but for the gaps that recoveries have left between chunks. The end
 * stays before a gap until a batch follows it, so that a consumer can always reach the end.
 */
public final class History {
  private final PartitionId key;
  private final Deque<Chunk> closed = new ArrayDeque<>(1);
  private Chunk.@Nullable Builder open;
  private long endOffset;
  private long bytes;
  private List<Gap> gaps;

  /** The end of the latest gap, or zero. */
  private final long resumeOffset;

  History(PartitionId key, List<Chunk> chunks, long endOffset, List<Gap> gaps) {
    this.gaps = gaps;
    this.resumeOffset = gaps.isEmpty() ? 0 : gaps.getLast().getTo();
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

  /** The offset that the next batch will get. */
  public long nextOffset() {
    return Math.max(endOffset, resumeOffset);
  }

  /** Oldest first. */
  public List<Gap> gaps() {
    return gaps;
  }

  /** The first offset at or after this one that lies in no gap. */
  public long skipGaps(long offset) {
    for (int i = 0; i < gaps.size(); i++) {
      Gap gap = gaps.get(i);
      offset = gap.getFrom() <= offset && offset < gap.getTo() ? gap.getTo() : offset;
    }
    return offset;
  }

  /** Where the first gap after an offset begins, or {@link Long#MAX_VALUE}. */
  public long gapAfter(long offset) {
    for (int i = 0; i < gaps.size(); i++) {
      if (gaps.get(i).getFrom() > offset) {
        return gaps.get(i).getFrom();
      }
    }
    return Long.MAX_VALUE;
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
    endOffset = nextOffset();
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
    if (!gaps.isEmpty()) {
      gaps = gaps.stream().filter(gap -> gap.getTo() > offset).toList();
    }
  }
}
