package dev.baton.storage.merge;

import dev.baton.core.model.DiskSpace;
import dev.baton.core.model.PartitionId;
import dev.baton.storage.disk.Disk;
import dev.baton.storage.disk.WrittenBytes.Kind;
import dev.baton.storage.host.StorageSettings;
import dev.baton.storage.host.Workers;
import dev.baton.storage.packs.MergePace;
import dev.baton.storage.packs.Pack;
import dev.baton.storage.packs.PackWriter;
import dev.baton.storage.run.CompressionPolicy;
import dev.baton.storage.run.DamagedRecordsException;
import dev.baton.storage.run.RangeMap.Range;
import dev.baton.storage.run.Rest;
import dev.baton.storage.run.Run;
import dev.baton.storage.run.RunFile;
import dev.baton.storage.run.RunReader;
import dev.baton.storage.run.Unwritten;
import dev.baton.storage.segments.Segments;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@code packs} format. Each write makes a pack, and merges in the background keep them few.
 *
 * <p>There is no manifest. If a crash leaves a merged pack beside its inputs, its higher number
 * hides them, and they are deleted as unused.
 *
 * <p>Copied history comes sorted already, so it is appended to compressed {@link Segments}. Those
 * need no merge, and expire whole. See journal/history-written-once.md.
 */
public final class PackFiles extends Segments {
  private static final Logger LOG = LoggerFactory.getLogger(PackFiles.class);

  /** The most packs that one merge makes. */
  private static final int MAX_OUTPUTS = 32;

  private static final int SAMPLE_BYTES = 64 << 10;

  /** Less history than this is cheaper to merge than to give a file of its own. */
  private static final int BLOCKS_WORTH_A_SEGMENT = 4;

  private static final Comparator<Range<Run>> BY_PLACE =
      Comparator.comparing((Range<Run> it) -> it.value().partition())
          .thenComparingLong(Range::from);

  /** A pack whose runs go at about the same time names a typical one. */
  private record Size(long bytes, int runs, @Nullable Run typical) {}

  private record Unreadable(Run run, DamagedRecordsException damage) {}

  private final boolean isSetAside;

  /** Packs that may be merged or deleted. A new one enters only once all its runs are in use. */
  private final SortedMap<RunFile, Size> sizes =
      new ConcurrentSkipListMap<>(Comparator.comparingLong(RunFile::number));

  /** Packs that a start would set aside. Their runs are still known, so they can be rewritten. */
  private final Set<RunFile> damaged = ConcurrentHashMap.newKeySet();

  /** While it is null, no history gets a segment. */
  private volatile Workers.@Nullable Task shutOutEarlierBuilds;

  private volatile boolean lacksRoomToRepair;
  private boolean joinsNext;

  private PackFiles(Disk folder, StorageSettings settings, boolean isSetAside) throws IOException {
    super(folder, settings);
    this.isSetAside = isSetAside;
  }

  public static PackFiles open(Disk folder, StorageSettings settings, boolean isSetAside)
      throws IOException {
    var files = new PackFiles(folder, settings, isSetAside);
    files.recover();
    return files;
  }

  @Override
  public void write(List<Unwritten> batches, IntConsumer progress) throws IOException {
    Workers.Task shutOut = shutOutEarlierBuilds;
    var packed = new ArrayList<Unwritten>();
    var appended = new ArrayList<List<Unwritten>>();
    for (List<Unwritten> stretch : stretches(batches)) {
      if (!isNewToSegments(stretch) || (shutOut != null && suitsASegment(stretch))) {
        appended.add(stretch);
      } else {
        packed.addAll(stretch);
      }
    }
    if (!packed.isEmpty()) {
      try (var writer = writerOf(Pack.file(nextNumber.getAndIncrement()), Kind.STORE)) {
        writer.addAll(packed, progress);
        use(writer.commit());
      }
    }
    if (shutOut != null && !appended.isEmpty()) {
      shutOut.run();
    }
    appendAll(appended, compression(), progress);
  }

  @Override
  public void keepHistoryApart(Workers.Task shutOut) {
    shutOutEarlierBuilds = shutOut;
  }

  @Override
  public boolean hasHistoryApart() {
    return hasSegments();
  }

  /** Compression takes most of a write's time. */
  @Override
  public int maxWriters() {
    return settings.packWriters();
  }

  @Override
  public boolean takesBlocks() {
    return true;
  }

  /** A pack is durable as soon as it is written. */
  @Override
  public void sync(Predicate<PartitionId> partitions) throws IOException {
    syncSegments(partitions);
  }

