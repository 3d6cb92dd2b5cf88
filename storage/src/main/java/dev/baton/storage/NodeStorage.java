package dev.baton.storage;

import dev.baton.core.model.DiskSpace;
import dev.baton.core.port.DataFolder;
import dev.baton.core.port.Journal;
import dev.baton.core.port.RecordStore;
import dev.baton.core.proto.JournalRecord;
import dev.baton.storage.disk.DamagedFileException;
import dev.baton.storage.disk.Disk;
import dev.baton.storage.disk.LocalDisk;
import dev.baton.storage.disk.WrittenBytes;
import dev.baton.storage.host.StorageHost;
import dev.baton.storage.host.StorageSettings;
import dev.baton.storage.host.Workers;
import dev.baton.storage.journal.FileJournal;
import dev.baton.storage.store.BufferedStore;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's data folder: its identity, its journal and its record store. */
public final class NodeStorage implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(NodeStorage.class);

  private final Folders folders;
  private final Disk disk;
  private final StorageSettings settings;
  private final RandomGenerator random;
  private final Workers workers;
  private final StoreFormat format;

  /** Then either disk may have been replaced by an older copy of itself. */
  private final boolean wasApart;

  private Stores stores;
  private Identity identity;
  private FileJournal journal;

  /** It is a backup, and still has the original's id. */
  private boolean restored;

  private boolean journalDiskIsLow;
  private Closeable resources = () -> {};

  private NodeStorage(
      Folders folders,
      Identity found,
      StoreFormat format,
      StorageSettings settings,
      StorageHost host)
      throws IOException {
    this.folders = folders;
    disk = folders.data();
    identity = folders.findJournal(found);
    wasApart = found.hasJournalApart();
    this.settings = settings;
    random = host.random();
    workers = new Workers(host);
    this.format = format;
    boolean isBackup = folders.isEitherRestored();
    restored = isBackup && !takeNewId();
    if (!restored) {
      folders.settleOrigins();
    }
    stores = openStores();
    if (isBackup) {
      stores.current().checkWhatIsReplayed();
    }
    journal = openJournal();
  }

  /**
   * Locks and opens a real folder, with threads of its own. An empty or missing folder becomes a
   * blank disk.
   *
   * @param journalDir an existing folder for the journal, or null to keep it in the data folder
   * @param fatal told once, on any thread, that storage has failed and the node must stop
   * @throws IOException if the folder is in use, or is of another node, cluster or format
   */
  public static NodeStorage open(
      Path dataDir,
      @Nullable Path journalDir,
      int nodeId,
      String cluster,
      StoreFormat format,
      Executor protocolLoop,
      Consumer<Throwable> fatal)
      throws IOException {
    Folders folders = localFolders(dataDir, journalDir);
    var settings =
        StorageSettings.fitting(
            folders.data().space(),
            folders.journalReserveBytes(),
            Runtime.getRuntime().maxMemory(),
            Runtime.getRuntime().availableProcessors());
    return open(dataDir, journalDir, nodeId, cluster, format, settings, protocolLoop, fatal);
  }

  static NodeStorage open(
      Path dataDir,
      @Nullable Path journalDir,
      int nodeId,
      String cluster,
      StoreFormat format,
      StorageSettings settings,
      Executor protocolLoop,
      Consumer<Throwable> fatal)
      throws IOException {
    Folders folders = localFolders(dataDir, journalDir);
    var resources =
        LocalResources.acquire(
            journalDir == null ? List.of(dataDir) : List.of(dataDir, journalDir));
    try {
      StorageHost host = resources.host(protocolLoop, fatal);
      NodeStorage storage = open(folders, nodeId, cluster, format, settings, host);
      storage.resources = resources;
      return storage;
    } catch (IOException | RuntimeException refused) {
      resources.close();
      throw refused;
    }
  }

  /** Opens any disks, on the host's threads. It takes no lock. */
  public static NodeStorage open(
      Folders folders,
      int nodeId,
      String cluster,
      StoreFormat format,
      StorageSettings settings,
      StorageHost host)
      throws IOException {
    for (Disk each : folders.all()) {
      each.syncNames(); // A killed process may have left its last rename unsynced.
    }
    Disk disk = folders.data();
    Optional<Identity> found = Identity.load(disk);
    var wanted = new Identity(0, nodeId, cluster, format.label(), folders.areApart());
    Identity identity =
        found.isPresent() ? found.get() : startBlank(folders, wanted, settings, host.random());
    identity.requireSameOwner(wanted, disk);
    return new NodeStorage(folders, identity, format, settings, host);
  }

  /**
   * Random and never zero. It stays the same until the journal is lost or restored from a backup.
   */
  public long diskId() {
    return identity.diskId();
  }

  /**
   * Gives the journal's records in order. Call it once, on the protocol loop, before any append.
   * What the consumer adds to the store is written inside this call when memory runs short.
   *
   * @throws DamagedJournalException if durable records are lost
   */
  public void replay(Consumer<JournalRecord> consumer) throws IOException {
    replay(consumer, () -> true);
  }

  /**
   * The same for a consumer that may give up. If it has, damage is left for the next start to find,
   * and the only thing left to do is to close.
   */
  public void replay(Consumer<JournalRecord> consumer, BooleanSupplier tookAll) throws IOException {
    try {
      journal.replay(
          record -> {
            consumer.accept(record);
            stores.current().spillIfFull();
          },
          wasApart && !restored);
      if (restored) {
        throw new DamagedFileException("it could not be copied");
      }
    } catch (DamagedFileException damage) {
      // A reset saves only those of the journal's records that the consumer has given the store.
      if (tookAll.getAsBoolean()) {
        throw new DamagedJournalException(
            "%s in %s is damaged: %s"
                .formatted(identity.journalFolder(), folders.journal(), damage.getMessage()),
            damage);
      }
    }
    if (tookAll.getAsBoolean()) {
      stores.start(journal::resume);
      stores.current().alsoCheck(() -> identity.mend(disk));
    }
  }

  /**
   * After a replay that found damage, sets the journal and its store aside, and gives the disk a
   * new id. Throw away whatever the failed replay built, ask again for all that this class gives,
   * and call {@link #replay} again.
   */
  public void resetJournal() throws IOException {
    String setAside = identity.journalFolder();
    journal.close();
    stores.current().spillDurably();
    identity = startBlank(folders, identity, settings, random);
    if (restored) {
      folders.settleOrigins();
      restored = false;
    }
    stores = openStores();
    journal = openJournal();
    LOG.warn(
        "Starting as a blank disk. {} in {} is unused now and may be deleted",
        setAside,
        folders.journal());
  }

  /**
   * Tells the listener of the disk's room, at once and whenever it changes. Call it on the loop.
   */
  public void watchSpace(Consumer<DiskSpace> listener) throws IOException {
    BufferedStore store = stores.current();
    var watch =
        new SpaceWatch(
            disk,
            workers,
            store::unwrittenBytes,
            listener
                .andThen(this::tidyIfLow)
                .andThen(folders.areApart() ? _ -> {} : journal::onDiskSpace));
    store.onWritten(watch::measure);
    watch.start();
    if (folders.areApart()) {
      new SpaceWatch(folders.journal(), workers, () -> 0, this::onJournalSpace).start();
    }
  }

  /** The most journal that this disk has room for between checkpoints. */
  public long maxCheckpointBytes() throws IOException {
    return folders.journalReserveBytes() / 8;
  }

  /** In a real folder, gives how long each of the journal's syncs took, on the writer's thread. */
  public void onJournalSync(LongConsumer nanos) {
    if (resources instanceof LocalResources local) {
      local.onJournalSync(nanos);
    }
  }

  public WrittenBytes written() {
    return disk.written();
  }

  public Journal journal() {
    return journal;
  }

  public RecordStore store() {
    return stores.current();
  }

  public DataFolder folder() {
    return stores;
  }

  /**
   * Stops at once, as a crash would: what is not yet durable may be lost, and no callback follows.
   * Do not call it from the {@code fatal} callback, whose thread it would wait for.
   */
  @Override
  public void close() {
    workers.stop();
    try {
      resources.close();
      journal.close();
    } catch (IOException failure) {
      LOG.warn("Could not close {}", disk, failure);
    }
  }

  /** A damaged journal is left to the replay, which first saves what it can. */
  private boolean takeNewId() throws IOException {
    LOG.warn("{} has been restored from a backup, so it counts as another disk", disk);
    try {
      identity = Restore.giveNewId(folders, identity, random.nextLong(1, Long.MAX_VALUE), settings);
      return true;
    } catch (DamagedFileException _) {
      return false;
    }
  }

  private void tidyIfLow(DiskSpace space) {
    if (space.isLow()) {
      stores.tidy();
    }
  }

  private void onJournalSpace(DiskSpace space) {
    journal.onDiskSpace(space);
    if (space.isLow() && !journalDiskIsLow) {
      LOG.warn(
          "The disk of journal.dir {} has only {} MB free. The node halts if it fills up",
          folders.journal(),
          space.freeBytes() / 1_000_000);
    }
    journalDiskIsLow = space.isLow(journalDiskIsLow);
  }

  /** The journal's is never created, as its disk may not be mounted. */
  private static Folders localFolders(Path dataDir, @Nullable Path journalDir) throws IOException {
    Disk data = LocalDisk.at(dataDir);
    if (journalDir == null) {
      return Folders.inOne(data);
    }
    if (!Files.isDirectory(journalDir)) {
      throw new IOException(
          "journal.dir " + journalDir + " is no folder: mount its disk, or create it");
    }
    if (Files.isSameFile(dataDir, journalDir)) {
      throw new IOException("journal.dir is the same folder: leave that setting out");
    }
    return new Folders(data, LocalDisk.at(journalDir, data.written()));
  }

  private Stores openStores() throws IOException {
    return new Stores(disk, identity.diskId(), format, settings, workers);
  }

  private FileJournal openJournal() throws IOException {
    Disk folder = folders.journal().folder(identity.journalFolder());
    BufferedStore store = stores.current();
    var opened =
        new FileJournal(
            folder, disk.folder(format.label()), identity.diskId(), settings, workers, store);
    if (!folders.areApart()) {
      stores.goWith(opened.copies());
    }
    return opened;
  }

  private static Identity startBlank(
      Folders folders, Identity owner, StorageSettings settings, RandomGenerator random)
      throws IOException {
    Identity identity = owner.withDiskId(random.nextLong(1, Long.MAX_VALUE));
    FileJournal.create(
        folders.journal().folder(identity.journalFolder()), identity.diskId(), settings);
    identity.save(folders.data());
    return identity;
  }
}
