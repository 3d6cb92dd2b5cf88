package dev.baton.storage.disk;

import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Joins small writes that follow each other, as each costs a system call and part of a page. The
 * memory is the thread's, so a thread writes one such file at a time. Closing it writes nothing.
 */
public final class GatheringFile implements DiskFile {
  private static final int BUFFER_BYTES = 256 << 10;

  /** A write of this size is cheaper than another copy of it. */
  private static final int LARGE_BYTES = 32 << 10;

  private static final ThreadLocal<Scratch> BUFFERS = ThreadLocal.withInitial(Scratch::new);

  private final DiskFile file;
  private final ByteBuffer gathered = BUFFERS.get().take(BUFFER_BYTES);
  private long gatheredAt;

  public GatheringFile(DiskFile file) {
    this.file = file;
  }

  /** Writes what it has gathered. */
  public void flush() throws IOException {
    if (gathered.position() > 0) {
      file.write(gatheredAt, gathered.slice(0, gathered.position()));
      gathered.position(0);
    }
  }

  @Override
  public void write(long position, ByteBuffer bytes) throws IOException {
    boolean isLarge = bytes.remaining() >= LARGE_BYTES;
    if (isLarge
        || position != gatheredAt + gathered.position()
        || bytes.remaining() > gathered.remaining()) {
      flush();
      gatheredAt = position;
    }
    if (isLarge) {
      file.write(position, bytes);
    } else {
      gathered.put(bytes.duplicate());
    }
  }

  @Override
  public long size() throws IOException {
    return Math.max(file.size(), gatheredAt + gathered.position());
  }

  @Override
  public int alignment() {
    return file.alignment();
  }

  @Override
  public ByteBuffer read(long position, ByteBuffer bytes) throws IOException {
    flush();
    return file.read(position, bytes);
  }

  @Override
  public void truncate(long size) throws IOException {
    flush();
    gatheredAt = 0;
    file.truncate(size);
  }

  @Override
  public void sync() throws IOException {
    flush();
    file.sync();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
