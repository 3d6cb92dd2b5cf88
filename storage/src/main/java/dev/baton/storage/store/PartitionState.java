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
final class PartitionState {
  final PartitionId id;
  private final RangeMap<Boolean> held = new RangeMap<>();
  private final RangeMap<Stretch> inMemory = new RangeMap<>();
  private @Nullable Stretch tail;
  private long tailFrom;
  private long tailMappedTo;

  /** Counts removals. A read of the files that overlaps one is out of date, and is done again. */
  long removals;

  /** Whether the store has forgotten it for being empty, so that an appender must look again. */
  boolean forgotten;

  private int expectedBatches;

  PartitionState(PartitionId id) {
    this.id = id;
  }

  RangeMap<Boolean> held() {
    mapTail();
    return held;
  }

  RangeMap<Stretch> inMemory() {
    mapTail();
    return inMemory;
  }

  /** A stretch beyond which nothing is held, and which is whole from {@link #tailFrom} on. */
  @Nullable Stretch tail() {
    return tail;
  }

  long tailFrom() {
    return tailFrom;
  }

  /** The next stretch is likely to be as long as the last, which saves growing its index. */
  void expectBatches(int count) {
    expectedBatches = count;
  }

  int takeExpectedBatches() {
    int count = expectedBatches;
    expectedBatches = 0;
    return count;
  }

  /**
   * Notes that a stretch has grown by a batch at an offset, with the maps up to date until then.
   */
  void placed(Stretch stretch, long offset) {
    held.put(offset, stretch.endOffset, true);
    inMemory.put(offset, stretch.endOffset, stretch);
    if (held.atOrAfter(stretch.endOffset) == null) {
      tail = stretch;
      tailFrom = offset;
      tailMappedTo = stretch.endOffset;
    }
  }

  /** An empty stretch goes on where the tail ends. */
  void followTail(Stretch next) {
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

  /** Lets go of a written stretch. */
  void evict(Stretch stretch) {
    partsOf(stretch).forEach(part -> inMemory.remove(part.from(), part.to()));
    tail = stretch.equals(tail) ? null : tail;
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
    Range<Stretch> next = inMemory().atOrAfter(offset);
    return Math.min(firstMissing(offset), next == null ? Long.MAX_VALUE : next.from());
  }

  /** The parts of a stretch that have not been removed. */
  List<Range<Stretch>> partsOf(Stretch stretch) {
    List<Range<Stretch>> parts = inMemory().within(stretch.firstOffset, stretch.endOffset);
    parts.removeIf(part -> !part.value().equals(stretch));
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
