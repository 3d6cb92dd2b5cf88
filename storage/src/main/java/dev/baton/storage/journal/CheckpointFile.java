package dev.baton.storage.journal;

import static java.util.Objects.requireNonNull;

import dev.baton.storage.disk.Disk;
import dev.baton.storage.disk.DiskFile;
import dev.baton.storage.disk.FileKind;
import dev.baton.storage.disk.ReadAhead;
import dev.baton.storage.disk.WrittenBytes.Kind;
import dev.baton.storage.host.JournalCopies.Place;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Optional;

/**
 * A copy of the latest checkpoint in the store's folder, which only a restore reads.
 *
 * <p>A busy journal can reuse every file before a slow backup comes to it. This file always has its
 * name, never changes in place, and is replaced before the journal lets go of anything. So any
 * backup has a whole checkpoint, and one that takes the store last has all that came before it.
 */
public final class CheckpointFile {
  public static final String NAME = "checkpoint";
  public static final String DRAFT = FileKind.draftOf(NAME);

  /** Some of a checkpoint's records, which lie together in one frame. */
  record Part(long from, int bytes, int checksum) {}

  private final Disk store;
  private final JournalFolder journal;
  private final long diskId;

  CheckpointFile(Disk store, JournalFolder journal, long diskId) {
    this.store = store;
    this.journal = journal;
    this.diskId = diskId;
  }

  /** The header of this disk's sound one. In place of a number it has its first position. */
  static Optional<JournalFile> find(Disk store, long diskId) throws IOException {
    return FileKind.CHECKPOINT
        .loadIfSound(store, NAME)
        .map(fields -> new JournalFile(fields.getLong(), fields.getLong(), 0))
        .filter(it -> it.diskId() == diskId);
  }

  /** It is replaced once the journal has its records, and before that lets go of earlier ones. */
  void requireBetween(long startPosition, long endPosition) throws IOException {
    long position = find(store, diskId).map(JournalFile::number).orElse(startPosition);
    if (position < startPosition || position > endPosition) {
      throw new IOException(
          "%s is an older copy than %s: mount the right disk, or if it is a backup, create the file 'restored' in data.dir"
              .formatted(
                  position < startPosition ? "data.dir" : "journal.dir",
                  position < startPosition ? "journal.dir" : "data.dir"));
    }
  }

  /** Puts an empty one where there is none, or one from before the journal's start. */
  void ensure(long startPosition) throws IOException {
    store.delete(DRAFT);
    if (find(store, diskId).filter(it -> it.number() >= startPosition).isEmpty()) {
      FileKind.save(store, NAME, FileKind.CHECKPOINT.header(diskId, startPosition));
    }
  }

  /** Reads the parts back, as the heap has no room for two copies. It leaves out damaged ones. */
  void replace(List<Part> parts) throws IOException {
    var target = new JournalFile(diskId, parts.getFirst().from(), 0);
    try (DiskFile draft = store.openOrCreate(DRAFT)) {
      draft.truncate(0);
      draft.write(0, FileKind.CHECKPOINT.header(diskId, target.number()));
      for (Part part : parts) {
        var frame = new Frame(part.from(), part.bytes(), part.checksum());
        ByteBuffer body = read(part);
        if (frame.matches(body)) {
          frame.write(body, draft, target, draft.size());
        }
      }
      draft.sync();
      store.written().add(Kind.CHECKPOINTS, draft.size());
    }
    store.rename(DRAFT, NAME);
    store.syncNames();
  }

  private ByteBuffer read(Part part) throws IOException {
    Place place = requireNonNull(journal.places().find(part.from(), part.bytes()));
    try (DiskFile file = journal.openDirect(place.file())) {
      long at = place.filePosition();
      return new ReadAhead(file, at + part.bytes()).read(at, part.bytes());
    } catch (NoSuchFileException deletedFromOutside) {
      return ByteBuffer.allocate(0);
    }
  }
}
