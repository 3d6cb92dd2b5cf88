package dev.baton.storage.store;

import dev.baton.core.model.PartitionId;
import dev.baton.storage.run.RangeMap;
import dev.baton.storage.run.RangeMap.Range;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the protocol loop knows of a partition. What is held and not in memory is in the files.
 *
 * <p>Nearly every append and read is at the partition's end. Those use the <em>tail</em> alone, and
 * the maps catch up with it when they are next needed.
 */
final class BufferedPartition {
  final PartitionId id;
  private final RangeMap<Boolean> held = new RangeMap<>();
  private final RangeMap<BatchSpan> inMemory = new RangeMap<>();
  private @Nullable BatchSpan tail;
  private long tailFrom;
  private long tailMappedTo;

  /** Counts removals. A read of the files that overlaps one is out of date, and is done again. */
  long removals;

  /** Whether the store has forgotten it for being empty, so that an appender must look again. */
  boolean forgotten;

  private int expectedBatches;

  BufferedPartition(PartitionId id) {
    this.id = id;
  }

  RangeMap<Boolean> held() {
    mapTail();
    return held;
  }

  RangeMap<BatchSpan> inMemory() {
    mapTail();
    return inMemory;
  }

  /** A span beyond which nothing is held, and which is whole from {@link #tailFrom} on. */
  @Nullable BatchSpan tail() {
    return tail;
  }

  long tailFrom() {
    return tailFrom;
  }

  /** The next span is likely to be as long as the last, which saves growing its index. */
  void expectBatches(int count) {
    expectedBatches = count;
  }

  int takeExpectedBatches() {
    int count = expectedBatches;
    expectedBatches = 0;
    return count;
  }

  /** Notes that a span has grown by a batch at an offset, with the maps up to date until then. */
  void placed(BatchSpan span, long offset) {
    held.put(offset, span.endOffset, true);
    inMemory.put(offset, span.endOffset, span);
    if (held.atOrAfter(span.endOffset) == null) {
      tail = span;
      tailFrom = offset;
      tailMappedTo = span.endOffset;
    }
  }

  /** An empty span goes on where the tail ends. */
  void followTail(BatchSpan next) {
    mapTail();
    tail = next;
    tailFrom = next.firstOffset;
  }

  /** Returns whether any of the range was held. */
  boolean remove(long from, long to) {
    if (held().remove(from, to).isEmpty()) {
      return false;
    }
    inMemory.remove(from, to);
    tail = null;
    removals++;
    return true;
  }

  /** Whether some of what is held of a range has been written, or is being. */
  boolean mayBeInFiles(long from, long to) {
    long unwritten =
        inMemory().within(from, to).stream()
            .filter(it -> it.value().state == BatchSpan.State.OPEN)
            .mapToLong(it -> it.to() - it.from())
            .sum();
    return unwritten < held.within(from, to).stream().mapToLong(it -> it.to() - it.from()).sum();
  }

  /** Lets go of a written span. */
  void evict(BatchSpan span) {
    partsOf(span).forEach(part -> inMemory.remove(part.from(), part.to()));
    tail = span.equals(tail) ? null : tail;
  }

  long firstMissing(long offset) {
    Range<Boolean> range = held().at(offset);
    return range == null ? offset : range.to();
  }

  /**
   * How far a read of the files may go. It stops at what is in memory, since the files may have a
   * removed copy of that.
   */
  long endInFiles(long offset) {
    Range<BatchSpan> next = inMemory().atOrAfter(offset);
    return Math.min(firstMissing(offset), next == null ? Long.MAX_VALUE : next.from());
  }

  /** The parts of a span that have not been removed. */
  List<Range<BatchSpan>> partsOf(BatchSpan span) {
    List<Range<BatchSpan>> parts = inMemory().within(span.firstOffset, span.endOffset);
    parts.removeIf(part -> !part.value().equals(span));
    return parts;
  }

  private void mapTail() {
    if (tail != null && tailMappedTo < tail.endOffset) {
      held.put(tailMappedTo, tail.endOffset, true);
      inMemory.put(tailMappedTo, tail.endOffset, tail);
      tailMappedTo = tail.endOffset;
    }
  }
}
