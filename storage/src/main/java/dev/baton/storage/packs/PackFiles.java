package dev.baton.storage.packs;

import dev.baton.core.model.DiskSpace;
import dev.baton.core.model.PartitionId;
import dev.baton.storage.disk.Disk;
import dev.baton.storage.host.StorageSettings;
import dev.baton.storage.run.CompressionPolicy;
import dev.baton.storage.run.DamagedRecordsException;
import dev.baton.storage.run.RangeMap.Range;
import dev.baton.storage.run.RecordFiles;
import dev.baton.storage.run.Rest;
import dev.baton.storage.run.Run;
import dev.baton.storage.run.RunFile;
import dev.baton.storage.run.RunReader;
import dev.baton.storage.run.Unwritten;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@code packs} format. Each write makes a pack, and merges in the background keep them few.
 *
 * <p>There is no manifest. If a crash leaves a merged pack beside its inputs, its higher number
 * hides them, and they are deleted as unused.
 */
public final class PackFiles extends RecordFiles {
  private static final Logger LOG = LoggerFactory.getLogger(PackFiles.class);

  private record Size(long bytes, int runs) {}

  private record Unreadable(Run run, DamagedRecordsException damage) {}

  private final StorageSettings settings;
  private final boolean isSetAside;

  /** Packs that may be merged or deleted. A new one enters only once all its runs are in use. */
  private final SortedMap<RunFile, Size> sizes =
      new ConcurrentSkipListMap<>(Comparator.comparingLong(RunFile::number));

  /** Packs that a start would set aside. Their runs are still known, so they can be rewritten. */
  private final Set<RunFile> damaged = ConcurrentHashMap.newKeySet();

  private volatile boolean lacksRoomToRepair;

  private PackFiles(Disk folder, StorageSettings settings, boolean isSetAside) throws IOException {
    super(folder, _ -> {});
    this.isSetAside = isSetAside;
    this.settings = settings;
  }

  public static PackFiles open(Disk folder, StorageSettings settings, boolean isSetAside)
      throws IOException {
    var files = new PackFiles(folder, settings, isSetAside);
    files.recover();
    return files;
  }

  @Override
  public void write(List<Unwritten> batches, IntConsumer progress) throws IOException {
    try (var writer = writerOf(Pack.file(nextNumber.getAndIncrement()))) {
      writer.addAll(batches, progress);
      use(writer.commit());
    }
  }

  /** A pack is durable as soon as it is written. */
  @Override
  public void sync(Predicate<PartitionId> partitions) {}

  @Override
  public boolean tidy(Rest rest) throws IOException {
    for (MergePolicy.Usage usage : usage()) {
      if (usage.liveBytes() == 0 && rest.take(0)) {
        delete(usage, rest);
      }
    }
    List<MergePolicy.Usage> live = usage().stream().filter(it -> it.liveBytes() > 0).toList();
    DiskSpace space = folder.space();
    lacksRoomToRepair =
        live.stream().anyMatch(it -> damaged.contains(it.pack()) && !MergePolicy.fits(it, space));
    List<RunFile> inputs =
        live.stream()
            .filter(it -> damaged.contains(it.pack()) && MergePolicy.fits(it, space))
            .map(it -> List.of(it.pack()))
            .findFirst()
            .orElseGet(
                () ->
                    owesRoom(space)
                        ? MergePolicy.emptiest(live, space)
                        : MergePolicy.choose(
                            live, settings.packBytes(), space, settings.restingBytes()));
    if (!inputs.isEmpty()) {
      // Live writes, or another node on the same disk, may take the room that it counted on.
      MergePace.Room room = () -> folder.space().freeBytes() >= space.freeBytes() / 4;
      merge(Set.copyOf(inputs), new MergePace(rest, this::mergeBytesPerSecond, room));
    }
    return !inputs.isEmpty();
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
    return !damaged.isEmpty();
  }

  @Override
  public boolean lacksRoomToRepair() {
    return lacksRoomToRepair;
  }

  private List<MergePolicy.Usage> usage() {
    var usage = new ArrayList<MergePolicy.Usage>();
    sizes.forEach(
        (pack, size) ->
            usage.add(
                new MergePolicy.Usage(pack, extents.liveBytes(pack), size.bytes(), size.runs())));
    return usage;
  }

  /** What is removed from a store that is set aside has been written again beside it. */
  private boolean owesRoom(DiskSpace space) {
    return isSetAside && space.isShortForMerges();
  }

  private long mergeBytesPerSecond() throws IOException {
    return hasDamagedLayout() || owesRoom(folder.space())
        ? Long.MAX_VALUE
        : MergePolicy.bytesPerSecond(usage(), settings.packBytes(), folder.space());
  }

  private void delete(MergePolicy.Usage unused, Rest rest) throws IOException {
    deleteWithDirectory(unused.pack().name(), unused.totalBytes(), rest);
    if (damaged.contains(unused.pack())) {
      folder.syncNames(); // A start would keep it for an operator, though nothing is lost.
    }
    sizes.remove(unused.pack());
  }

  private PackWriter writerOf(RunFile pack) throws IOException {
    return new PackWriter(
        folder, pack, settings, CompressionPolicy.ofBlocksNear(settings.blockBytes()));
  }

  private void recover() throws IOException {
    nextNumber.accumulateAndGet(
        Pack.recoverAll(folder, folder.list(), Pack.SUFFIX, this::use), Math::max);
    folder.syncNames();
  }

  private void merge(Set<RunFile> inputs, MergePace pace) throws IOException {
    // The number is taken first. So whatever is removed and added again after the extents are
    // listed lands in a pack with a higher number, and hides the copy made here.
    RunFile merged = Pack.file(nextNumber.getAndIncrement());
    List<Range<Run>> sources = extents.in(inputs::contains);
    if (sources.isEmpty()) {
      return;
    }
    var unreadable = new ArrayList<Unreadable>();
    try (var writer = writerOf(merged)) {
      boolean goesOn = true;
      for (int i = 0; i < sources.size() && goesOn; i++) {
        goesOn = copy(sources.get(i), writer, pace, unreadable);
      }
      if (goesOn && !writer.isEmpty()) {
        List<Run> runs = writer.commit();
        runs.forEach(run -> extents.replace(inputs::contains, run));
        enlist(runs);
      }
    }
    unreadable.stream()
        .filter(it -> extents.uses(it.run(), it.damage().from()))
        .forEach(it -> lose(it.damage()));
  }

  /**
   * Passes over damage, as a pack may have much. Returns false after a stop, or on damage that has
   * been dealt with since the merge began.
   */
  private boolean copy(
      Range<Run> source, PackWriter writer, MergePace pace, List<Unreadable> unreadable)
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
    enlist(runs);
  }

  private void enlist(List<Run> runs) {
    long bytes =
        runs.stream().mapToLong(run -> run.bytesBetween(run.firstOffset(), run.endOffset())).sum();
    sizes.put(runs.getFirst().file(), new Size(bytes, runs.size()));
  }
}
