package dev.baton.storage.store;

import dev.baton.core.proto.Batch;
import dev.baton.storage.run.Batches;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Consecutive batches in memory, which are written together and later evicted together. */
final class Stretch {
  /** About what a batch's objects take on the heap. */
  private static final int BATCH_OVERHEAD_BYTES = 96;

  enum State {
    OPEN,
    WRITING,
    WRITTEN
  }

  final PartitionState partition;
  final long firstOffset;
  private final List<Batch> batches = new ArrayList<>();
  State state = State.OPEN;
  long endOffset;
  long bytes;

  Stretch(PartitionState partition, long firstOffset) {
    this.partition = partition;
    this.firstOffset = firstOffset;
    endOffset = firstOffset;
  }

  static int bytesOf(Batch batch) {
    return BATCH_OVERHEAD_BYTES + batch.getPayload().size();
  }

  int batchCount() {
    return batches.size();
  }

  void add(Batch batch) {
    batches.add(batch);
    endOffset = Batches.endOffset(batch);
    bytes += bytesOf(batch);
  }

  /**
   * The batches that hold any of a range of its offsets, as a view that lasts until the next add.
   */
  List<Batch> batches(long from, long to) {
    return batches.subList(indexOf(from), to >= endOffset ? batches.size() : indexOf(to - 1) + 1);
  }

  /** Offers the batches of a range in turn, and gives the offset after the last one taken. */
  long visit(long from, long to, Predicate<Batch> visitor) {
    long offset = from;
    for (int index = indexOf(from); offset < to && visitor.test(batches.get(index)); index++) {
      offset = Batches.endOffset(batches.get(index));
    }
    return offset;
  }

  private int indexOf(long offset) {
    int low = 0;
    int high = batches.size() - 1;
    if (batches.get(high).getBaseOffset() <= offset) {
      return high; // Tail reads are the common case.
    }
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (batches.get(middle).getBaseOffset() <= offset) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }
}
