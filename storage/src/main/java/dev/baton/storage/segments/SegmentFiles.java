package dev.baton.storage.segments;

import dev.baton.core.codec.BatchCursor;
import dev.baton.core.model.PartitionId;
import dev.baton.storage.disk.Disk;
import dev.baton.storage.disk.DiskFile;
import dev.baton.storage.disk.Writeback;
import dev.baton.storage.host.StorageSettings;
import dev.baton.storage.run.RangeMap.Range;
import dev.baton.storage.run.RecordFiles;
import dev.baton.storage.run.Rest;
import dev.baton.storage.run.Run;
import dev.baton.storage.run.RunFile;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The {@code segments} format. A batch goes to the segment that ends at its offset, so the live end
 * and each hole being filled have a segment of their own. No file stays open between calls.
 */
public final class SegmentFiles extends RecordFiles {
  private final StorageSettings settings;
  private final Map<PartitionId, SortedMap<Long, Segment>> byPartitionAndNumber = new HashMap<>();
  private final SortedMap<Long, Segment> unsynced = new TreeMap<>();
  private final SortedMap<Long, Segment> byNumber = new TreeMap<>();
  private final Queue<RunFile> unused;
  private boolean namesUnsynced;

  private SegmentFiles(Disk folder, StorageSettings settings, Queue<RunFile> unused)
      throws IOException {
    super(folder, unused::add);
    this.unused = unused;
    this.settings = settings;
  }

  public static SegmentFiles open(Disk folder, StorageSettings settings) throws IOException {
    var files = new SegmentFiles(folder, settings, new ConcurrentLinkedQueue<>());
    files.recover();
    return files;
  }

  @Override
  public void write(List<BatchCursor> batches, IntConsumer progress) throws IOException {
    try (Writeback writeback = folder.startWriteback()) {
      for (BatchCursor batch : batches) {
        while (batch.hasBatch()) {
          appendSome(batch, progress, writeback);
        }
      }
    }
  }

  /** This may take a sync for each partition, so it holds no lock meanwhile, and writes go on. */
  @Override
  public void sync(Predicate<PartitionId> partitions) throws IOException {
    List<Run> runs;
    boolean syncNames;
    synchronized (this) {
      runs =
          unsynced.values().stream()
              .map(Segment::run)
              .filter(run -> partitions.test(run.partition()))
              .toList();
      runs.forEach(run -> unsynced.remove(run.file().number()));
      syncNames = namesUnsynced;
      namesUnsynced = false;
    }
    boolean allAtOnce = folder.syncAllInPlaceOf(runs.size());
    for (Run run : runs) {
      try (DiskFile file = openIfWhole(run)) {
        if (file != null) {
          if (!allAtOnce) {
            file.sync();
          }
          recordAsDurable(run);
        }
      }
    }
    if (syncNames) {
      folder.syncNames();
    }
  }

  @Override
  public boolean tidy(Rest rest) throws IOException {
    while (!unused.isEmpty() && rest.take(0)) {
      RunFile file = unused.remove();
      shrink(file.name(), rest);
      delete(file.number());
    }
    return false;
  }

  private synchronized void appendSome(BatchCursor batch, IntConsumer progress, Writeback writeback)
      throws IOException {
    Segment segment = extensible(batch.partition(), batch.offset(), batch.limitOffset());
    if (segment == null) {
      segment =
          new Segment(
              folder, settings, batch.partition(), batch.offset(), nextNumber.getAndIncrement());
      namesUnsynced = true;
    }
    long from = segment.run().end().position();
    if (segment.append(batch, Writeback.STEP_BYTES, progress)) {
      use(segment);
      writeback.add(segment.run().file().name(), from, segment.run().end().position());
    } else {
      lose(segment.run());
    }
  }

