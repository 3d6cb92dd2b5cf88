package dev.baton.core.history;

import dev.baton.core.model.BatchHeaders;
import dev.baton.core.proto.AbortedTransaction;
import dev.baton.core.proto.Batch;
import dev.baton.core.state.Aborts;
import dev.baton.core.state.Chunks;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/** The aborted transactions that the headers of consecutive batches show. */
public final class SpanScan {
  private static final int BYTES_PER_TRANSACTION = 64;
  private static final int OVERHEAD_BYTES = 512;

  /** By producer, oldest first. Each has its latest batch's offset in the place of its marker's. */
  private final SequencedMap<Long, AbortedTransaction.Builder> open = new LinkedHashMap<>();

  private final List<AbortedTransaction> aborted = new ArrayList<>();

  /** Those of the aborted whose markers are lost. */
  private final List<AbortedTransaction> inDoubt = new ArrayList<>(0);

  private long position;

  public SpanScan(long from) {
    position = from;
  }

  /** The offset that it needs next. */
  public long position() {
    return position;
  }

  /** Ignores one that it has seen, so several readers can feed it. */
  public void add(Batch batch) {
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
  public void skipTo(long offset) {
    if (offset > position) {
      position = offset;
      List<AbortedTransaction> cut =
          open.values().stream().map(AbortedTransaction.Builder::build).toList();
      aborted.addAll(cut);
      inDoubt.addAll(cut);
      open.clear();
    }
  }

  /** Whether the batch counts as aborted only for want of its marker. */
  public boolean isInDoubt(Batch batch) {
    return BatchHeaders.kindOf(batch.getPayload()) == BatchHeaders.Kind.TRANSACTIONAL
        && inDoubt.stream()
            .filter(it -> it.getProducerId() == BatchHeaders.producerId(batch.getPayload()))
            .anyMatch(it -> Aborts.overlaps(it, batch.getBaseOffset(), Chunks.end(batch)));
  }

  /** Whether it has seen the end of every transaction with a batch before this offset. */
  public boolean hasSettledAllBefore(long offset) {
    return position >= offset
        && (open.isEmpty() || open.firstEntry().getValue().getFirstOffset() >= offset);
  }

  public List<AbortedTransaction> aborted(long from, long to) {
    return aborted.stream().filter(it -> Aborts.overlaps(it, from, to)).toList();
  }

  long heapBytes() {
    return OVERHEAD_BYTES + (aborted.size() + 2L * open.size()) * BYTES_PER_TRANSACTION;
  }
}
