package dev.baton.storage.store;

import dev.baton.core.codec.BatchCursor;
import dev.baton.core.proto.Batch;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/** Gathers a read's answer: one batch, and then as many as fit. */
final class BatchLimit {
  private static final int LARGE_BATCH_BYTES = 64 << 10;

  final List<Batch> batches = new ArrayList<>(2);
  private long bytesLeft;

  BatchLimit(int maxBytes) {
    bytesLeft = maxBytes;
  }

  /** Returns whether there may be room for another. */
  boolean offer(BatchCursor batch, IntFunction<byte[]> arrays) {
    bytesLeft -= batch.payloadBytes();
    if (bytesLeft >= 0 || batches.isEmpty()) {
      batches.add(batch.copy(arrays.apply(batch.payloadBytes())));
    }
    return bytesLeft > 0;
  }

  /** Whether the next batch is likely to be too large, and costly to read just to find that out. */
  boolean isNearlyFull() {
    int lastBytes = batches.getLast().getPayload().size();
    return lastBytes >= LARGE_BATCH_BYTES && lastBytes > bytesLeft;
  }
}
