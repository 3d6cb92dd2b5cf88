package dev.baton.storage.disk;

import dev.baton.core.model.Invariants;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Gathers what is added to a file's end, and writes its whole pages past the page cache. The pages
 * at either end are shared with other appends, and go through it. A thread makes one at a time.
 */
public final class UncachedAppend implements FileSink {
  private static final ThreadLocal<Scratch> BUFFERS = ThreadLocal.withInitial(Scratch::new);

  private final Scratch scratch = BUFFERS.get();
  private final DiskFile cached;
  private final DiskFile direct;

  /** The place in the file of the buffer's first byte, which starts a page. */
  private final long origin;

  private final int start;
  private ByteBuffer buffer;

  /** Both are the same file, the second from {@link Disk#openDirect}. */
  public UncachedAppend(DiskFile cached, DiskFile direct, long position) {
    this.cached = cached;
    this.direct = direct;
    start = (int) (position % direct.alignment());
    origin = position - start;
    buffer = scratch.take(start);
  }

  @Override
  public void write(long position, ByteBuffer bytes) {
    int end = buffer.limit();
    Invariants.check(position == origin + end, "an append has no gaps", position);
    buffer = scratch.grow(buffer, end, end + bytes.remaining());
    buffer.put(end, bytes, bytes.position(), bytes.remaining());
  }

  /** Writes in the file's order, so that a reader never caches a hole that is filled later. */
  public void finish() throws IOException {
    int end = buffer.limit();
    int pagesFrom = start == 0 ? 0 : Math.min(direct.alignment(), end);
    int pagesTo = Math.max(end - end % direct.alignment(), pagesFrom);
    writePart(cached, start, pagesFrom);
    writePart(direct, pagesFrom, pagesTo);
    writePart(cached, pagesTo, end);
  }

  private void writePart(DiskFile file, int from, int to) throws IOException {
    if (from < to) {
      file.write(origin + from, buffer.slice(from, to - from));
    }
  }
}
