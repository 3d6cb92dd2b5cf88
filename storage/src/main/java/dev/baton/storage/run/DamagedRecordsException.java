package dev.baton.storage.run;

import dev.baton.core.model.PartitionId;
import java.io.IOException;

/** A range of a partition cannot be read back. Its ends are boundaries between batches. */
public final class DamagedRecordsException extends IOException {
  private static final long serialVersionUID = 1;

  private final long packedPartition;
  private final long from;
  private final long to;

  DamagedRecordsException(Run run, long from, long to) {
    super(
        "offsets %d to %d of %s in file %s are damaged"
            .formatted(from, to - 1, run.partition(), run.file().name()));
    this.packedPartition = run.partition().packed();
    this.from = from;
    this.to = to;
  }

  public PartitionId partition() {
    return PartitionId.unpack(packedPartition);
  }

  public long from() {
    return from;
  }

  public long to() {
    return to;
  }
}
