package dev.baton.core.state;

import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.Chunk;
import dev.baton.core.proto.ChunkOrBuilder;
import java.util.List;

/**
 * Where a chunk's batches lie in the store.
 *
 * <p>A store never replaces a batch, so each chunk that compaction writes gets a fresh slot: a
 * range of addresses under {@link PartitionId#cleaned}. A record's address is its chunk's, plus its
 * distance from the chunk's first offset. Other chunks lie at their offsets.
 */
public final class Slots {
  private static final int SHIFT = 28;

  /** The most offsets in a cleaned chunk. It is half a slot, so no read runs on into the next. */
  public static final long MAX_SPAN = 1L << (SHIFT - 1);

  /** How many slots one offer may fill. */
  public static final int RESERVED = 8;

  static final long MAX_SLOT = Long.MAX_VALUE >> SHIFT;

  /** More than a partition uses, and few enough to last for 68 years. */
  private static final int PER_SECOND = 16;

  private Slots() {}

  public static long start(long slot) {
    return slot << SHIFT;
  }

  /** Zero unless it is cleaned. */
  public static long slotOf(ChunkOrBuilder chunk) {
    return chunk.getAddress() >> SHIFT;
  }

  /**
   * The lowest slot that an entry may reserve. Disks that a recovery went on without may have used
   * slots that no survivor knows of. So slots jump with the index, whose upper half is the time of
   * the last recovery.
   */
  static long lowestAt(long index) {
    return 1 + (index >> Integer.SIZE) * PER_SECOND;
  }

  public static boolean isCleaned(ChunkOrBuilder chunk) {
    return chunk.getAddress() != 0;
  }

  public static PartitionId key(PartitionId partition, Chunk chunk) {
    return isCleaned(chunk) ? partition.cleaned() : partition;
  }

  public static long address(ChunkOrBuilder chunk, long offset) {
    return isCleaned(chunk) ? chunk.getAddress() + offset - chunk.getFirstOffset() : offset;
  }

  /** The chunk with addresses in place of its offsets, as the store is asked for it. */
  public static Chunk asStored(Chunk chunk) {
    return isCleaned(chunk)
        ? chunk.toBuilder()
            .setFirstOffset(chunk.getAddress())
            .setEndOffset(address(chunk, chunk.getEndOffset()))
            .setOffsetAtAddress(chunk.getFirstOffset())
            .build()
        : chunk;
  }

  /** The offset at an address of a chunk that {@link #asStored} gave. */
  public static long offset(Chunk stored, long address) {
    return address - stored.getAddress() + stored.getOffsetAtAddress();
  }

  /** Those of the stored batches that belong to the chunk, with their true offsets. */
  public static List<Batch> toOffsets(Chunk chunk, List<Batch> stored) {
    long shift = address(chunk, 0);
    return stored.stream()
        .filter(batch -> batch.getBaseOffset() - shift < chunk.getEndOffset())
        .map(batch -> batch.toBuilder().setBaseOffset(batch.getBaseOffset() - shift).build())
        .toList();
  }
}