  @Override
  public boolean tidy(Rest rest) throws IOException {
    boolean more = tidyReferences(rest);
    if (hasUnusedSegments()) {
      syncSegments(_ -> true); // What was left of one may have moved to another.
      deleteUnusedSegments(rest);
    }
    listFullSegmentsIfDue();
    for (MergePolicy.Usage usage : usageOfPacks()) {
      if (usage.liveBytes() == 0 && rest.take(0)) {
        delete(usage, rest);
      }
    }
    List<MergePolicy.Usage> live = usage().stream().filter(it -> it.liveBytes() > 0).toList();
    DiskSpace space = folder.space();
    var policy = new MergePolicy(live, extents.liveBytes(), space, settings);
    List<MergePolicy.Usage> toRepair =
        live.stream().filter(it -> damaged.contains(it.pack())).toList();
    lacksRoomToRepair = !toRepair.stream().allMatch(policy::fitsInReserve);
    Optional<MergePolicy.Merge> due =
        toRepair.stream()
            .filter(policy::fitsInReserve)
            .findFirst()
            .map(MergePolicy.Merge::rewriting)
            .or(() -> owesRoom(space) ? policy.rewriteUrgently() : policy.choose(joinsNext));
    if (due.isPresent()) {
      joinsNext = due.get().inputs().size() == 1;
      // Live writes, or another node on the same disk, may take the room that it counted on.
      MergePace.Room room = () -> folder.space().freeBytes() >= space.freeBytes() / 4;
      Pace pace = new MergePace(rest, this::mergeBytesPerSecond, room)::after;
      RunFile first = due.get().inputs().getFirst();
      if (isSegment(first)) {
        // At a start, an older segment would hide a pack.
        moveToSegments(runOfSegment(first).stream().toList(), compression(), pace);
      } else {
        merge(due.get(), pace);
      }
    }
    return more || due.isPresent();
  }

  @Override
  public void checkLayout() throws IOException {
    super.checkLayout();
    for (RunFile pack : sizes.keySet()) {
      Optional<String> damage = Pack.findDamage(folder, pack);
      // A pack that is no longer used may be on its way out.
      if (damage.isPresent() && extents.liveBytes(pack) > 0 && damaged.add(pack)) {
        LOG.warn("Rewriting a pack in {}: {}", folder, damage.get());
      }
    }
  }

  @Override
  public boolean hasDamagedLayout() {
    damaged.retainAll(sizes.keySet());
    return !damaged.isEmpty() || super.hasDamagedLayout();
  }

  @Override
  public boolean lacksRoomToRepair() {
    return lacksRoomToRepair || super.lacksRoomToRepair();
  }

  /** The journal compresses nothing, so its copy is kept only of what would not shrink. */
  @Override
  protected boolean mayRefer(List<Unwritten> batches) {
    return isNewToSegments(batches)
        && batches.stream()
            .flatMap(it -> it.journaled().stream())
            .limit(1)
            .noneMatch(it -> CompressionPolicy.pays(it.payload(), SAMPLE_BYTES));
  }

  @Override
  protected void takeOver(List<Run> runs, Pace pace) throws IOException {
    merge(new MergePolicy.Merge(List.of(runs.getFirst().file()), true), pace);
  }

  private static List<List<Unwritten>> stretches(List<Unwritten> batches) {
    var stretches = new ArrayList<List<Unwritten>>();
    for (Unwritten next : batches) {
      if (stretches.isEmpty() || !next.continues(stretches.getLast().getLast())) {
        stretches.add(new ArrayList<>(1));
      }
      stretches.getLast().add(next);
    }
    return stretches;
  }

  private boolean suitsASegment(List<Unwritten> stretch) {
    Unwritten first = stretch.getFirst();
    if (!first.isHistory()) {
      return false;
    }
    Range<Run> before = extents.at(first.partition(), first.from() - 1);
    return (before != null && isSegment(before.value().file()))
        || stretch.stream().mapToLong(Unwritten::bytes).sum()
            >= (long) BLOCKS_WORTH_A_SEGMENT * settings.blockBytes();
  }

  /** It leaves out whole segments, of which there may be tens of thousands. */
  private List<MergePolicy.Usage> usage() {
    List<MergePolicy.Usage> usage = usageOfPacks();
    for (RunFile file : extents.shrunk()) {
      Run run = runOfSegment(file).orElse(null);
      if (run != null) {
        long liveBytes = extents.liveBytes(file);
        long totalBytes = Math.max(liveBytes, run.bytes());
        usage.add(new MergePolicy.Usage(file, liveBytes, totalBytes, 1, OptionalLong.empty()));
      }
    }
    return usage;
  }

