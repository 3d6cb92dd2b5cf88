package dev.baton.storage.disk;

import java.io.Closeable;
import java.io.IOException;

/**
 * Sends what one thread writes on to the device, a little at a time. It makes nothing durable, but
 * leaves a later sync little to do, so that neither holds up the journal.
 */
public interface Writeback extends Closeable {
  /** How much of a long write to add at a time. */
  int STEP_BYTES = 1 << 20;

  /** Takes a range of a file that has just been written. It may wait for earlier ones. */
  void add(String name, long from, long to) throws IOException;

  @Override
  default void close() throws IOException {}
}
