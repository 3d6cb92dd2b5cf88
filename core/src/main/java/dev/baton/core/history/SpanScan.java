package dev.baton.core.history;

import dev.baton.core.model.BatchHeaders;
import dev.baton.core.proto.AbortedTransaction;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.TransactionsState.Span;
import dev.baton.core.state.AbortSketch;
import dev.baton.core.state.Aborts;
import dev.baton.core.state.Chunks;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The aborted transactions that the headers of consecutive batches show. */
public final class SpanScan {
  private static final int BYTES_PER_TRANSACTION = 64;
  private static final int OVERHEAD_BYTES = 512;

  /** By producer, oldest first. Each has its latest record's offset in place of its marker's. */
  private final SequencedMap<Long, AbortedTransaction.Builder> open = new LinkedHashMap<>();

  private final List<AbortedTransaction> aborted = new ArrayList<>();

  /** Those of the aborted whose markers are lost. */
  private final List<AbortedTransaction> inDoubt = new ArrayList<>(0);

  /** The producers that have had a marker since the last lost records, if any were lost. */
  private @Nullable Set<Long> inStep;

  /** Where it first saw those transactions that may have begun among lost records, or before. */
  private final Set<Long> unsureStarts = new HashSet<>();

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
      } else if (ended != null) {
        unsureStarts.remove(ended.getFirstOffset());
      }
      if (inStep != null) {
        inStep.add(producer);
      }
    } else {
      if (inStep != null && !inStep.contains(producer) && !open.containsKey(producer)) {
        unsureStarts.add(offset);
      }
      open.computeIfAbsent(
              producer,
              _ -> AbortedTransaction.newBuilder().setProducerId(producer).setFirstOffset(offset))
          .setMarkerOffset(position - 1);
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
      inStep = new HashSet<>();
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

  boolean hasDoubts(long from, long to) {
    return inDoubt.stream().anyMatch(it -> Aborts.overlaps(it, from, to));
  }

  /**
   * Those in doubt that the span's sketch shows not to be among its aborts. It must have passed all
   * of the span.
   *
   * @param listed the aborts that overlap the span, and that its sketch lacks
   */
  List<AbortedTransaction> cleared(Span span, List<AbortedTransaction> listed) {
    Set<Long> listedMarkers =
        listed.stream().map(AbortedTransaction::getMarkerOffset).collect(Collectors.toSet());
    Set<AbortedTransaction> doubted = new HashSet<>(inDoubt);
    var unseen = new AbortSketch(span);
    var unsure = new ArrayList<AbortedTransaction>();
    for (AbortedTransaction it : aborted) {
      if (doubted.contains(it) || unsureStarts.contains(it.getFirstOffset())) {
        unsure.add(it);
      } else if (!listedMarkers.contains(it.getMarkerOffset())) {
        unseen.remove(it.getFirstOffset());
      }
    }
    if (!unseen.isExact()) {
      return List.of();
    }
    // One that began before the part in doubt may have aborted, under its true first offset.
    Set<Long> abortedEarlier = new HashSet<>();
    var cleared = new ArrayList<AbortedTransaction>();
    for (AbortedTransaction it : unsure) {
      if (unseen.removeIfPresent(it.getFirstOffset())) {
        abortedEarlier.add(it.getProducerId());
      } else if (doubted.contains(it)
          && !(unsureStarts.contains(it.getFirstOffset())
              && abortedEarlier.contains(it.getProducerId()))) {
        cleared.add(it);
      }
    }
    cleared.removeIf(it -> !unseen.isEmpty() && unsureStarts.contains(it.getFirstOffset()));
    return cleared;
  }

  long heapBytes() {
    long noted = unsureStarts.size() + (inStep == null ? 0L : inStep.size());
    return OVERHEAD_BYTES + (aborted.size() + 2L * open.size() + noted) * BYTES_PER_TRANSACTION;
  }
}
