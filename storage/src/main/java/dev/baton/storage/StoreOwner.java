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

  /** Gives nothing for a new store, and for one that only earlier releases have opened. */
  static Optional<StoreOwner> load(Disk store) throws IOException {
    return FileKind.STORE_OWNER
        .loadIfSound(store, FILE)
        .map(fields -> new StoreOwner(fields.getLong(), fields.getLong()));
  }

  void save(Disk store) throws IOException {
    save(store, false);
  }

  /** Version 2 has the same fields. It makes a build that would overlook tail files refuse. */
  void save(Disk store, boolean hasTailFiles) throws IOException {
    FileKind.save(
        store, FILE, FileKind.STORE_OWNER.headerOfVersion(hasTailFiles ? 2 : 1, diskId, realmId));
  }
}
