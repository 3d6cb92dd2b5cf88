package dev.baton.storage.segments;

import dev.baton.core.codec.BatchCursor;
import dev.baton.core.model.DiskSpace;
import dev.baton.core.model.PartitionId;
import dev.baton.storage.disk.Disk;
import dev.baton.storage.disk.DiskFile;
import dev.baton.storage.disk.Writeback;
import dev.baton.storage.host.StorageSettings;
import dev.baton.storage.host.Workers;
import dev.baton.storage.packs.Pack;
import dev.baton.storage.packs.PackWriter;
import dev.baton.storage.run.CompressionPolicy;
import dev.baton.storage.run.DamagedRecordsException;
import dev.baton.storage.run.RangeMap;
import dev.baton.storage.run.RangeMap.Range;
import dev.baton.storage.run.RecordFiles;
import dev.baton.storage.run.Rest;
import dev.baton.storage.run.Run;
import dev.baton.storage.run.RunFile;
import dev.baton.storage.run.Unwritten;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@code segments} format. A batch goes to the segment that ends at its offset, so the live end
 * and each hole being filled have a segment of their own. No file stays open between calls.
 *
 * <p>Small writes wait in shared files first ({@link Tails}). At a start, a segment hides a tail
 * file whatever their numbers. That is right, because offsets that any segment's file has, even
 * removed ones, never go to a tail file.
 */
