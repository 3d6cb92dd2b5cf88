package dev.baton.core.state;

import dev.baton.core.proto.AbortedTransaction;
import dev.baton.core.proto.ImportState;
import dev.baton.core.proto.TransactionsState;
import dev.baton.core.proto.TransactionsState.Span;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Where a partition's aborted transactions lie.
 *
 * <p>A list of all would grow with every abort. But the records themselves show each one, by their
 * headers and its marker. So for the transactions that lie within one chunk, the state has only the
 * <b>span</b> of that chunk in which a reader finds them. It lists those that reach across chunks,
 * whose markers may be any distance away, and the latest, for consumers that keep up.
 */
public final class Aborts {
  static final int MAX_RECENT = 128;
  private static final int BYTES_EACH = 64;

  // Each is in the order of markers.
  private final Deque<AbortedTransaction> recent;
  private final List<AbortedTransaction> acrossChunks;
  private final List<Span> spans;

  /** Every abort whose marker is at or after this offset is among the recent ones. */
  private long recentFrom;

  Aborts(TransactionsState state) {
    recent = new ArrayDeque<>(state.getRecentAbortsList());
    acrossChunks = new ArrayList<>(state.getAbortsAcrossChunksList());
    spans = new ArrayList<>(state.getAbortSpansList());
    recentFrom = state.getRecentAbortsFrom();
  }

  /** Whether the transaction has begun before one offset, and has not ended before another. */
  public static boolean overlaps(AbortedTransaction aborted, long from, long to) {
    return aborted.getMarkerOffset() >= from && aborted.getFirstOffset() < to;
  }

  /** Markers before it were imported at feature level 9, so only the records show their aborts. */
  public static long listedFrom(ImportState imports) {
    return imports.hasMisreadTo() ? imports.getMisreadTo() : imports.getTransactionalTo();
  }

  /** Those that overlap a range of offsets. Any others are in its {@link #spansToSearch}. */
  public List<AbortedTransaction> listed(long from, long to) {
    return (from >= recentFrom ? recent : acrossChunks)
        .stream().filter(it -> overlaps(it, from, to)).toList();
  }

  /** Those that overlap the span, though they are not its own. */
  public List<AbortedTransaction> reachingInto(Span span) {
    return acrossChunks.stream().filter(it -> overlaps(it, span.getFrom(), span.getTo())).toList();
  }

  public List<Span> spansToSearch(long from, long to) {
    return from >= recentFrom
        ? List.of()
        : spans.stream().filter(it -> it.getTo() > from && it.getFrom() < to).toList();
  }

  /**
   * The end of the latest one's marker, or zero. It never falls, as a port may still hold a copy of
   * records that have gone.
   */
  long endOffset() {
    return recent.isEmpty() ? recentFrom : recent.getLast().getMarkerOffset() + 1;
  }

  long recentBytes() {
    return (long) recent.size() * BYTES_EACH;
  }

  long acrossChunksBytes() {
    return (long) acrossChunks.size() * BYTES_EACH;
  }

  int countAcrossChunks() {
    return acrossChunks.size();
  }

  /**
   * @param chunkFrom the first offset of the chunk that has the marker
   * @param sketches whether a new span gets an {@link AbortSketch}
   */
  void add(AbortedTransaction aborted, long chunkFrom, boolean sketches) {
    recent.add(aborted);
    if (recent.size() > MAX_RECENT) {
      forgetOldest();
    }
    long from = aborted.getFirstOffset();
    if (from < chunkFrom) {
      acrossChunks.add(aborted);
      return;
    }
    boolean isNew = spans.isEmpty() || spans.getLast().getFrom() < chunkFrom;
    Span before = isNew ? Span.newBuilder().setFrom(from).build() : spans.removeLast();
    Span.Builder span =
        before.toBuilder()
            .setFrom(Math.min(from, before.getFrom()))
            .setTo(aborted.getMarkerOffset() + 1);
    if (isNew ? sketches : before.getSketched() > 0) {
      var sketch = new AbortSketch(before);
      sketch.add(from);
      sketch.writeTo(span);
    }
    spans.add(span.build());
  }

  /** For records that have expired, or from which compaction has removed the aborted ones. */
  void dropBefore(long offset) {
    while (!recent.isEmpty() && recent.getFirst().getMarkerOffset() < offset) {
      forgetOldest();
    }
    acrossChunks.removeIf(it -> it.getMarkerOffset() < offset);
    spans.removeIf(it -> it.getTo() <= offset);
  }

  /** It keeps the latest, which consumers that keep up are about to read. */
  void shrinkBy(long bytes) {
    for (long freed = 0; freed < bytes && recent.size() > 1; freed += BYTES_EACH) {
      forgetOldest();
    }
  }

  private void forgetOldest() {
    recentFrom = recent.removeFirst().getMarkerOffset() + 1;
  }

  void writeTo(TransactionsState.Builder state) {
    state
        .addAllRecentAborts(recent)
        .setRecentAbortsFrom(recentFrom)
        .addAllAbortsAcrossChunks(acrossChunks)
        .addAllAbortSpans(spans);
  }
}
