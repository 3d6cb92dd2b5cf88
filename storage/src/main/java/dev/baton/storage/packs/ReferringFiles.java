package dev.baton.storage.packs;

import dev.baton.core.codec.BatchCursor;
import dev.baton.core.model.DiskSpace;
import dev.baton.core.model.PartitionId;
import dev.baton.storage.disk.Disk;
import dev.baton.storage.disk.WrittenBytes.Kind;
import dev.baton.storage.host.JournalCopies;
import dev.baton.storage.host.JournalCopies.Place;
import dev.baton.storage.host.StorageSettings;
import dev.baton.storage.host.Workers;
import dev.baton.storage.run.CompressionPolicy;
import dev.baton.storage.run.DamagedRecordsException;
import dev.baton.storage.run.RangeMap.Range;
import dev.baton.storage.run.RecordFiles;
import dev.baton.storage.run.Reference;
import dev.baton.storage.run.Rest;
import dev.baton.storage.run.Run;
import dev.baton.storage.run.RunFile;
import dev.baton.storage.run.RunReader;
import dev.baton.storage.run.Unwritten;
import dev.baton.storage.run.Unwritten.Journaled;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What both formats share: large batches are written once, by the journal. A write of the store
 * links the journal's files, and puts {@link Reference}s to them in a file that is laid out as a
 * pack. Only the fold's batches get one, so whatever else those files hold is never read.
 *
 * <pre>
 * Step                                        After a crash in it
 * 1. The batches are durable in the journal   It replays them, or they were never acknowledged here
 * 2. The links and their list, synced         A start deletes them, and the journal replays
 * 3. The references: draft, sync, rename      As after 2, or the batches are held
 * 4. A checkpoint lets the files go           Only the journal's names go, and no file is reused
 * 5. What is left of them is written anew     The new copy hides the references, if it is whole
 * 6. That is synced, the references deleted   They come back with all of their links, or not at all
 * 7. That is synced, the links deleted        A start deletes them
 * </pre>
 */
public abstract class ReferringFiles extends RecordFiles {
  private static final Logger LOG = LoggerFactory.getLogger(ReferringFiles.class);

  /** Each change between references and other files may begin a segment, so changes are rare. */
  private static final int RUNS_TO_BEGIN = 4;

  /** Holds a long copy to its rate. */
  protected interface Pace {
    /** Returns whether to go on. */
    boolean after(int bytes) throws IOException;
  }

  /** A file of references, with the names of its links and their list. */
  private final class Group implements ReferencePolicy.Usage {
    final RunFile file;
    final List<Run> runs;
    final List<String> names = new ArrayList<>();
    final Map<Long, Long> sizeByJournalFile = new HashMap<>(0);
    volatile boolean isDamaged;

    /** What {@code Extents} gave for the file when the others were set, or when it was whole. */
    long measuredAt;

    /** Of its batches. They stay zero until some have been removed. */
    long liveBytes;

    long totalBytes;

    Group(List<Run> runs) {
      this.runs = runs;
      file = runs.getFirst().file();
      measuredAt =
          runs.stream().mapToLong(it -> it.bytesBetween(it.firstOffset(), it.endOffset())).sum();
    }

    @Override
    public long liveBytes() {
      return liveBytes;
    }

    @Override
    public long deadBytes() {
      return totalBytes - liveBytes;
    }

    @Override
    public Set<Long> journalFiles() {
      return Links.journalFilesOf(names);
    }

    @Override
    public long sizeOf(long journalFile) throws IOException {
      Long size = sizeByJournalFile.get(journalFile);
      if (size == null) {
        size = Links.sizeOf(folder, file, journalFile);
        sizeByJournalFile.put(journalFile, size);
      }
      return size;
    }
  }

  protected final StorageSettings settings;
  private final SortedMap<Long, Group> groups = new ConcurrentSkipListMap<>();
  private volatile boolean lacksRoomToRepair;

  protected ReferringFiles(Disk folder, StorageSettings settings, Consumer<RunFile> onUnused)
      throws IOException {
    super(folder, onUnused);
    this.settings = settings;
  }

  /** Whether the format lets these batches of one partition go to a file of references. */
  protected abstract boolean mayRefer(List<Unwritten> batches);

  /** Copies what is still used of a file's runs to the format's own files, and drops damage. */
  protected abstract void takeOver(List<Run> runs, Pace pace) throws IOException;

