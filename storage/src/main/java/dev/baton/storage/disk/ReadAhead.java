package dev.baton.storage.disk;

import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Turns many small reads, going forward through a file, into a few large ones. The memory is the
 * thread's unless the caller brings its own, so a thread goes through one such file at a time.
 */
public final class ReadAhead {
  private static final int WINDOW_BYTES = 64 << 10;

  /** The first read is of a header, and a large body after it would be read all over again. */
  private static final int FIRST_WINDOW_BYTES = 4 << 10;

  /** A large body brings the header that follows it along, for the same reason. */
  private static final int SPARE_BYTES = 64;

  private static final ThreadLocal<Scratch> WINDOWS = ThreadLocal.withInitial(Scratch::new);

  private final Scratch memory;
  private final DiskFile file;
  private final long endPosition;
  private ByteBuffer window = ByteBuffer.allocate(0);
  private long windowPosition;

  public ReadAhead(DiskFile file, long endPosition) {
    this(file, endPosition, WINDOWS.get());
  }

  public ReadAhead(DiskFile file, long endPosition, Scratch memory) {
    this.memory = memory;
    this.file = file;
    this.endPosition = endPosition;
  }

  /** Gives fewer bytes than asked only at the end. They last until the next read. */
  public ByteBuffer read(long position, int length) throws IOException {
    if (position < windowPosition || position + length > windowPosition + window.limit()) {
      long left = Math.max(0, endPosition - position);
      int windowBytes = window.capacity() == 0 ? FIRST_WINDOW_BYTES : WINDOW_BYTES;
      long wanted = Math.max((long) length + SPARE_BYTES, windowBytes);
      window = file.read(position, memory.take((int) Math.min(left, wanted)));
      windowPosition = position;
    }
    int start = (int) (position - windowPosition);
    return window.slice(start, Math.min(length, window.limit() - start));
  }
}
