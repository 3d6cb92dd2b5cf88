package dev.baton.storage.journal;

import dev.baton.storage.disk.DamagedFileException;
import dev.baton.storage.disk.Disk;
import dev.baton.storage.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/** Copies a closed journal for another disk id, with which every header must be sealed again. */
public final class JournalCopy {
  private JournalCopy() {}

  /**
   * Fills an empty folder, durably. Every frame keeps its place and its position.
   *
   * @throws DamagedFileException if a replay would
   */
  public static void write(Disk from, long oldId, Disk to, long newId) throws IOException {
    var source = new JournalFolder(from, oldId, 0);
    var target = new JournalFolder(to, newId, 0);
    List<JournalFile> files = source.load();
    for (JournalFile file : files) {
      target.prepare(new JournalFile(newId, file.number(), file.preparedBytes()));
    }
    Replay.Frames copier =
        (original, at, frame, body) -> {
          var copy = new JournalFile(newId, original.number(), original.preparedBytes());
          try (DiskFile file = target.open(copy)) {
            file.write(at, frame.seal(ByteBuffer.allocate(Frame.HEADER_BYTES), copy.salt(at)));
            file.write(at + Frame.HEADER_BYTES, body);
          }
        };
    long end = new Replay(source, _ -> {}).run(copier).position();
    for (JournalFile written : files) {
      try (DiskFile file = target.open(written)) {
        file.sync();
      }
    }
    try (EndMark mark = target.openEndMark()) {
      mark.set(end);
    }
    target.save(source.manifest());
  }
}
