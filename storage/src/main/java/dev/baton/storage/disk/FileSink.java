package dev.baton.storage.disk;

import java.io.IOException;
import java.nio.ByteBuffer;

/** Takes writes to a file. */
public interface FileSink {
  /** Writes all the remaining bytes, and leaves the buffer as it was. */
  void write(long position, ByteBuffer bytes) throws IOException;
}
