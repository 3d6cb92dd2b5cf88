package dev.baton.storage.segments;

import dev.baton.core.codec.BatchCursor;
import dev.baton.core.model.PartitionId;
import dev.baton.storage.disk.Disk;
import dev.baton.storage.disk.DiskFile;
import dev.baton.storage.disk.Writeback;
import dev.baton.storage.disk.WrittenBytes.Kind;
import dev.baton.storage.host.StorageSettings;
import dev.baton.storage.packs.ReferringFiles;
import dev.baton.storage.run.BlockPart;
import dev.baton.storage.run.BlockStage;
import dev.baton.storage.run.BlockStage.Blocks;
import dev.baton.storage.run.CompressionPolicy;
import dev.baton.storage.run.DamagedRecordsException;
import dev.baton.storage.run.RangeMap.Range;
import dev.baton.storage.run.Rest;
import dev.baton.storage.run.Run;
import dev.baton.storage.run.RunFile;
import dev.baton.storage.run.RunReader;
import dev.baton.storage.run.Unwritten;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A store's segments. A batch goes to the segment that ends at its offset, so the live end and each
 * hole being filled have a segment of their own. No file stays open between calls.
 *
 * <p>At a start, a segment hides every other kind of file, whatever their numbers. That is right,
 * because offsets that any segment's file has, even removed ones, never go to those.
 */
public abstract class Segments extends ReferringFiles {
  /** The list of full segments is written again once a 64th of it has changed, or 8 entries. */
  private static final int LISTED_FOR_A_CHANGE = 64;

  private static final int MIN_CHANGES_TO_LIST = 8;

  /** A range of a segment that has been written, and not yet sent on to the device. */
  record Appended(String name, long from, long to) {}

  final Writebacks writebacks;

  private final Map<PartitionId, SortedMap<Long, Segment>> byPartitionAndNumber = new HashMap<>();
  private final SortedMap<Long, Segment> unsynced = new TreeMap<>();
  private final SortedMap<Long, Segment> byNumber = new TreeMap<>();

  /** Only segments, as a store without any never empties it. */
  private final Queue<RunFile> unused;

  /** The runs that the start took from the list of full segments, with no look at their files. */
  private final Queue<Run> unmeasured = new ConcurrentLinkedQueue<>();

  private boolean namesUnsynced;
  private int listedSegments;
  private int changesSinceListed;

  /** By partition, an offset that none of its segments has passed. */
  private final Map<PartitionId, Long> highestEnds = new HashMap<>();

  /** A sync takes segments off the list before they are durable, so another must wait for it. */
  private final Object syncing = new Object();

  private boolean lastSyncEnded = true;

  protected Segments(Disk folder, StorageSettings settings) throws IOException {
    this(folder, settings, new ConcurrentLinkedQueue<>());
  }

  private Segments(Disk folder, StorageSettings settings, Queue<RunFile> unused)
      throws IOException {
    super(
        folder,
        settings,
        file -> {
          if (Segment.isSegment(file)) {
            unused.add(file);
          }
        });
    this.unused = unused;

    writebacks = new Writebacks(folder);
  }

  public static boolean isSegment(RunFile file) {
    return Segment.isSegment(file);
  }

  /** All that a segment's file has. Gives nothing for any other file, or one that has gone. */
  protected final synchronized Optional<Run> runOfSegment(RunFile file) {
    return Optional.ofNullable(byNumber.get(file.number())).map(Segment::run);
  }

  protected final synchronized boolean hasSegments() {
    return !byNumber.isEmpty();
  }

  protected final boolean hasUnusedSegments() {
    return !unused.isEmpty();
  }

  protected final void deleteUnusedSegments(Rest rest) throws IOException {
    while (!unused.isEmpty() && rest.take(0)) {
      RunFile file = unused.remove();
      Segment segment = stopSyncing(file.number());
      // Freeing blocks can take many milliseconds a file, so writes must not wait for it.
      shrink(file.name(), rest);
      segment.delete();
      forget(segment);
    }
  }

