package dev.baton.storage;

import dev.baton.core.model.FeatureLevel;
import dev.baton.core.model.PartitionId;
import dev.baton.core.port.DataFolder;
import dev.baton.core.port.RecordStore;
import dev.baton.storage.disk.Disk;
import dev.baton.storage.disk.FileKind;
import dev.baton.storage.host.JournalCopies;
import dev.baton.storage.host.StorageSettings;
import dev.baton.storage.host.Workers;
import dev.baton.storage.journal.CheckpointFile;
import dev.baton.storage.merge.PackFiles;
import dev.baton.storage.run.RecordFiles;
import dev.baton.storage.segments.SegmentFiles;
import dev.baton.storage.store.BufferedStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The store of one journal, and the stores that have been set aside.
 *
 * <p>Files name their records by partition and offset alone. Only the journal knows which of them a
 * recovery has overruled, and which realm's they are. So a store never passes to another journal:
 * it is renamed, and the new journal begins with an empty one.
 */
final class Stores implements DataFolder {
  private static final Logger LOG = LoggerFactory.getLogger(Stores.class);
  private static final String ASIDE = "-aside-";
  private static final String SCRUB_FILE = "scrub";
  private static final String CLOCK_FILE = "clock";

  private final Disk disk;
  private final Disk folder;
  private final StoreFormat format;
  private final StorageSettings settings;
  private final Workers workers;
  private final BufferedStore current;
  private final List<BufferedStore> all = new ArrayList<>();
  private final List<SetAside> setAside = new ArrayList<>();

  /** The folders of the stores that are set aside and name no realm. */
  private final Map<RecordStore, Disk> nameless = new HashMap<>();

  /** Until the node has found its realm again, one of these may have the catalog's last copy. */
  private final List<Disk> withCheckpoints = new ArrayList<>();

  private final Set<RecordStore> proved = new LinkedHashSet<>();
  private final ScratchFile scratch;
  private final ScrubMark scrubMark;
  private final TurnBackMark turnBackMark;
  private volatile TurnBackMark turnBackToSave = TurnBackMark.NONE;
  private volatile ClockMark clockMark;
  private volatile StoreOwner owner;
  private int ownerVersion = StoreOwner.FIRST_VERSION;
  private @Nullable JournalCopies journal;

  Stores(Disk disk, long diskId, StoreFormat format, StorageSettings settings, Workers workers)
      throws IOException {
    this.disk = disk;
    this.format = format;
    this.settings = settings;
    this.workers = workers;
    StoreOwner found = StoreOwner.load(disk.folder(format.label())).orElse(null);
    if (found != null && found.diskId() != diskId) {
      disk.rename(format.label(), unusedName());
      disk.syncNames();
      found = null;
    }
    folder = disk.folder(format.label());
    owner = found == null ? new StoreOwner(diskId, 0) : found;
    if (found == null) {
      owner.save(folder);
    }
    current = open(folder, false);
    // Or this run's first tail file would lower the version.
    if (current.hasHistoryApart()) {
      raiseOwner(StoreOwner.WITH_HISTORY_APART);
    } else if (current.hasReferences()) {
      raiseOwner(StoreOwner.WITH_REFERENCES);
    }
    all.add(current);
    for (String name : disk.list()) {
      if (name.startsWith(format.label() + ASIDE)) {
        openSetAside(name);
      }
    }
    scrubMark =
        FileKind.SCRUB_MARK
            .loadIfSound(disk, SCRUB_FILE)
            .map(fields -> new ScrubMark(PartitionId.unpack(fields.getLong()), fields.getLong()))
            .orElse(ScrubMark.START);
    clockMark =
        FileKind.CLOCK_MARK
            .loadIfSound(disk, CLOCK_FILE)
            .map(
                it ->
                    new ClockMark(it.getLong(), it.getLong(), it.hasRemaining() ? it.getLong() : 0))
            .orElse(ClockMark.NONE);
    turnBackMark = TurnBackFile.load(disk);
    scratch = new ScratchFile(disk, workers);
  }

