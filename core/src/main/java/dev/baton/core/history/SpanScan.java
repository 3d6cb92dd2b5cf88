package dev.baton.core.history;

import dev.baton.core.model.BatchHeaders;
import dev.baton.core.proto.AbortedTransaction;
import dev.baton.core.proto.Batch;
import dev.baton.core.state.Aborts;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/** The aborted transactions that the headers of consecutive batches show. */
final class SpanScan {
  private static final int BYTES_PER_TRANSACTION = 64;
  private static final int OVERHEAD_BYTES = 512;

  /** By producer, oldest first. Each has its latest batch's offset in the place of its marker's. */
  private final SequencedMap<Long, AbortedTransaction.Builder> open = new LinkedHashMap<>();

  private final List<AbortedTransaction> aborted = new ArrayList<>();
  private long position;

  SpanScan(long from) {
    position = from;
  }

  /** The offset that it needs next. */
  long position() {
    return position;
  }

  /** Ignores one that it has seen, so several readers can feed it. */
  void add(Batch batch) {
    long offset = batch.getBaseOffset();
    if (offset > position || offset + batch.getCount() <= position) {
      return;
    }
    position = offset + batch.getCount();
    BatchHeaders.Kind kind = BatchHeaders.kindOf(batch.getPayload());
    if (kind == BatchHeaders.Kind.PLAIN) {
      return;
    }
    long producer = BatchHeaders.producerId(batch.getPayload());
    if (kind.isMarker()) {
      AbortedTransaction.Builder ended = open.remove(producer);
      if (ended != null && kind == BatchHeaders.Kind.ABORT) {
        aborted.add(ended.setMarkerOffset(offset).build());
      }
    } else {
      open.computeIfAbsent(
              producer,
              _ -> AbortedTransaction.newBuilder().setProducerId(producer).setFirstOffset(offset))
          .setMarkerOffset(offset);
    }
  }

  /**
   * Passes lost records. An abort's marker may be among them, so what is open counts as aborted.
   */
  void skipTo(long offset) {
    if (offset > position) {
      position = offset;
      open.values().forEach(it -> aborted.add(it.build()));
      open.clear();
    }
  }

  /** Whether it has seen the end of every transaction with a batch before this offset. */
  boolean hasSettledAllBefore(long offset) {
    return position >= offset
        && (open.isEmpty() || open.firstEntry().getValue().getFirstOffset() >= offset);
  }

  List<AbortedTransaction> aborted(long from, long to) {
    return aborted.stream().filter(it -> Aborts.overlaps(it, from, to)).toList();
  }

  long heapBytes() {
    return OVERHEAD_BYTES + (aborted.size() + 2L * open.size()) * BYTES_PER_TRANSACTION;
  }
}