  protected final void listFullSegmentsIfDue() throws IOException {
    List<Run> full;
    synchronized (this) {
      boolean listsOnlyDeleted = listedSegments > 0 && byNumber.isEmpty();
      int due = Math.max(MIN_CHANGES_TO_LIST, listedSegments / LISTED_FOR_A_CHANGE);
      if (changesSinceListed < due && !listsOnlyDeleted) {
        return;
      }
      full = byNumber.values().stream().filter(Segment::isFinal).map(Segment::run).toList();
      listedSegments = full.size();
      changesSinceListed = 0;
    }
    FullSegments.save(folder, full);
  }

  /** Also finds what listed segments have lost by being cut short while the node was down. */
  @Override
  public void checkLayout() throws IOException {
    super.checkLayout();
    for (Run run = unmeasured.poll(); run != null; run = unmeasured.poll()) {
      if (isCutShort(run)) {
        loseDamageOf(run);
      }
    }
  }

  @Override
  public boolean hasDamagedLayout() {
    return hasUnreportedLosses() || super.hasDamagedLayout();
  }

  private boolean isCutShort(Run run) throws IOException {
    try (DiskFile file = folder.open(run.file().name())) {
      return file.size() < run.end().position();
    } catch (NoSuchFileException _) {
      return true;
    }
  }

  protected final void syncSegments(Predicate<PartitionId> partitions) throws IOException {
    synchronized (syncing) {
      if (!lastSyncEnded) {
        throw new IOException("an earlier sync in " + folder + " has failed");
      }
      lastSyncEnded = false;
      syncUnsynced(partitions);
      lastSyncEnded = true;
    }
  }