  /**
   * The last store that was set aside since the node was in a realm. Only those have checkpoints. A
   * name alone does not tell, as earlier releases used that of a freed store again.
   */
  static Optional<String> lastSetAside(Disk disk, String format) throws IOException {
    var names = new ArrayList<String>();
    for (String name : disk.list()) {
      if (name.startsWith(format + ASIDE)
          && disk.folder(name).list().contains(CheckpointFile.NAME)) {
        names.add(name);
      }
    }
    return names.stream()
        .max(Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder()));
  }

  static boolean hasRecords(Disk store) throws IOException {
    return !List.of(StoreOwner.FILE, CheckpointFile.NAME, CheckpointFile.DRAFT)
        .containsAll(store.list());
  }

  /** Names the journal that the current store goes with. */
  void goWith(JournalCopies copies) {
    journal = copies;
  }

  BufferedStore current() {
    return current;
  }

  /** See {@link BufferedStore#start}. */
  void start(Runnable onRoom) {
    all.forEach(store -> store.start(store.equals(current) ? onRoom : () -> {}));
  }

  void tidy() {
    all.forEach(BufferedStore::tidy);
  }

  @Override
  public List<SetAside> setAside() {
    return setAside;
  }

  @Override
  public void enterRealm(long realmId) {
    if (owner.realmId() != realmId) {
      owner = new StoreOwner(owner.diskId(), realmId);
      workers.inBackground(this::writeOwner);
      proved.forEach(this::proved);
    }
    deleteFormerCheckpoints();
  }

  @Override
  public void enterFeatureLevel(int level) {
    if (level >= FeatureLevel.PROOFS) {
      current.ruleOutEarlierBuilds(() -> raiseOwner(StoreOwner.WITH_TAIL_FILES));
    }
    if (level >= FeatureLevel.REFERENCED_BATCHES && journal != null) {
      current.referTo(journal, () -> raiseOwner(StoreOwner.WITH_REFERENCES));
    }
    if (level >= FeatureLevel.HISTORY_IN_SEGMENTS) {
      current.keepHistoryApart(() -> raiseOwner(StoreOwner.WITH_HISTORY_APART));
    }
  }

  @Override
  public void proved(RecordStore store) {
    deleteFormerCheckpoints();
    if (owner.realmId() == 0) {
      proved.add(store);
      return;
    }
    Disk aside = nameless.remove(store);
    if (aside != null) {
      long realmId = owner.realmId();
      setAside.replaceAll(it -> it.store().equals(store) ? new SetAside(store, realmId) : it);
      workers.inBackground(
          () -> {
            long diskId = StoreOwner.load(aside).map(StoreOwner::diskId).orElse(0L);
            new StoreOwner(diskId, realmId).save(aside);
          });
    }
  }

  @Override
  public boolean isFreeing() {
    return all.stream().anyMatch(store -> !store.equals(current) && store.isFreeing());
  }

  @Override
  public void writeScratch(int bytes, Consumer<Boolean> succeeded) {
    scratch.write(bytes, succeeded);
  }

  @Override
  public void dropScratch() {
    scratch.drop();
  }

  @Override
  public TurnBackMark turnBackMark() {
    return turnBackMark;
  }

  @Override
  public void saveTurnBackMark(TurnBackMark mark) {
    turnBackToSave = mark;
    workers.inBackground(this::writeTurnBack);
  }

  @Override
  public ScrubMark scrubMark() {
    return scrubMark;
  }

  @Override
  public void saveScrubMark(ScrubMark mark) {
    workers.inBackground(() -> write(mark));
  }

  @Override
  public ClockMark clockMark() {
    return clockMark;
  }

  @Override
  public void saveClockMark(ClockMark mark) {
    clockMark = mark;
    workers.inBackground(this::writeClockMark);
  }

  private void deleteFormerCheckpoints() {
    withCheckpoints.forEach(it -> workers.inBackground(() -> it.delete(CheckpointFile.NAME)));
    withCheckpoints.clear();
  }

  private synchronized void writeClockMark() throws IOException {
    ClockMark latest = clockMark;
    FileKind.save(
        disk,
        CLOCK_FILE,
        FileKind.CLOCK_MARK.header(latest.boot(), latest.leadMs(), latest.seenMs()));
  }

  private synchronized void raiseOwner(int version) throws IOException {
    if (version > ownerVersion) {
      ownerVersion = version;
      writeOwner();
    }
  }

  private synchronized void writeOwner() throws IOException {
    owner.save(folder, ownerVersion);
  }

  private synchronized void write(ScrubMark mark) throws IOException {
    FileKind.save(disk, SCRUB_FILE, FileKind.SCRUB_MARK.header(mark.key().packed(), mark.offset()));
  }

  /** Background tasks keep no order, so each writes the latest. */
  private synchronized void writeTurnBack() throws IOException {
    TurnBackFile.save(disk, turnBackToSave);
  }

  private String unusedName() throws IOException {
    String prefix = format.label() + ASIDE;
    int highest =
        disk.list().stream()
            .filter(name -> name.matches(prefix + "\\d{1,9}"))
            .mapToInt(name -> Integer.parseInt(name.substring(prefix.length())))
            .reduce(0, Math::max);
    return prefix + (highest + 1);
  }

  private void openSetAside(String name) throws IOException {
    Disk aside = disk.folder(name);
    BufferedStore store = open(aside, true);
    aside.delete(CheckpointFile.DRAFT);
    if (!hasRecords(aside)) {
      aside.delete(CheckpointFile.NAME);
      aside.delete(StoreOwner.FILE);
      disk.delete(name);
    } else if (!store.partitions().isEmpty()) {
      LOG.warn("{} holds records of an earlier journal, which count only once proved", aside);
      all.add(store);
      withCheckpoints.add(aside);
      long realmId = StoreOwner.load(aside).map(StoreOwner::realmId).orElse(0L);
      setAside.add(new SetAside(store, realmId));
      if (realmId == 0) {
        nameless.put(store, aside);
      }
    }
  }

  private BufferedStore open(Disk records, boolean isSetAside) throws IOException {
    RecordFiles files =
        switch (format) {
          case SEGMENTS -> SegmentFiles.open(records, settings);
          case PACKS -> PackFiles.open(records, settings, isSetAside);
        };
    return new BufferedStore(files, settings, workers);
  }
}
