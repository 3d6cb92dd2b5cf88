package dev.baton.storage.segments;

import dev.baton.core.codec.BatchCursor;
import dev.baton.core.model.PartitionId;
import dev.baton.storage.disk.Disk;
import dev.baton.storage.disk.Writeback;
import dev.baton.storage.disk.WrittenBytes.Kind;
import dev.baton.storage.host.StorageSettings;
import dev.baton.storage.host.Workers;
import dev.baton.storage.packs.Pack;
import dev.baton.storage.packs.PackWriter;
import dev.baton.storage.run.CompressionPolicy;
import dev.baton.storage.run.DamagedRecordsException;
import dev.baton.storage.run.RangeMap;
import dev.baton.storage.run.RangeMap.Range;
import dev.baton.storage.run.Rest;
import dev.baton.storage.run.Run;
import dev.baton.storage.run.RunFile;
import dev.baton.storage.run.Unwritten;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@code segments} format, in which small writes wait in shared files ({@link Tails}) before
 * they go to their {@link Segments}.
 */
public final class SegmentFiles extends Segments {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentFiles.class);

  /** References leave a segment short, and a start must open each of those. */
  private static final int MAX_SHORT_SEGMENTS = 16;

  private final Tails tails;

  /** While it is null, tail files must not outlast a start. */
  private volatile Workers.@Nullable Task shutOutEarlierBuilds;

  /** Tail files that a start would set aside. */
  private final Set<RunFile> damaged = ConcurrentHashMap.newKeySet();

  private SegmentFiles(Disk folder, StorageSettings settings) throws IOException {
    super(folder, settings);
    tails = new Tails(settings.tails());
  }

  public static SegmentFiles open(Disk folder, StorageSettings settings) throws IOException {
    var files = new SegmentFiles(folder, settings);
    List<String> names = folder.list();
    files.recoverPacks(names, Tails.SUFFIX, files::useTails);
    files.recoverSegments(names);
    return files;
  }

  /** Makes a backup fit to be opened. */
  public static void restore(Disk folder, StorageSettings settings) throws IOException {
    // One that is listed as full may have been copied while it was shorter, and would hide the
    // journal's copy of the rest.
    FullSegments.save(folder, List.of());
    var names = new TreeSet<>(folder.list());
    for (String name : names) {
      Segment segment = Segment.named(folder, settings, name).orElse(null);
      if (segment != null && segment.run().file().name().equals(name)) {
        segment.keepAllWholeBlocks(names.contains(segment.run().file().indexName()));
      }
    }
  }

  @Override
  public void write(List<Unwritten> batches, IntConsumer progress) throws IOException {
    Map<PartitionId, List<Unwritten>> direct = byPartition(batches);
    List<List<Unwritten>> quiet;
    synchronized (this) {
      long quietBytes =
          tails.quietBytes(direct.values().stream().mapToLong(SegmentFiles::bytesOf).toArray());
      quiet = direct.values().stream().filter(it -> suitsATail(it, quietBytes)).toList();
      tails.overdue().forEach(partition -> direct.putIfAbsent(partition, List.of()));
    }
    if (quiet.size() >= settings.tails().minPartitions()) {
      quiet.forEach(it -> direct.remove(it.getFirst().partition()));
      writeTails(quiet.stream().flatMap(List::stream).toList(), progress);
    }
    try (Writeback writeback = writebacks.start()) {
      for (var partition : direct.entrySet()) {
        send(moveTail(partition.getKey()), writeback);
        for (Unwritten unwritten : partition.getValue()) {
          while (unwritten.batches().hasBatch()) {
            send(
                appendSome(
                    unwritten.batches(),
                    unwritten.isHistory() ? Kind.HISTORY : Kind.STORE,
                    progress),
                writeback);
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
    return shutOutEarlierBuilds != null || partitions < settings.tails().minPartitions()
        ? 0
        : Math.min((long) partitions * settings.blockBytes(), settings.tails().bytes() / 2);
  }

  @Override
  public void ruleOutEarlierBuilds(Workers.Task shutOut) {
    shutOutEarlierBuilds = shutOut;
  }

  @Override
  public boolean tidy(Rest rest) throws IOException {
    deleteUnusedSegments(rest);
    // A disk that may be refusing writes needs back what has moved or been removed.
    boolean isFull = settings.mayRefuseWrites(folder.space());
    if (isFull || !damaged.isEmpty()) {
      moveTails(run -> isFull || damaged.contains(run.file()));
    }
    deleteUnusedTails(rest);
    listFullSegmentsIfDue();
    return tidyReferences(rest);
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
    return !damaged.isEmpty() || super.hasDamagedLayout();
  }

  @Override
  protected synchronized boolean mayRefer(List<Unwritten> batches) {
    return isNewToSegments(batches)
        && shortSegments(batches.getFirst().partition()) < MAX_SHORT_SEGMENTS;
  }

  @Override
  protected void takeOver(List<Run> runs, Pace pace) throws IOException {
    moveToSegments(runs, CompressionPolicy.never(), pace);
  }

  private boolean suitsATail(List<Unwritten> batches, long quietBytes) {
    long bytes = bytesOf(batches);
    return bytes < quietBytes
        && tails.takes(batches.getFirst().partition(), bytes)
        && isNewToSegments(batches);
  }

  private static long bytesOf(List<Unwritten> batches) {
    return batches.stream().mapToLong(Unwritten::bytes).sum();
  }

  private void writeTails(List<Unwritten> batches, IntConsumer progress) throws IOException {
    Workers.Task shutOut = shutOutEarlierBuilds;
    if (shutOut != null) {
      shutOut.run();
    }
    RunFile file = Tails.file(nextNumber.getAndIncrement(), shutOut != null);
    try (var writer =
        new PackWriter(folder, file, settings, CompressionPolicy.never(), Kind.TAIL_FILES)) {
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
    try (Writeback writeback = writebacks.start()) {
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
          appended.addAll(appendSome(batch, Kind.MERGES, _ -> {}));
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
}
