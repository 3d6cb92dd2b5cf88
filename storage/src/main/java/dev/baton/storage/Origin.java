package dev.baton.storage;

import dev.baton.storage.disk.Birth;
import dev.baton.storage.disk.Disk;
import dev.baton.storage.disk.FileKind;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a restored folder from the original, where that can be done. Its bytes are those that a
 * power loss would have left, but no tool can copy a file's time of birth.
 *
 * <p>A copy that has taken the original's place is a backup. One on another disk may have been
 * moved there, and a volume's snapshot keeps the times. Of those the operator can say so, with an
 * empty file.
 */
final class Origin {
  private static final Logger LOG = LoggerFactory.getLogger(Origin.class);
  private static final String FILE = "origin";
  private static final String RESTORED = "restored";

  /** It is not in the origin, which an operator deletes from a copy that is up to date. */
  private static final String RESTORE_ID = "restore-id";

  private final Disk disk;
  private Birth birth = Birth.UNKNOWN;
  private long restoreId;

  Origin(Disk disk, RandomGenerator random) throws IOException {
    this.disk = disk;
    restoreId =
        FileKind.RESTORE_ID.loadIfSound(disk, RESTORE_ID).map(ByteBuffer::getLong).orElse(0L);
    Birth actual = Birth.UNKNOWN;
    ByteBuffer fields = FileKind.ORIGIN.loadIfSound(disk, FILE).orElse(null);
    if (fields != null) {
      birth = new Birth(fields.getLong(), fields.getLong());
      actual = disk.birth(FILE);
    }
    if (disk.list().contains(RESTORED) || actual.isCopyInPlaceOf(birth)) {
      LOG.warn("{} has been restored from a backup, so it counts as another disk", disk);
      restoreId = random.nextLong(1, Long.MAX_VALUE);
      FileKind.save(disk, RESTORE_ID, FileKind.RESTORE_ID.header(restoreId));
      save();
      disk.delete(RESTORED);
      disk.syncNames();
    } else if (disk.keepsBirths() && (fields == null || !actual.equals(birth))) {
      save();
    }
  }

  /** Random for each restore, and zero if there has been none. */
  long restoreId() {
    return restoreId;
  }

  synchronized void mend() throws IOException {
    if (restoreId != 0) {
      FileKind.mend(disk, RESTORE_ID, FileKind.RESTORE_ID.header(restoreId));
    }
  }

  /** The file names its own birth, which its draft has already, unless writing changes that too. */
  private void save() throws IOException {
    String draft = FileKind.draftOf(FILE);
    disk.delete(draft);
    disk.openOrCreate(draft).close();
    birth = disk.birth(draft);
    write();
    if (disk.birth(FILE).fileMs() != birth.fileMs()) {
      birth = Birth.UNKNOWN;
      write();
    }
  }

  private void write() throws IOException {
    FileKind.save(disk, FILE, FileKind.ORIGIN.header(birth.place(), birth.fileMs()));
  }
}
