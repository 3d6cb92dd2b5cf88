package dev.baton.storage.disk;

import java.nio.ByteBuffer;

/** A file in the thread's memory, so a thread has one at a time. It is written without gaps. */
public final class ScratchFile implements DiskFile {
  private static final ThreadLocal<Scratch> MEMORY = ThreadLocal.withInitial(Scratch::new);

  private final Scratch scratch = MEMORY.get();
  private ByteBuffer contents = scratch.take(0);

  /** A view, which lasts until the next write. */
  public ByteBuffer contents() {
    return contents.slice();
  }

  @Override
  public long size() {
    return contents.limit();
  }

  @Override
  public int alignment() {
    return 1;
  }

  @Override
  public ByteBuffer read(long position, ByteBuffer bytes) {
    int from = (int) Math.min(position, size());
    return bytes.put(contents.slice(from, Math.min(bytes.limit(), contents.limit() - from))).flip();
  }

  @Override
  public void write(long position, ByteBuffer bytes) {
    int end = Math.toIntExact(Math.max(size(), position + bytes.remaining()));
    contents = scratch.grow(contents, contents.limit(), end);
    contents.put((int) position, bytes, bytes.position(), bytes.remaining());
  }

  @Override
  public void truncate(long size) {
    contents.limit((int) Math.min(size, size()));
  }

  @Override
  public void sync() {}

  @Override
  public void close() {}
}
