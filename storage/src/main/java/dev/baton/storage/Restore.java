package dev.baton.storage;

import dev.baton.storage.disk.Disk;
import dev.baton.storage.host.StorageSettings;
import dev.baton.storage.journal.JournalCopy;
import dev.baton.storage.segments.SegmentFiles;
import java.io.IOException;
import java.util.Optional;

/**
 * Gives a restored folder another disk id, and keeps all that it holds. It may lack what it had
 * acknowledged, so quorums must count it as lost. The id changes in the files that every release
 * reads, so that all of them know the disk by one name.
 */
final class Restore {
  private static final String DRAFT = "copied-journal";

  private Restore() {}

  /** If it is cut short, the folder is whole under one of the two ids. */
  static Identity giveNewId(Folders folders, Identity found, long diskId, StorageSettings settings)
      throws IOException {
    Disk disk = folders.data();
    Disk journals = folders.journal();
    Identity old = undoBlankStart(disk, found);
    Identity next = old.withDiskId(diskId);
    Disk store = disk.folder(old.format());
    SegmentFiles.restore(store, settings);
    deleteFolder(journals, DRAFT);
    JournalCopy.write(
        journals.folder(old.journalFolder()),
        store,
        old.diskId(),
        journals.folder(DRAFT),
        diskId,
        settings);
    journals.rename(DRAFT, next.journalFolder());
    journals.syncNames();
    // A store with no owner goes with either id.
    Optional<StoreOwner> owner = StoreOwner.load(store).filter(it -> it.diskId() == old.diskId());
    if (owner.isPresent()) {
      store.delete(StoreOwner.FILE);
      store.syncNames();
    }
    next.save(disk);
    if (owner.isPresent()) {
      new StoreOwner(diskId, owner.get().realmId()).save(store);
    }
    deleteFolder(journals, old.journalFolder());
    return next;
  }

  /**
   * A node that has found no realm since it lost its journal goes back to the store that it set
   * aside. That store's checkpoint may be all that is left of the catalog.
   */
  private static Identity undoBlankStart(Disk disk, Identity blank) throws IOException {
    Disk store = disk.folder(blank.format());
    Optional<String> aside = Stores.lastSetAside(disk, blank.format());
    if (aside.isEmpty()
        || Stores.hasRecords(store)
        || StoreOwner.load(store).filter(it -> it.realmId() != 0).isPresent()) {
      return blank;
    }
    Optional<StoreOwner> owner = StoreOwner.load(disk.folder(aside.get()));
    if (owner.isEmpty()) {
      return blank;
    }
    Identity former = blank.withDiskId(owner.get().diskId());
    former.save(disk);
    deleteFolder(disk, blank.format());
    disk.rename(aside.get(), blank.format());
    disk.syncNames();
    return former;
  }

  private static void deleteFolder(Disk disk, String name) throws IOException {
    Disk folder = disk.folder(name);
    for (String file : folder.list()) {
      folder.delete(file);
    }
    disk.delete(name);
  }
}
