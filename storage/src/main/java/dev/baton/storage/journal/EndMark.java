package dev.baton.storage.journal;

import dev.baton.storage.disk.Disk;
import dev.baton.storage.disk.DiskFile;
import dev.baton.storage.disk.FileKind;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * A position below which the journal is durable. No header follows the last frame, so without this
 * later damage to it would look like a torn write.
 *
 * <p>It is never synced, as an older mark is still true, and a missing or torn one says nothing.
 */
final class EndMark implements Closeable {
  static final String NAME = "end";

  private final DiskFile file;

  EndMark(Disk folder) throws IOException {
    file = folder.openOrCreate(NAME);
  }

  long get() throws IOException {
    return FileKind.JOURNAL_END.readHeader(file, NAME).map(ByteBuffer::getLong).orElse(0L);
  }

  void set(long durablePosition) throws IOException {
    file.write(0, FileKind.JOURNAL_END.header(durablePosition));
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