  /** This may take a sync for each partition, so writes go on meanwhile. */
  private void syncUnsynced(Predicate<PartitionId> partitions) throws IOException {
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
          writebacks.requireNoFailure();
          recordAsDurable(run);
        }
      }
    }
    if (syncNames) {
      folder.syncNames();
    }
  }

  /** Appends about a step of a write. It may take nothing, and is then to be called again. */
  final List<Appended> appendSome(BatchCursor batch, Kind kind, IntConsumer progress)
      throws IOException {
    return append(
        batch.partition(),
        batch.offset(),
        batch.limitOffset(),
        kind,
        writer -> {
          long limit = Math.min(settings.runBytes(), writer.runBytes() + Writeback.STEP_BYTES);
          for (; batch.hasBatch() && writer.runBytes() < limit; batch.next()) {
            writer.add(batch);
            progress.accept(batch.bytes());
          }
        });
  }

  /** Appends stretches of records, each without a gap. Several threads may compress at once. */
  protected final void appendAll(
      List<List<Unwritten>> stretches, CompressionPolicy compression, IntConsumer progress)
      throws IOException {
    try (Writeback writeback = writebacks.start()) {
      for (List<Unwritten> stretch : stretches) {
        Unwritten first = stretch.getFirst();
        Kind kind = first.isHistory() ? Kind.HISTORY : Kind.STORE;
        var stage = new BlockStage(first.partition(), first.from(), settings, compression);
        for (Unwritten unwritten : stretch) {
          for (BatchCursor batch = unwritten.batches(); batch.hasBatch(); batch.next()) {
            stage.add(batch);
            progress.accept(batch.bytes());
            appendIfFull(stage, kind, writeback);
          }
          for (BlockPart part : unwritten.blocks()) {
            stage.add(part);
            progress.accept(part.blockBytes());
            appendIfFull(stage, kind, writeback);
          }
        }
        if (!stage.isEmpty()) {
          send(append(stage.take(), kind), writeback);
        }
      }
    }
  }

  private void appendIfFull(BlockStage stage, Kind kind, Writeback writeback) throws IOException {
    if (stage.isFull()) {
      send(append(stage.take(), kind), writeback);
    }
  }

  /** Appends what is still used of some runs, and drops damage. The copies are not yet synced. */
  protected final void moveToSegments(List<Run> runs, CompressionPolicy compression, Pace pace)
      throws IOException {
    try (Writeback writeback = writebacks.start()) {
      for (Run run : runs) {
        for (var left = extents.of(run); !left.isEmpty(); left = extents.of(run)) {
          List<Appended> appended = moveSome(left.getFirst(), compression);
          send(appended, writeback);
          if (!pace.after((int) appended.stream().mapToLong(it -> it.to() - it.from()).sum())) {
            return;
          }
        }
      }
    }
  }

  /** Reads an extent's start with no lock, and appends it unless some has been removed by then. */
  private List<Appended> moveSome(Range<Run> extent, CompressionPolicy compression)
      throws IOException {
    Run run = extent.value();
    var stage = new BlockStage(run.partition(), extent.from(), settings, compression);
    try {
      new RunReader(folder, extent)
          .scan(
              extent.from(),
              block -> {
                long from = Math.max(extent.from(), block.header().firstOffset());
                long to = Math.min(extent.to(), block.header().endOffset());
                stage.add(new BlockPart(run.partition(), block, from, to));
                return !stage.isFull();
              });
    } catch (DamagedRecordsException damage) {
      loseIfUsed(run, damage);
      return List.of();
    }
    Blocks blocks = stage.take();
    synchronized (this) {
      boolean isUsed =
          extents.of(run).stream()
              .anyMatch(it -> it.from() <= blocks.from() && blocks.to() <= it.to());
      return isUsed ? append(blocks, Kind.MERGES) : List.of();
    }
  }

  private List<Appended> append(Blocks blocks, Kind kind) throws IOException {
    List<Appended> appended = List.of();
    while (appended.isEmpty()) {
      appended = append(blocks.partition(), blocks.from(), blocks.to(), kind, it -> it.add(blocks));
    }
    return appended;
  }

  /** Gives nothing if it has found the segment lost that these offsets were to continue. */
  private synchronized List<Appended> append(
      PartitionId partition, long from, long to, Kind kind, Segment.Filler filler)
      throws IOException {
    Segment segment = extensible(partition, from, to);
    if (segment == null) {
      segment = new Segment(folder, settings, partition, from, nextNumber.getAndIncrement());
      namesUnsynced = true;
    }
    long start = segment.run().end().position();
    if (segment.append(filler)) {
      use(segment);
      long end = segment.run().end().position();
      folder.written().add(kind, end - start);
      return List.of(new Appended(segment.run().file().name(), start, end));
    }
    lose(segment.run());
    return List.of();
  }

  /** This waits for the device, so it is never called under the lock. */
  static void send(List<Appended> ranges, Writeback writeback) throws IOException {
    for (Appended range : ranges) {
      writeback.add(range.name(), range.from(), range.to());
    }
  }

  /** Whether a partition's batches, which are in order, may go to another kind of file. */
  protected final synchronized boolean isNewToSegments(List<Unwritten> batches) {
    Unwritten first = batches.getFirst();
    return !anySegmentOverlaps(first.partition(), 0, first.from(), batches.getLast().to());
  }

  /** Takes the folder's names. Segments hide whatever is held already. */
  protected final synchronized void recoverSegments(List<String> names) throws IOException {
    Map<Long, FullSegments.Entry> listed = FullSegments.load(folder);
    listed.keySet().forEach(number -> nextNumber.accumulateAndGet(number + 1, Math::max));
    listedSegments = listed.size();
    var found = new TreeMap<Long, Segment>();
    for (String name : names) {
      Segment.named(folder, settings, name).ifPresent(it -> found.put(numberOf(it), it));
      if (name.endsWith(Segment.DRAFT_SUFFIX)
          && (listed.isEmpty() || !name.equals(FullSegments.FILE))) {
        folder.delete(name);
      }
    }
    boolean listIsStale = false;
    Set<String> present = new HashSet<>(names);
    for (Segment segment : found.values()) {
      nextNumber.accumulateAndGet(numberOf(segment) + 1, Math::max);
      RunFile file = segment.run().file();
      FullSegments.Entry entry = listed.get(file.number());
      if (present.contains(file.name())) {
        boolean hasIndex = present.contains(file.indexName());
        if (entry != null && hasIndex) {
          segment.recover(entry);
          unmeasured.add(segment.run());
        } else {
          listIsStale |= entry != null;
          segment.recover(hasIndex);
          changesSinceListed += segment.isFinal() ? 1 : 0;
        }
      }
      if (segment.run().bytes() == 0) {
        segment.delete();
      } else {
        use(segment);
      }
    }
    if (listIsStale) {
      // A listed segment has lost its index, and may have been cut short and so grow again.
      folder.delete(FullSegments.FILE);
      changesSinceListed += listed.size();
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
        || !Segment.isSegment(before.value().file())
        || before.from() != before.value().firstOffset()
        || before.value().endOffset() != from
        || erasures.voidFrom(before.value()) != Long.MAX_VALUE) {
      return null;
    }
    long number = before.value().file().number();
    Segment segment = Objects.requireNonNull(byNumber.get(number));
    return segment.isFull() || anySegmentOverlaps(partition, number + 1, from, to) ? null : segment;
  }

  /** What a segment's file has counts, even if it has been removed. */
  private boolean anySegmentOverlaps(PartitionId partition, long fromNumber, long from, long to) {
    SortedMap<Long, Segment> segments = byPartitionAndNumber.get(partition);
    return segments != null
        && from < highestEnd(partition)
        && segments.tailMap(fromNumber).values().stream()
            .anyMatch(it -> it.run().firstOffset() < to && it.run().endOffset() > from);
  }

  final long shortSegments(PartitionId partition) {
    SortedMap<Long, Segment> segments = byPartitionAndNumber.get(partition);
    return segments == null ? 0 : segments.values().stream().filter(it -> !it.isFull()).count();
  }

  private long highestEnd(PartitionId partition) {
    return highestEnds.getOrDefault(partition, 0L);
  }

  private void use(Segment segment) {
    long number = numberOf(segment);
    Run run = segment.run();
    if (byNumber.put(number, segment) == null && run.firstOffset() < highestEnd(run.partition())) {
      noteRepairs(run);
    }
    highestEnds.merge(run.partition(), run.endOffset(), Math::max);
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

  /**
   * Gives null for a segment that is no longer used, or was deleted from outside, or cut short
   * before its records were durable. Reads find what a later cut has taken, and the rest stays.
   */
  private synchronized @Nullable DiskFile openIfWhole(Run run) throws IOException {
    Segment segment = byNumber.get(run.file().number());
    if (segment == null) {
      return null;
    }
    try {
      DiskFile file = folder.open(run.file().name());
      if (file.size() >= run.end().position() || !segment.hasUnsyncedRecords()) {
        return file;
      }
      file.close();
    } catch (NoSuchFileException _) {
      // It is as lost as one that is cut short.
    }
    lose(segment.run());
    return null;
  }

  private synchronized void recordAsDurable(Run synced) throws IOException {
    Segment segment = byNumber.get(synced.file().number());
    if (segment != null) {
      segment.recordAsDurable(synced);
      changesSinceListed += segment.isFinal() ? 1 : 0;
    }
  }

  private synchronized Segment stopSyncing(long number) {
    return Objects.requireNonNull(byNumber.remove(number));
  }

  /** Only once its files are gone, as until then it would hide other records at a start. */
  private synchronized void forget(Segment segment) {
    long number = numberOf(segment);
    namesUnsynced = true; // An older segment may now grow over these offsets.
    unsynced.remove(number);
    changesSinceListed += segment.isFull() ? 1 : 0;
    SortedMap<Long, Segment> siblings = segmentsOf(segment.run().partition());
    siblings.remove(number);
    if (siblings.isEmpty()) {
      byPartitionAndNumber.remove(segment.run().partition());
      highestEnds.remove(segment.run().partition());
    }
  }

  private SortedMap<Long, Segment> segmentsOf(PartitionId partition) {
    return byPartitionAndNumber.computeIfAbsent(partition, _ -> new TreeMap<>());
  }

  private static long numberOf(Segment segment) {
    return segment.run().file().number();
  }
}
