package dev.baton.storage.journal;

import dev.baton.storage.disk.Checksums;
import dev.baton.storage.disk.Disk;
import dev.baton.storage.disk.DiskFile;
import dev.baton.storage.disk.FileKind;
import dev.baton.storage.disk.ReadAhead;
import dev.baton.storage.journal.FrameScan.Records;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;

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

  /**
   * The positions of some of a checkpoint's records.
   *
   * @param after a place in the journal's files that none of them precedes
   */
  record Part(long from, long to, JournalWriter.Place after) {}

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

  /** Puts an empty one where there is none, or one that an earlier build has let grow stale. */
  void ensure(long startPosition) throws IOException {
    store.delete(DRAFT);
    if (find(store, diskId).filter(it -> it.number() >= startPosition).isEmpty()) {
      FileKind.save(store, NAME, FileKind.CHECKPOINT.header(diskId, startPosition));
    }
  }

  /** Reads the parts back, as the heap has no room for two copies. It leaves out damaged frames. */
  void replace(List<Part> parts) throws IOException {
    Part first = parts.getFirst();
    var target = new JournalFile(diskId, first.from(), 0);
    var left = new ArrayDeque<>(parts);
    try (DiskFile draft = store.openOrCreate(DRAFT)) {
      draft.truncate(0);
      draft.write(0, FileKind.CHECKPOINT.header(diskId, target.number()));
      long lastFile = journal.manifest().lastFile();
      long from = first.after().filePosition();
      for (long number = first.after().file(); number <= lastFile && !left.isEmpty(); number++) {
        try (DiskFile file = journal.openDirect(number)) {
          var source = new JournalFile(diskId, number, 0);
          copy(new FrameScan(new ReadAhead(file, file.size()), source, from), left, draft, target);
        } catch (NoSuchFileException _) {
          // It was deleted from outside.
        }
        from = JournalFile.HEADER_BYTES;
      }
      draft.sync();
    }
    store.rename(DRAFT, NAME);
    store.syncNames();
  }

  private static void copy(FrameScan frames, Queue<Part> left, DiskFile draft, JournalFile target)
      throws IOException {
    while (!left.isEmpty()) {
      Records records = frames.next();
      if (records == null) {
        return;
      }
      for (Part part : left) {
        if (part.from() >= records.end()) {
          break;
        }
        append(records.between(part.from(), part.to()), draft, target);
      }
      while (!left.isEmpty() && left.element().to() <= records.end()) {
        left.remove();
      }
    }
  }

  private static void append(Records records, DiskFile draft, JournalFile target)
      throws IOException {
    ByteBuffer body = records.body();
    if (body.hasRemaining()) {
      new Frame(records.position(), body.limit(), Checksums.of(body))
          .write(body, draft, target, draft.size());
    }
  }
}