  @Override
  public final List<Unwritten> refer(
      List<Unwritten> batches, JournalCopies journal, Workers.Task shutOut, IntConsumer progress)
      throws IOException {
    var plan = new ReferencePlan(journal);
    long runBytes =
        settings
            .references()
            .leastRunBytes(groups.values().stream().mapToLong(it -> it.runs.size()).sum());
    byPartition(batches).values().stream()
        .filter(it -> suitsReferences(it, runBytes))
        .forEach(plan::add);
    if (!plan.wastesLittle(settings.references()) || folder.space().isShortForMerges()) {
      return batches;
    }
    shutOut.run();
    long number = nextNumber.getAndIncrement();
    var file = new RunFile(number, number + Reference.SUFFIX, number + Reference.SUFFIX);
    var names = new ArrayList<String>();
    for (long journalFile : plan.endByFile().keySet()) {
      String name = Reference.linkName(file, journalFile);
      if (!journal.link(journalFile, folder, name)) {
        for (String linked : names) {
          folder.delete(linked);
        }
        return batches;
      }
      names.add(name);
    }
    names.add(Links.save(folder, file, plan.endByFile()));
    try (var writer =
        new PackWriter(folder, file, settings, CompressionPolicy.never(), Kind.STORE)) {
      for (Unwritten unwritten : batches) {
        if (plan.has(unwritten.partition())) {
          write(unwritten, plan, writer, progress);
        }
      }
      use(writer.commit(), names);
    }
    return batches.stream().filter(it -> !plan.has(it.partition())).toList();
  }

  @Override
  public final boolean hasReferences() {
    return !groups.isEmpty();
  }

  @Override
  public void checkLayout() throws IOException {
    super.checkLayout();
    for (Group group : groups.values()) {
      Optional<String> damage = Pack.findDamage(folder, group.file);
      damage = damage.isPresent() ? damage : Links.findDamage(folder, group.file);
      // One that is no longer used may be on its way out.
      if (damage.isPresent() && extents.liveBytes(group.file) > 0 && !group.isDamaged) {
        LOG.warn("Moving the records of {} in {}: {}", group.file.name(), folder, damage.get());
        group.isDamaged = true;
      }
    }
  }

  @Override
  public boolean hasDamagedLayout() {
    return hasDamagedGroup();
  }

  @Override
  public boolean lacksRoomToRepair() {
    return lacksRoomToRepair;
  }

  protected static Map<PartitionId, List<Unwritten>> byPartition(List<Unwritten> batches) {
    return batches.stream()
        .collect(
            Collectors.groupingBy(Unwritten::partition, LinkedHashMap::new, Collectors.toList()));
  }

  /**
   * Uses the files of references and those with this suffix, in the order of their numbers.
   *
   * @param use takes the runs of each of the latter
   */
  protected final void recoverPacks(List<String> names, String suffix, Consumer<List<Run>> use)
      throws IOException {
    var owned = new HashMap<Long, List<String>>();
    for (String name : names) {
      Links.ownerOf(name)
          .ifPresent(it -> owned.computeIfAbsent(it, _ -> new ArrayList<>()).add(name));
    }
    Consumer<List<Run>> useEither =
        runs -> {
          RunFile file = runs.getFirst().file();
          if (Reference.areIn(file)) {
            use(runs, owned.getOrDefault(file.number(), List.of()));
          } else {
            use.accept(runs);
          }
        };
    nextNumber.accumulateAndGet(Pack.recoverAll(folder, names, suffix, useEither), Math::max);
    owned.keySet().removeAll(groups.keySet());
    if (!owned.isEmpty()) {
      folder.syncNames(); // A killed process may have deleted their references, and no more.
      Set<String> left = new HashSet<>(folder.list());
      for (var orphans : new TreeMap<>(owned).entrySet()) {
        if (!left.contains(orphans.getKey() + Reference.SUFFIX + Pack.DAMAGED)) {
          for (String name : orphans.getValue()) {
            folder.delete(name);
          }
        }
      }
    }
  }

