package dev.baton.storage.run;

import dev.baton.core.model.PartitionId;
import dev.baton.storage.run.RangeMap.Range;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Which run holds each offset, and how much of each file is still used. It is shared by the writer,
 * the merger and the readers. The protocol loop never takes its lock once the node is running.
 */
public final class Extents {
  /** A compacted run has more offsets than bytes, so only offsets show that a file is unused. */
  private record Use(long offsets, long bytes) {
    Use plus(Use other) {
      return new Use(offsets + other.offsets, bytes + other.bytes);
    }
  }

  private final SortedMap<PartitionId, RangeMap<Run>> partitions = new TreeMap<>();
  private final Map<RunFile, Use> uses = new HashMap<>();

  private final Set<RunFile> shrunk = new LinkedHashSet<>();
  private final Consumer<RunFile> onUnused;
  private long liveBytes;

  /** The listener hears, under this object's lock, of each file that ceases to be used. */
  Extents(Consumer<RunFile> onUnused) {
    this.onUnused = onUnused;
  }

  /** Uses the whole of a run, in place of whatever held its offsets. */
  public synchronized void put(Run run) {
    put(run.firstOffset(), run.endOffset(), run);
    shrunk.remove(run.file());
  }

  /** Uses a run in place of the given files, for those of its offsets that they still hold. */
  public synchronized void replace(Predicate<RunFile> old, Run run) {
    for (Range<Run> extent : within(run.partition(), run.firstOffset(), run.endOffset())) {
      if (old.test(extent.value().file())) {
        put(extent.from(), extent.to(), run);
      }
    }
  }

  public synchronized void remove(PartitionId partition, long from, long to) {
    RangeMap<Run> extents = partitions.get(partition);
    if (extents != null) {
      extents.remove(from, to).forEach(this::release);
      if (extents.isEmpty()) {
        partitions.remove(partition);
      }
    }
  }

  public synchronized @Nullable Range<Run> at(PartitionId partition, long offset) {
    RangeMap<Run> extents = partitions.get(partition);
    return extents == null ? null : extents.at(offset);
  }

  public synchronized @Nullable Range<Run> first(PartitionId partition) {
    RangeMap<Run> extents = partitions.get(partition);
    return extents == null ? null : extents.atOrAfter(0);
  }

  /** Whether a run is still the one that holds an offset. */
  public synchronized boolean uses(Run run, long offset) {
    Range<Run> extent = at(run.partition(), offset);
    return extent != null && extent.value().file().equals(run.file());
  }

  /** The extents in the given files, by partition and offset. */
  public synchronized List<Range<Run>> in(Predicate<RunFile> files) {
    return partitions.values().stream()
        .flatMap(extents -> extents.all().stream())
        .filter(extent -> files.test(extent.value().file()))
        .toList();
  }

  /** The parts of a run that are still used. */
  public synchronized List<Range<Run>> of(Run run) {
    return within(run.partition(), run.firstOffset(), run.endOffset()).stream()
        .filter(extent -> extent.value().file().equals(run.file()))
        .toList();
  }

  /** An estimate, which is zero exactly when the file is unused. */
  public synchronized long liveBytes(RunFile file) {
    Use use = uses.get(file);
    return use == null ? 0 : Math.max(use.bytes, 1);
  }

  /** The same for all files. */
  public synchronized long liveBytes() {
    return liveBytes;
  }

  /** The used files that have lost offsets since a run of theirs was last put. */
  public synchronized List<RunFile> shrunk() {
    return List.copyOf(shrunk);
  }

  synchronized List<Range<Run>> within(PartitionId partition, long from, long to) {
    RangeMap<Run> extents = partitions.get(partition);
    return extents == null ? List.of() : extents.within(from, to);
  }

  private void put(long from, long to, Run run) {
    liveBytes += run.bytesBetween(from, to);
    uses.merge(run.file(), new Use(to - from, run.bytesBetween(from, to)), Use::plus);
    within(run.partition(), from, to).forEach(this::release);
    partitions.computeIfAbsent(run.partition(), _ -> new RangeMap<>()).put(from, to, run);
  }

  private void release(Range<Run> extent) {
    RunFile file = extent.value().file();
    long bytes = extent.value().bytesBetween(extent.from(), extent.to());
    liveBytes -= bytes;
    shrunk.add(file);
    if (uses.merge(file, new Use(extent.from() - extent.to(), -bytes), Use::plus).offsets == 0) {
      uses.remove(file);
      shrunk.remove(file);
      onUnused.accept(file);
    }
  }
}
