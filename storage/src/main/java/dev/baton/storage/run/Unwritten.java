package dev.baton.storage.run;

import dev.baton.core.codec.BatchCursor;
import dev.baton.core.model.PartitionId;
import java.util.List;

/**
 * Consecutive batches that wait in memory to be written.
 *
 * @param bytes an estimate, which is too high if some of their neighbours have been removed
 * @param blocks follow the cursor's batches, in a store that {@link RecordFiles#takesBlocks}
 */
public record Unwritten(BatchCursor batches, long bytes, List<BlockPart> blocks) {
  public Unwritten(BatchCursor batches, long bytes) {
    this(batches, bytes, List.of());
  }

  public PartitionId partition() {
    return batches.partition();
  }
}
