package dev.baton.storage.disk;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/** An open file. */
public interface DiskFile extends Closeable {
  long size() throws IOException;

  /** A power of two, which is 1 unless the file came from {@link Disk#openDirect}. */
  int alignment();

  /** Reads into a new heap buffer, which is shorter than asked only if the file ends first. */
  default ByteBuffer read(long position, int length) throws IOException {
    return read(position, ByteBuffer.allocate(length));
  }

  /** Fills an empty buffer up to its limit or the file's end, and gives it back flipped. */
  ByteBuffer read(long position, ByteBuffer bytes) throws IOException;

  /** Writes all the remaining bytes, and leaves the buffer as it was. */
  void write(long position, ByteBuffer bytes) throws IOException;

  /** Does nothing if the file is no longer than the size. */
  void truncate(long size) throws IOException;

  /** Makes the file's contents and size durable, but not its name. */
  void sync() throws IOException;
}
