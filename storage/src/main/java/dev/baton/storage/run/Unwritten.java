package dev.baton.storage.run;

import dev.baton.core.codec.BatchCursor;
import dev.baton.core.model.PartitionId;

/**
 * Consecutive batches that wait in memory to be written.
 *
 * @param bytes an estimate, which is too high if some of their neighbours have been removed
 */
public record Unwritten(BatchCursor batches, long bytes) {
  public PartitionId partition() {
    return batches.partition();
  }
}
