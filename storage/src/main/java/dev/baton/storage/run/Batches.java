package dev.baton.storage.run;

import dev.baton.core.proto.Batch;

/** Arithmetic on batches. */
public final class Batches {
  private Batches() {}

  /** The offset after a batch's last record. */
  public static long endOffset(Batch batch) {
    return batch.getBaseOffset() + batch.getCount();
  }
}
