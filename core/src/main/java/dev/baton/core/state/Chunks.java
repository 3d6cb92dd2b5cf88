package dev.baton.core.state;

import dev.baton.core.model.Digests;
import dev.baton.core.port.Cleaner;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.Chunk;
import dev.baton.core.proto.ChunkOrBuilder;
import java.util.List;

/** Sums up batches, which have their true offsets, as closed chunks. */
public final class Chunks {
  private Chunks() {}

  public static boolean isEmpty(ChunkOrBuilder chunk) {
    return chunk.getEndOffset() == 0;
  }

  public static long end(Batch batch) {
    return batch.getBaseOffset() + batch.getCount();
  }

  /** A batch's share of its chunk's digest. */
  public static long digest(ChunkOrBuilder chunk, Batch batch) {
    return Digests.of(
        Slots.address(chunk, batch.getBaseOffset()),
        batch.getCount(),
        batch.getLeaderEpoch(),
        batch.getMaxTimestamp(),
        batch.getChecksum());
  }

  /** Adds the next batch. Only the chunk that it comes from knows when it was appended. */
  public static void add(Chunk.Builder chunk, Batch batch, ChunkOrBuilder source) {
    if (isEmpty(chunk)) {
      chunk
          .setFirstOffset(batch.getBaseOffset())
          .setMaxTimestamp(batch.getMaxTimestamp())
          .setFirstAppendMs(source.getFirstAppendMs())
          .setClosed(true);
    }
    chunk
        .setEndOffset(end(batch))
        .setBytes(chunk.getBytes() + batch.getPayload().size())
        .setMaxTimestamp(Math.max(chunk.getMaxTimestamp(), batch.getMaxTimestamp()))
        .setLastAppendMs(Math.max(chunk.getLastAppendMs(), source.getLastAppendMs()))
        .setDigest(chunk.getDigest() + digest(chunk, batch));
  }

  /**
   * Adds a batch to a cleaned chunk, and gives it as the store takes it. It takes in the offsets
   * that were removed before it, as a store's runs have no gaps.
   */
  public static Batch addCleaned(
      Chunk.Builder chunk, long from, Batch batch, ChunkOrBuilder source) {
    Batch.Builder wide = batch.toBuilder().setBaseOffset(from).setCount((int) (end(batch) - from));
    add(chunk, wide.build(), source);
    return wide.setBaseOffset(Slots.address(chunk, from)).build();
  }

  public static long bytes(List<Batch> batches) {
    return batches.stream().mapToLong(it -> it.getPayload().size()).sum();
  }

  /** Its size is an estimate, and its times and its digest are those of the whole. */
  public static Chunk.Builder partOf(Chunk whole, long from, long to) {
    long span = whole.getEndOffset() - whole.getFirstOffset();
    return whole.toBuilder()
        .setFirstOffset(from)
        .setEndOffset(to)
        .setAddress(Slots.isCleaned(whole) ? Slots.address(whole, from) : 0)
        .setBytes(whole.getBytes() * (to - from) / span)
        .setRecords(whole.getRecords() * (to - from) / span)
        .setClosed(true);
  }

  /** Completes a cleaned chunk with what only the cleaner can count. */
  public static Chunk counted(Chunk.Builder cleaned, Cleaner.Tally tally) {
    cleaned.setRecords(tally.kept()).clearFirstTombstone();
    if (tally.firstTombstone() != Long.MAX_VALUE) {
      cleaned.setFirstTombstone(tally.firstTombstone());
    }
    return cleaned.build();
  }
}
