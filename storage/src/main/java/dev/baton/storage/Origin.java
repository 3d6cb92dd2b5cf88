package dev.baton.storage;

import dev.baton.storage.disk.Birth;
import dev.baton.storage.disk.Disk;
import dev.baton.storage.disk.FileKind;
import java.io.IOException;

/**
 * Tells a restored folder from the original, where that can be done. Its bytes are those that a
 * power loss would have left, but no tool can copy a file's time of birth.
 *
 * <p>A copy that has taken the original's place is a backup. One on another disk may have been
 * moved there, and a volume's snapshot keeps the times. Of those the operator can say so, with an
 * empty file.
 */
final class Origin {
  private static final String FILE = "origin";
  private static final String RESTORED = "restored";

  private Origin() {}

  static boolean isRestored(Disk disk) throws IOException {
    Birth noted = load(disk);
    return disk.list().contains(RESTORED)
        || (!noted.equals(Birth.UNKNOWN) && disk.birth(FILE).isCopyInPlaceOf(noted));
  }

  /** Makes this folder the original. A restored one must have its new id by then. */
  static void settle(Disk disk) throws IOException {
    Birth noted = load(disk);
    if (disk.keepsBirths() && (noted.equals(Birth.UNKNOWN) || !disk.birth(FILE).equals(noted))) {
      save(disk);
    }
    if (disk.list().contains(RESTORED)) {
      disk.delete(RESTORED);
      disk.syncNames();
    }
  }

  private static Birth load(Disk disk) throws IOException {
    return FileKind.ORIGIN
        .loadIfSound(disk, FILE)
        .map(fields -> new Birth(fields.getLong(), fields.getLong()))
        .orElse(Birth.UNKNOWN);
  }

  /**
   * The file names its own birth, which its draft has already, unless writing changes that too.
   * Such a draft must never take effect, or a crash would leave what looks like a copy.
   */
  private static void save(Disk disk) throws IOException {
    String draft = FileKind.draftOf(FILE);
    disk.delete(draft);
    disk.openOrCreate(draft).close();
    Birth birth = disk.birth(draft);
    writeDraft(disk, birth);
    if (disk.birth(draft).fileMs() != birth.fileMs()) {
      writeDraft(disk, Birth.UNKNOWN);
    }
    disk.rename(draft, FILE);
    disk.syncNames();
  }

  private static void writeDraft(Disk disk, Birth birth) throws IOException {
    FileKind.saveDraft(disk, FILE, FileKind.ORIGIN.header(birth.place(), birth.fileMs()));
  }
}
