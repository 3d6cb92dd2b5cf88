package dev.baton.storage.run;

import dev.baton.core.codec.BatchCursor;
import dev.baton.core.model.PartitionId;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Consecutive batches that wait in memory to be written.
 *
 * @param bytes an estimate, which is too high if some of their neighbours have been removed
 * @param blocks follow the cursor's batches, in a store that {@link RecordFiles#takesBlocks}
 * @param isHistory whether they were copied or cleaned, and did not come from the fold
 * @param journaled those of the batches that the journal has a copy of, in order
 */
public record Unwritten(
    BatchCursor batches,
    long bytes,
    List<BlockPart> blocks,
    boolean isHistory,
    List<Journaled> journaled) {
  /** A batch, with the journal position of its payload and a view of it in the buffer. */
  public record Journaled(long offset, long position, ByteBuffer payload) {
    public int payloadBytes() {
      return payload.limit();
    }
  }

  public Unwritten(BatchCursor batches, long bytes) {
    this(batches, bytes, List.of(), false, List.of());
  }

  /** The first offset that is left to write. */
  public long from() {
    return batches.offset();
  }

  public long to() {
    return blocks.isEmpty() ? batches.limitOffset() : blocks.getLast().to();
  }

  /** Whether both are history or both are not, and this one starts where the other ends. */
  public boolean continues(Unwritten other) {
    return partition().equals(other.partition())
        && from() == other.to()
        && isHistory == other.isHistory;
  }

  public PartitionId partition() {
    return batches.partition();
  }
}