public final class SegmentFiles extends RecordFiles {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentFiles.class);

  /** The list of full segments is written again once a 64th of it has changed, or 8 entries. */
  private static final int LISTED_FOR_A_CHANGE = 64;

  private static final int MIN_CHANGES_TO_LIST = 8;

  /** A range of a segment that has been written, and not yet sent on to the device. */
  private record Appended(String name, long from, long to) {}

  private final StorageSettings settings;
  private final Tails tails;
  private final Map<PartitionId, SortedMap<Long, Segment>> byPartitionAndNumber = new HashMap<>();
  private final SortedMap<Long, Segment> unsynced = new TreeMap<>();
  private final SortedMap<Long, Segment> byNumber = new TreeMap<>();
  private final Queue<RunFile> unused;
  private boolean namesUnsynced;
  private int listedSegments;
  private int changesSinceListed;

  /** By partition, an offset that none of its segments has passed. */
  private final Map<PartitionId, Long> highestEnds = new HashMap<>();

  /** While it is null, tail files must not outlast a start. */
  private volatile Workers.@Nullable Task shutOutEarlierBuilds;

  /** Tail files that a start would set aside. */
  private final Set<RunFile> damaged = ConcurrentHashMap.newKeySet();

  /** A sync takes segments off the list before they are durable, so another must wait for it. */
  private final Object syncing = new Object();

  private boolean lastSyncEnded = true;

  private SegmentFiles(Disk folder, StorageSettings settings, Queue<RunFile> unused)
      throws IOException {
    super(folder, unused::add);
    this.unused = unused;
    this.settings = settings;
    tails = new Tails(settings);
  }

  public static SegmentFiles open(Disk folder, StorageSettings settings) throws IOException {
    var files = new SegmentFiles(folder, settings, new ConcurrentLinkedQueue<>());
    files.recover();
    return files;
  }

  @Override
  public void write(List<Unwritten> batches, IntConsumer progress) throws IOException {
    Map<PartitionId, List<Unwritten>> direct =
        batches.stream()
            .collect(
                Collectors.groupingBy(
                    Unwritten::partition, LinkedHashMap::new, Collectors.toList()));
    List<List<Unwritten>> quiet;
    synchronized (this) {
      quiet = direct.values().stream().filter(this::suitsATail).toList();
      tails.overdue().forEach(partition -> direct.putIfAbsent(partition, List.of()));
    }
    if (quiet.size() >= settings.minTailPartitions()) {
      quiet.forEach(it -> direct.remove(it.getFirst().partition()));
      writeTails(quiet.stream().flatMap(List::stream).toList(), progress);
    }
    try (Writeback writeback = folder.startWriteback()) {
      for (var partition : direct.entrySet()) {
        send(moveTail(partition.getKey()), writeback);
        for (Unwritten unwritten : partition.getValue()) {
          while (unwritten.batches().hasBatch()) {
            send(appendSome(unwritten.batches(), progress), writeback);
          }
        }
      }
    }
  }

  @Override
  public void sync(Predicate<PartitionId> partitions) throws IOException {
    moveTails(run -> !Tails.outlastsAStart(run.file()) && partitions.test(run.partition()));
    syncSegments(partitions);
  }

  /** While a sync must append to each partition's segment, it pays for a block of each. */
  @Override
  public long bytesWorthAFlush(int partitions) {
    return shutOutEarlierBuilds != null || partitions < settings.minTailPartitions()
        ? 0
        : Math.min((long) partitions * settings.blockBytes(), settings.tailBytes() / 2);
  }

  @Override
  public void ruleOutEarlierBuilds(Workers.Task shutOut) {
    shutOutEarlierBuilds = shutOut;
  }

  @Override
  public boolean tidy(Rest rest) throws IOException {
    while (!unused.isEmpty() && rest.take(0)) {
      RunFile file = unused.remove();
      if (isSegment(file)) {
        shrink(file.name(), rest);
        delete(file.number());
      }
    }
    // A disk that may be refusing writes needs back what has moved or been removed.
    DiskSpace space = folder.space();
    boolean isFull =
        new DiskSpace(space.freeBytes() - settings.restingBytes(), space.totalBytes()).isFull(true);
    if (isFull || !damaged.isEmpty()) {
      moveTails(run -> isFull || damaged.contains(run.file()));
    }
    deleteUnusedTails(rest);
    listFullSegmentsIfDue();
    return false;
  }

  @Override
  public void checkLayout() throws IOException {
    super.checkLayout();
    for (RunFile file : tailFiles().keySet()) {
      Optional<String> damage = Pack.findDamage(folder, file);
      if (damage.isPresent() && extents.liveBytes(file) > 0 && damaged.add(file)) {
        LOG.warn("Moving a tail file's records in {}: {}", folder, damage.get());
      }
    }
  }

  @Override
  public boolean hasDamagedLayout() {
    damaged.retainAll(tailFiles().keySet());
    return !damaged.isEmpty();
  }

  private boolean suitsATail(List<Unwritten> batches) {
    PartitionId partition = batches.getFirst().partition();
    long from = batches.getFirst().batches().offset();
    long to = batches.getLast().batches().limitOffset();
    return tails.takes(partition, batches.stream().mapToLong(Unwritten::bytes).sum())
        && !anySegmentOverlaps(partition, 0, from, to);
  }

  private void writeTails(List<Unwritten> batches, IntConsumer progress) throws IOException {
    Workers.Task shutOut = shutOutEarlierBuilds;
    if (shutOut != null) {
      shutOut.run();
    }
    RunFile file = Tails.file(nextNumber.getAndIncrement(), shutOut != null);
    try (var writer = new PackWriter(folder, file, settings, CompressionPolicy.never())) {
      writer.addAll(batches, progress);
      useTails(writer.commit());
    }
  }

  private synchronized void useTails(List<Run> runs) {
    runs.forEach(this::hold);
    tails.add(runs);
  }

  private synchronized Map<RunFile, Long> tailFiles() {
    return tails.files();
  }

  private void moveTails(Predicate<Run> ifAnyRun) throws IOException {
    List<PartitionId> partitions;
    synchronized (this) {
      partitions = tails.withRuns(ifAnyRun);
    }
    try (Writeback writeback = folder.startWriteback()) {
      for (PartitionId partition : partitions) {
        send(moveTail(partition), writeback);
      }
    }
  }

  /** Copies a partition's tail to its segments. The lock keeps removals out meanwhile. */
  private synchronized List<Appended> moveTail(PartitionId partition) throws IOException {
    List<Run> runs = tails.take(partition);
    var appended = new ArrayList<Appended>();
    if (!runs.isEmpty()) {
      for (BatchCursor batch : readWhatIsUsed(runs)) {
        while (batch.hasBatch()) {
          appended.addAll(appendSome(batch, _ -> {}));
        }
      }
    }
    return appended;
  }

  /** Gives one cursor for each stretch of offsets, so that many small runs take one append. */
  private List<BatchCursor> readWhatIsUsed(List<Run> runs) throws IOException {
    PartitionId partition = runs.getFirst().partition();
    var bytes = ByteBuffer.allocate(Math.toIntExact(runs.stream().mapToLong(Run::bytes).sum()));
    while (true) {
      var stretches = new RangeMap<Boolean>();
      runs.forEach(run -> extents.of(run).forEach(it -> stretches.put(it.from(), it.to(), true)));
      var cursors = new ArrayList<BatchCursor>();
      try {
        for (Range<Boolean> stretch : stretches.all()) {
          int start = bytes.position();
          read(partition, stretch.from(), stretch.to(), batch -> put(batch, bytes));
          cursors.add(BatchCursor.over(partition, stretch.from(), stretch.to(), bytes, start));
        }
        return cursors;
      } catch (DamagedRecordsException damage) {
        lose(damage);
        bytes.clear();
      }
    }
  }

  private static boolean put(BatchCursor batch, ByteBuffer bytes) {
    bytes.put(batch.slice());
    return true;
  }

  /** This waits for the device, so it is never called under the lock. */
  private static void send(List<Appended> ranges, Writeback writeback) throws IOException {
    for (Appended range : ranges) {
      writeback.add(range.name(), range.from(), range.to());
    }
  }

  private void deleteUnusedTails(Rest rest) throws IOException {
    Map<RunFile, Long> spent = tailFiles();
    spent.keySet().removeIf(file -> extents.liveBytes(file) > 0);
    // The journal may have let go of their records, whose only other copy is not yet durable.
    if (spent.keySet().stream().anyMatch(Tails::outlastsAStart)) {
      syncSegments(_ -> true);
    }
    for (var file : spent.entrySet()) {
      if (rest.take(0)) {
        deleteWithDirectory(file.getKey().name(), file.getValue(), rest);
        synchronized (this) {
          tails.deleted(file.getKey());
        }
      }
    }
  }

  private void listFullSegmentsIfDue() throws IOException {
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

  private void syncSegments(Predicate<PartitionId> partitions) throws IOException {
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
          recordAsDurable(run);
        }
      }
    }
    if (syncNames) {
      folder.syncNames();
    }
  }

  private synchronized List<Appended> appendSome(BatchCursor batch, IntConsumer progress)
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
      return List.of(
          new Appended(segment.run().file().name(), from, segment.run().end().position()));
    }
    lose(segment.run());
    return List.of();
  }

  private synchronized void recover() throws IOException {
    List<String> names = folder.list();
    nextNumber.accumulateAndGet(
        Pack.recoverAll(folder, names, Tails.SUFFIX, this::useTails), Math::max);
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
        || !isSegment(before.value().file())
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

  private long highestEnd(PartitionId partition) {
    return highestEnds.getOrDefault(partition, 0L);
  }

  private static boolean isSegment(RunFile file) {
    return !file.name().contains(Tails.SUFFIX);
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

  private synchronized void delete(long number) throws IOException {
    Segment segment = Objects.requireNonNull(byNumber.remove(number));
    segment.delete();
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
