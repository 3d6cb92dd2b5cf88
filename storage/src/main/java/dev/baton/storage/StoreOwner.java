package dev.baton.storage;

import dev.baton.storage.disk.Disk;
import dev.baton.storage.disk.FileKind;
import java.io.IOException;
import java.util.Optional;

/**
 * The journal under which a store was written. The file lies in the store's own folder, so that it
 * goes wherever the records go.
 *
 * @param realmId zero until the node has learnt it
 */
record StoreOwner(long diskId, long realmId) {
  static final String FILE = "owner";

  // All versions have the same fields. Each makes a build refuse that would overlook some files.
  static final int FIRST_VERSION = 1;
  static final int WITH_TAIL_FILES = 2;
  static final int WITH_REFERENCES = 3;
  static final int WITH_HISTORY_APART = 4;

  /** Gives nothing for a new store, and for one that only earlier releases have opened. */
  static Optional<StoreOwner> load(Disk store) throws IOException {
    return FileKind.STORE_OWNER
        .loadIfSound(store, FILE)
        .map(fields -> new StoreOwner(fields.getLong(), fields.getLong()));
  }

  void save(Disk store) throws IOException {
    save(store, FIRST_VERSION);
  }

  void save(Disk store, int version) throws IOException {
    FileKind.save(store, FILE, FileKind.STORE_OWNER.headerOfVersion(version, diskId, realmId));
  }
}