  private synchronized void recover() throws IOException {
    List<String> names = folder.list();
    var found = new TreeMap<Long, Segment>();
    for (String name : names) {
      Segment.named(folder, settings, name).ifPresent(it -> found.put(numberOf(it), it));
      if (name.endsWith(Segment.DRAFT_SUFFIX)) {
        folder.delete(name);
      }
    }
    Set<String> present = Set.copyOf(names);
    for (Segment segment : found.values()) {
      nextNumber.accumulateAndGet(numberOf(segment) + 1, Math::max);
      RunFile file = segment.run().file();
      if (present.contains(file.name())) {
        segment.recover(present.contains(file.indexName()));
      }
      if (segment.run().bytes() == 0) {
        segment.delete();
      } else {
        use(segment);
      }
    }
    folder.syncNames();
  }

  /**
   * The segment that can take the first of these offsets. One that has lost records to a removal
   * takes no more, or a slow partition would never free its space. Nor does one whose new records
   * would, at the next start, be hidden by a later segment's removed copy, or by an erasure.
   */
  private @Nullable Segment extensible(PartitionId partition, long from, long to) {
    Range<Run> before = extents.at(partition, from - 1);
    if (before == null
        || before.from() != before.value().firstOffset()
        || before.value().endOffset() != from
        || erasures.voidFrom(before.value()) != Long.MAX_VALUE) {
      return null;
    }
    long number = before.value().file().number();
    for (Segment later : segmentsOf(partition).tailMap(number + 1).values()) {
      if (later.run().firstOffset() < to && later.run().endOffset() > from) {
        return null;
      }
    }
    Segment segment = Objects.requireNonNull(byNumber.get(number));
    return segment.isFull() ? null : segment;
  }

  private void use(Segment segment) {
    long number = numberOf(segment);
    if (byNumber.put(number, segment) == null) {
      noteRepairs(segment.run());
    }
    segmentsOf(segment.run().partition()).put(number, segment);
    if (segment.mayBeUnsynced()) {
      unsynced.put(number, segment);
    }
    hold(segment.run());
  }

  /** A new segment that starts inside an older one may stand in for a damaged block of it. */
  private void noteRepairs(Run added) {
    for (Segment older : segmentsOf(added.partition()).values()) {
      Run run = older.run();
      if (run.firstOffset() <= added.firstOffset() && added.firstOffset() < run.endOffset()) {
        older.noteRepair();
        unsynced.put(numberOf(older), older);
      }
    }
  }

  /** Gives null for a segment that is no longer used, or was deleted or cut short from outside. */
  private synchronized @Nullable DiskFile openIfWhole(Run run) throws IOException {
    if (!byNumber.containsKey(run.file().number())) {
      return null;
    }
    try {
      DiskFile file = folder.open(run.file().name());
      if (file.size() >= run.end().position()) {
        return file;
      }
      file.close();
    } catch (NoSuchFileException _) {
      // It is as lost as one that is cut short.
    }
    lose(Objects.requireNonNull(byNumber.get(run.file().number())).run());
    return null;
  }

  private synchronized void recordAsDurable(Run synced) throws IOException {
    Segment segment = byNumber.get(synced.file().number());
    if (segment != null) {
      segment.recordAsDurable(synced);
    }
  }

  private synchronized void delete(long number) throws IOException {
    Segment segment = Objects.requireNonNull(byNumber.remove(number));
    segment.delete();
    namesUnsynced = true; // An older segment may now grow over these offsets.
    unsynced.remove(number);
    SortedMap<Long, Segment> siblings = segmentsOf(segment.run().partition());
    siblings.remove(number);
    if (siblings.isEmpty()) {
      byPartitionAndNumber.remove(segment.run().partition());
    }
  }

  private SortedMap<Long, Segment> segmentsOf(PartitionId partition) {
    return byPartitionAndNumber.computeIfAbsent(partition, _ -> new TreeMap<>());
  }

  private static long numberOf(Segment segment) {
    return segment.run().file().number();
  }
}
