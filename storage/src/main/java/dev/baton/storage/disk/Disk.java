package dev.baton.storage.disk;

import dev.baton.core.model.DiskSpace;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;

/**
 * A folder of files, safe for use by many threads.
 *
 * <p>A power loss may undo any create, rename or delete since the folder's last {@link #syncNames},
 * and may drop or tear any write since a file's last {@link DiskFile#sync}. A rename is atomic.
 */
public interface Disk {
  /** A folder inside this one. It is created, durably, if it is missing. */
  Disk folder(String name) throws IOException;

  /** The names of the files and folders in this one, sorted. */
  List<String> list() throws IOException;

  /** Opens a file for reading and writing, or throws {@link NoSuchFileException}. */
  DiskFile open(String name) throws IOException;

  /** Like {@link #open}, but creates a file that is missing. */
  DiskFile openOrCreate(String name) throws IOException;

  /**
   * Like {@link #open}, but past the page cache where the file system allows it. A write's place
   * and size are multiples of {@link DiskFile#alignment}, and so is where its bytes lie in a {@link
   * NativeMemory} buffer. It still needs a sync. A read may be of any place and size, and gives
   * what the device has, where the page cache may go on showing bytes that it has failed to write.
   */
  DiskFile openDirect(String name) throws IOException;

  /**
   * Makes the next sync cover a range that an earlier process may have failed to write. Linux keeps
   * such pages as if they were clean, and without direct I/O no read can tell.
   */
  default void rewriteUnlessDirect(String name, long from, long to) throws IOException {
    try (DiskFile file = openDirect(name)) {
      for (long at = from; file.alignment() == 1 && at < to; at += Writeback.STEP_BYTES) {
        file.write(at, file.read(at, (int) Math.min(Writeback.STEP_BYTES, to - at)));
      }
    }
  }

  /** Replaces any file that has the new name. A folder can be given a name that is free. */
  void rename(String from, String to) throws IOException;

  /**
   * Takes an empty folder too, and does nothing if the file is missing. Whoever has it open can
   * still read it.
   */
  void delete(String name) throws IOException;

  /**
   * Gives a file a second name, which is free, in a folder of the same kind. That folder's {@link
   * #syncNames} makes it durable.
   *
   * @return false if the file is missing, or the file system cannot do it
   */
  boolean link(String name, Disk otherFolder, String otherName) throws IOException;

  /** Whether a hard link, such as a backup's or the store's, leads to the file too. */
  boolean hasOtherNames(String name) throws IOException;

  default boolean keepsBirths() {
    return false;
  }

  /** A rename keeps it, and no copy does. Some file systems give the last change instead. */
  default Birth birth(String name) throws IOException {
    return Birth.UNKNOWN;
  }

  void syncNames() throws IOException;

  default Writeback startWriteback() {
    return (_, _, _) -> {};
  }

  /** Syncs all of the folder's files at once, if that is cheaper than syncing this many in turn. */
  boolean syncAllInPlaceOf(int files) throws IOException;

  DiskSpace space() throws IOException;

  /** The node's one count, to which writers add. */
  WrittenBytes written();
}