  private List<MergePolicy.Usage> usageOfPacks() {
    var usage = new ArrayList<MergePolicy.Usage>();
    sizes.forEach(
        (pack, size) ->
            usage.add(
                new MergePolicy.Usage(
                    pack,
                    extents.liveBytes(pack),
                    size.bytes(),
                    size.runs(),
                    size.typical() == null
                        ? OptionalLong.empty()
                        : OptionalLong.of(Expiry.leftMs(size.typical(), extents)))));
    return usage;
  }

  /** What is removed from a store that is set aside has been written again beside it. */
  private boolean owesRoom(DiskSpace space) {
    return isSetAside && space.isShortForMerges();
  }

  private long mergeBytesPerSecond() throws IOException {
    return hasDamagedLayout() || owesRoom(folder.space())
        ? Long.MAX_VALUE
        : new MergePolicy(usage(), extents.liveBytes(), folder.space(), settings).bytesPerSecond();
  }

  private void delete(MergePolicy.Usage unused, Rest rest) throws IOException {
    deleteWithDirectory(unused.pack().name(), unused.totalBytes(), rest);
    if (damaged.contains(unused.pack())) {
      folder.syncNames(); // A start would keep it for an operator, though nothing is lost.
    }
    sizes.remove(unused.pack());
  }

  private PackWriter writerOf(RunFile pack, Kind kind) throws IOException {
    return new PackWriter(folder, pack, settings, compression(), kind);
  }

  private CompressionPolicy compression() {
    return CompressionPolicy.ofBlocksNear(settings.blockBytes());
  }

  private void recover() throws IOException {
    List<String> names = folder.list();
    recoverPacks(names, Pack.SUFFIX, this::use);
    recoverSegments(names);
  }

  private void merge(MergePolicy.Merge merge, Pace pace) throws IOException {
    // The numbers are taken first. So whatever is removed and added again after the extents are
    // listed lands in a pack with a higher number, and hides the copy made here.
    long number = nextNumber.getAndAdd(MAX_OUTPUTS);
    Set<RunFile> inputs = Set.copyOf(merge.inputs());
    List<Range<Run>> sources = extents.in(inputs::contains);
    long bytes = sources.stream().mapToLong(PackFiles::bytesOf).sum();
    long minBytes = merge.divides() ? Math.ceilDiv(bytes, MAX_OUTPUTS) : Long.MAX_VALUE;
    var unreadable = new ArrayList<Unreadable>();
    for (List<Range<Run>> group :
        Expiry.groups(
            sources, it -> Expiry.leftMs(it.value(), extents), PackFiles::bytesOf, minBytes)) {
      if (!copyAll(group, inputs, Pack.file(number++), pace, unreadable)) {
        break;
      }
    }
    unreadable.stream()
        .filter(it -> extents.uses(it.run(), it.damage().from()))
        .forEach(it -> lose(it.damage()));
  }

  /** Makes one pack of extents that come in order of expiry, and returns whether to go on. */
  private boolean copyAll(
      List<Range<Run>> sources,
      Set<RunFile> inputs,
      RunFile pack,
      Pace pace,
      List<Unreadable> unreadable)
      throws IOException {
    try (var writer = writerOf(pack, Kind.MERGES)) {
      for (Range<Run> source : sources.stream().sorted(BY_PLACE).toList()) {
        if (!copy(source, writer, pace, unreadable)) {
          return false;
        }
      }
      if (!writer.isEmpty()) {
        List<Run> runs = writer.commit();
        runs.forEach(run -> extents.replace(inputs::contains, run));
        enlist(runs, sources.get(sources.size() / 2).value());
      }
      return true;
    }
  }

  private static long bytesOf(Range<Run> extent) {
    return extent.value().bytesBetween(extent.from(), extent.to());
  }

  /**
   * Passes over damage, as a pack may have much. Returns false after a stop, or on damage that has
   * been dealt with since the merge began.
   */
  private boolean copy(Range<Run> source, PackWriter writer, Pace pace, List<Unreadable> unreadable)
      throws IOException {
    Run run = source.value();
    long offset = source.from();
    while (offset < source.to()) {
      long from = offset;
      try {
        return new RunReader(folder, source)
            .scan(
                from,
                block -> {
                  writer.add(run.partition(), block, from, source.to());
                  return pace.after(block.body().limit());
                });
      } catch (DamagedRecordsException damage) {
        if (!extents.uses(run, damage.from())) {
          return false;
        }
        unreadable.add(new Unreadable(run, damage));
        offset = damage.to();
      }
    }
    return true;
  }

  private void use(List<Run> runs) {
    runs.forEach(this::hold);
    enlist(runs, null);
  }

  private void enlist(List<Run> runs, @Nullable Run typical) {
    long bytes =
        runs.stream().mapToLong(run -> run.bytesBetween(run.firstOffset(), run.endOffset())).sum();
    sizes.put(runs.getFirst().file(), new Size(bytes, runs.size(), typical));
  }
}
