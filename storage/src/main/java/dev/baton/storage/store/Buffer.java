package dev.baton.storage.store;

import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Batch;
import dev.baton.storage.run.RangeMap.Range;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** The batches in memory: all unwritten ones, and as many recent ones as the cache allows. */
final class Buffer {
  /** About what a stretch's own objects take on the heap. */
  private static final int STRETCH_OVERHEAD_BYTES = 160;

  /** A young collection copies cached batches one by one, so their number sets its pause. */
  private static final int MAX_CACHED_BATCHES = 8192;

  private final long maxCachedBytes;
  private final Deque<Stretch> cached = new ArrayDeque<>();
  private List<Stretch> open = new ArrayList<>();
  private List<Stretch> writing = List.of();
  private long openBytes;

  private long cachedBytes;
  private int cachedBatches;

  Buffer(long maxCachedBytes) {
    this.maxCachedBytes = maxCachedBytes;
  }

  long openBytes() {
    return openBytes;
  }

  void add(PartitionState partition, Batch batch) {
    long offset = batch.getBaseOffset();
    Range<Stretch> before = partition.inMemory().at(offset - 1);
    Stretch stretch = before == null ? null : before.value();
    if (stretch == null || stretch.state != Stretch.State.OPEN || stretch.endOffset != offset) {
      stretch = new Stretch(partition, offset);
      open.add(stretch);
    }
    extend(stretch, batch);
    partition.placed(stretch, offset);
  }

  void extend(Stretch stretch, Batch batch) {
    stretch.add(batch);
    openBytes += Stretch.bytesOf(batch);
  }

  /** Closes the open stretches. Gives what is left of them, which another thread may then read. */
  List<Range<Stretch>> startWriting() {
    writing = open;

    open = new ArrayList<>();
    openBytes = 0;
    var parts = new ArrayList<Range<Stretch>>(writing.size());
    for (Stretch stretch : writing) {
      stretch.state = Stretch.State.WRITING;
      parts.addAll(stretch.partition.partsOf(stretch));
    }
    return parts;
  }

  static SortedMap<PartitionId, List<Batch>> sorted(List<Range<Stretch>> parts) {
    var batches = new TreeMap<PartitionId, List<Batch>>();
    parts.stream()
        .sorted(Comparator.comparingLong(Range::from))
        .forEachOrdered(
            part ->
                batches
                    .computeIfAbsent(part.value().partition.id, _ -> new ArrayList<>())
                    .addAll(part.value().batches(part.from(), part.to())));
    return batches;
  }

  void finishWriting() {
    for (Stretch stretch : writing) {
      stretch.state = Stretch.State.WRITTEN;
      cachedBytes += stretch.bytes + STRETCH_OVERHEAD_BYTES;
      cachedBatches += stretch.batchCount();
      if (isBehindAHole(stretch)) {
        cached.addFirst(stretch); // Copied history must not push out what consumers are reading.
      } else {
        cached.addLast(stretch);
      }
    }
    writing = List.of();

    while (cachedBytes > maxCachedBytes || cachedBatches > MAX_CACHED_BATCHES) {
      evict(cached.removeFirst());
    }
  }

  private static boolean isBehindAHole(Stretch stretch) {
    PartitionState partition = stretch.partition;
    return partition.held().atOrAfter(partition.firstMissing(stretch.endOffset)) != null;
  }

  private void evict(Stretch stretch) {
    cachedBytes -= stretch.bytes + STRETCH_OVERHEAD_BYTES;
    cachedBatches -= stretch.batchCount();
    stretch.partition.evict(stretch);
  }
}