  /**
   * Deletes the unused files of references, and empties one other if that is due.
   *
   * @return whether there may be more to do
   */
  protected final boolean tidyReferences(Rest rest) throws IOException {
    if (groups.isEmpty()) {
      return false;
    }
    deleteUnused(rest);
    for (Group group : groups.values()) {
      if (!rest.take(0)) {
        return false;
      }
      measure(group);
    }
    DiskSpace space = folder.space();
    List<Group> all = List.copyOf(groups.values());
    Optional<Group> toRepair =
        all.stream().filter(it -> it.isDamaged && ReferencePolicy.fits(it, space)).findFirst();
    lacksRoomToRepair = hasDamagedGroup() && toRepair.isEmpty();
    Optional<Group> due =
        toRepair.isPresent() ? toRepair : ReferencePolicy.choose(all, space, settings);
    if (due.isEmpty()) {
      return false;
    }
    MergePace.Rate rate =
        () ->
            hasDamagedGroup()
                ? ReferencePolicy.MAX_BYTES_PER_SECOND
                : ReferencePolicy.bytesPerSecond(all, folder.space(), settings);
    var pace = new MergePace(rest, rate, () -> folder.space().freeBytes() >= space.freeBytes() / 4);
    takeOver(due.get().runs, pace::after);
    return true;
  }

  private boolean hasDamagedGroup() {
    return groups.values().stream().anyMatch(it -> it.isDamaged);
  }

  /** A reference has one size whatever its batch's, so the bytes are known only from the file. */
  private void measure(Group group) throws IOException {
    long used = extents.liveBytes(group.file);
    if (used == group.measuredAt && (group.totalBytes > 0 || !group.isDamaged)) {
      return;
    }
    group.measuredAt = used;
    long liveBytes = 0;
    long totalBytes = 0;
    for (Run run : group.runs) {
      if (group.totalBytes == 0) {
        totalBytes += plainBytes(new Range<>(run.firstOffset(), run.endOffset(), run));
      }
      for (Range<Run> extent : extents.of(run)) {
        liveBytes += plainBytes(extent);
      }
    }
    group.liveBytes = liveBytes;
    group.totalBytes = Math.max(Math.max(group.totalBytes, totalBytes), liveBytes);
  }

  /** Counts a damaged extent as empty, which only has it moved the sooner. */
  private long plainBytes(Range<Run> extent) throws IOException {
    try {
      return new RunReader(folder, extent).plainBytes();
    } catch (DamagedRecordsException _) {
      return 0;
    }
  }

  private void deleteUnused(Rest rest) throws IOException {
    List<Group> unused =
        groups.values().stream().filter(it -> extents.liveBytes(it.file) == 0).toList();
    if (unused.isEmpty()) {
      return;
    }
    sync(_ -> true); // The journal may have let go of the records that have moved out of them.
    for (Group group : unused) {
      folder.delete(group.file.name());
    }
    folder.syncNames(); // Without its link, a file may be cut short or used again.
    for (Group group : unused) {
      for (String name : group.names) {
        shrink(name, rest);
        folder.delete(name);
      }
      groups.remove(group.file.number());
    }
  }

  private boolean suitsReferences(List<Unwritten> batches, long runBytes) {
    Unwritten first = batches.getFirst();
    long journaledBytes =
        batches.stream()
            .flatMap(it -> it.journaled().stream())
            .mapToLong(Journaled::payloadBytes)
            .sum();
    Range<Run> before = extents.at(first.partition(), first.batches().offset() - 1);
    int runs = before == null || Reference.areIn(before.value().file()) ? 1 : RUNS_TO_BEGIN;
    return journaledBytes > 0
        && journaledBytes / runs >= runBytes
        && 2 * journaledBytes >= batches.stream().mapToLong(Unwritten::bytes).sum()
        && !first.partition().isScheduleLane()
        && batches.stream().noneMatch(Unwritten::isHistory)
        && mayRefer(batches);
  }

  private static void write(
      Unwritten unwritten, ReferencePlan plan, PackWriter writer, IntConsumer progress)
      throws IOException {
    var journaled = new ArrayDeque<>(unwritten.journaled());
    for (BatchCursor batch = unwritten.batches(); batch.hasBatch(); batch.next()) {
      boolean isNext = !journaled.isEmpty() && journaled.element().offset() == batch.offset();
      Place place = isNext ? plan.placeOf(journaled.remove()) : null;
      if (place == null) {
        writer.add(batch);
      } else {
        writer.addReference(batch, place);
      }
      progress.accept(batch.bytes());
    }
  }

  /** A group may be deleted only once all its runs are in use. */
  private void use(List<Run> runs, List<String> names) {
    runs.forEach(this::hold);
    var group = new Group(runs);
    group.names.addAll(names);
    groups.put(group.file.number(), group);
  }
}
