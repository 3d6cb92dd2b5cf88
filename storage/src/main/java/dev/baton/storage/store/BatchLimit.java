package dev.baton.storage.store;

import dev.baton.core.proto.Batch;
import java.util.ArrayList;
import java.util.List;

/** Gathers a read's answer: one batch, and then as many as fit. */
final class BatchLimit {
  final List<Batch> batches = new ArrayList<>();
  private long bytesLeft;

  BatchLimit(int maxBytes) {
    bytesLeft = maxBytes;
  }

  /** Returns whether there may be room for another. */
  boolean offer(Batch batch) {
    bytesLeft -= batch.getPayload().size();
    if (bytesLeft >= 0 || batches.isEmpty()) {
      batches.add(batch);
    }
    return bytesLeft > 0;
  }
}
