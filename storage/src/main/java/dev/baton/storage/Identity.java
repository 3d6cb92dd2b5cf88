package dev.baton.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.baton.storage.disk.DamagedFileException;
import dev.baton.storage.disk.Disk;
import dev.baton.storage.disk.FileKind;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * Whose data a folder holds. Saving it is the one step that makes a disk, or gives it a new id,
 * since the id names the journal's folder.
 *
 * @param hasJournalApart it is then of version 2, as an earlier build would take the journal for
 *     lost
 */
record Identity(long diskId, int nodeId, String cluster, String format, boolean hasJournalApart) {
  private static final String FILE = "identity";

  /** Gives nothing for a blank disk. */
  static Optional<Identity> load(Disk disk) throws IOException {
    var names = disk.list();
    if (!names.contains(FILE)) {
      for (StoreFormat format : StoreFormat.values()) {
        if (names.contains(format.label())) {
          throw new IOException(disk + " holds records but no identity file: " + startBlankHint());
        }
      }
      return Optional.empty();
    }
    try {
      ByteBuffer fields = FileKind.IDENTITY.load(disk, FILE);
      return Optional.of(
          new Identity(
              fields.getLong(),
              fields.getInt(),
              getText(fields),
              getText(fields),
              fields.hasRemaining()));
    } catch (DamagedFileException damage) {
      throw new IOException(disk + " has a damaged identity file: " + startBlankHint(), damage);
    }
  }

  void save(Disk disk) throws IOException {
    FileKind.save(disk, FILE, encode());
  }

  void mend(Disk disk) throws IOException {
    FileKind.mend(disk, FILE, encode());
  }

  private ByteBuffer encode() {
    byte[] clusterBytes = cluster.getBytes(UTF_8);
    byte[] formatBytes = format.getBytes(UTF_8);
    var fields =
        ByteBuffer.allocate(
            Long.BYTES + 3 * Integer.BYTES + clusterBytes.length + formatBytes.length + 1);
    fields.putLong(diskId).putInt(nodeId);
    fields.putInt(clusterBytes.length).put(clusterBytes);
    fields.putInt(formatBytes.length).put(formatBytes);
    if (hasJournalApart) {
      fields.put((byte) 1);
    }
    return FileKind.IDENTITY.header(hasJournalApart ? 2 : 1, fields.flip());
  }

  void requireSameOwner(Identity wanted, Disk disk) throws IOException {
    if (nodeId != wanted.nodeId || !cluster.equals(wanted.cluster)) {
      throw new IOException(
          "%s belongs to node %d of cluster %s, not to node %d of cluster %s"
              .formatted(disk, nodeId, cluster, wanted.nodeId, wanted.cluster));
    }
    if (!format.equals(wanted.format)) {
      throw new IOException(
          "%s has the store format %s, not %s: to change formats, move to a new cluster"
              .formatted(disk, format, wanted.format));
    }
  }

  Identity withDiskId(long newDiskId) {
    return new Identity(newDiskId, nodeId, cluster, format, hasJournalApart);
  }

  Identity withJournalApart(boolean isApart) {
    return new Identity(diskId, nodeId, cluster, format, isApart);
  }

  String journalFolder() {
    return "journal-" + Long.toHexString(diskId);
  }

  private static String startBlankHint() {
    return "move its contents away to start the node with a blank disk";
  }

  private static String getText(ByteBuffer fields) {
    var bytes = new byte[fields.getInt()];
    fields.get(bytes);
    return new String(bytes, UTF_8);
  }
}
