package dev.baton.storage.host;

import dev.baton.storage.disk.Disk;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The journal's copies of large batches, which a store may keep in place of writing its own. */
public interface JournalCopies {
  long NOWHERE = -1;

  /**
   * A place in one of the journal's files.
   *
   * @param fileBytes about how large that file is, or will be
   */
  record Place(long file, long fileBytes, long filePosition) {}

  /** The journal position of a copy of these bytes, or {@link #NOWHERE}. For the protocol loop. */
  long positionOf(byte[] bytes, int from, int length);

  /** Runs the action once all positions given so far are durable. For the protocol loop. */
  void whenDurable(Runnable action);

  /** Where a range of positions lies, or null if it is not durable or has been discarded. */
  @Nullable Place find(long position, int bytes);

  /**
   * Gives a file another name, unless it has been discarded. While it has one, the journal never
   * changes what is durable in it.
   */
  boolean link(long file, Disk folder, String name) throws IOException;
}
