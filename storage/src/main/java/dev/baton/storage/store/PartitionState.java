package dev.baton.storage.store;

import dev.baton.core.model.PartitionId;
import dev.baton.storage.run.RangeMap;
import dev.baton.storage.run.RangeMap.Range;
import java.util.List;

/** What the protocol loop knows of a partition. What is held and not in memory is in the files. */
final class PartitionState {
  final PartitionId id;
  final RangeMap<Boolean> held = new RangeMap<>();
  final RangeMap<Stretch> inMemory = new RangeMap<>();

  /** Counts removals. A read of the files that overlaps one is out of date, and is done again. */
  long removals;

  PartitionState(PartitionId id) {
    this.id = id;
  }

  long firstMissing(long offset) {
    Range<Boolean> range = held.at(offset);
    return range == null ? offset : range.to();
  }

  /**
   * How far a read of the files may go. It stops at what is in memory, since the files may have a
   * removed copy of that.
   */
  long endInFiles(long offset) {
    Range<Stretch> next = inMemory.atOrAfter(offset);
    return Math.min(firstMissing(offset), next == null ? Long.MAX_VALUE : next.from());
  }

  /** The parts of a stretch that have not been removed. */
  List<Range<Stretch>> partsOf(Stretch stretch) {
    List<Range<Stretch>> parts = inMemory.within(stretch.firstOffset, stretch.endOffset);
    parts.removeIf(part -> !part.value().equals(stretch));
    return parts;
  }
}
