package dev.baton.storage.journal;

import dev.baton.core.codec.ProtoWriter;
import dev.baton.storage.disk.DiskFile;
import dev.baton.storage.disk.Scratch;
import dev.baton.storage.disk.WrittenBytes;
import dev.baton.storage.disk.WrittenBytes.Kind;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Adds frames to one of the journal's files. They go past the page cache, as they are seldom read.
 *
 * <p>Such writes are of whole sectors, and frames are not. So each write repeats what its first
 * sector already holds, as writing back a page would, and fills its last with zeros.
 */
final class FrameWriter implements Closeable {
  private final JournalFile target;
  private final DiskFile file;
  private final Scratch scratch;
  private final WrittenBytes written;

  /** Starts with the bytes from the last boundary of a sector up to the file position. */
  private final byte[] lastSector;

  private final byte[] zeros;
  private long filePosition;

  FrameWriter(JournalFolder folder, JournalFile target, long filePosition, Scratch scratch)
      throws IOException {
    this.target = target;
    this.filePosition = filePosition;
    this.scratch = scratch;
    written = folder.written();
    file = folder.openDirect(target.number());
    lastSector = new byte[file.alignment()];
    zeros = new byte[file.alignment()];
    try (DiskFile cached = folder.open(target)) {
      cached.read(filePosition - repeatedBytes(), ByteBuffer.wrap(lastSector));
    }
  }

  JournalFile target() {
    return target;
  }

  long filePosition() {
    return filePosition;
  }

  /** Writes a frame and syncs it, and gives the size of its body. */
  int append(long position, List<ProtoWriter> parts) throws IOException {
    int bodyBytes = 0;
    for (int i = 0; i < parts.size(); i++) {
      bodyBytes += parts.get(i).size();
    }
    int start = repeatedBytes();
    int end = start + Frame.HEADER_BYTES + bodyBytes;
    int padding = Math.floorMod(-end, lastSector.length);
    ByteBuffer sectors = scratch.take(end + padding);
    sectors.put(0, lastSector, 0, start).put(end, zeros, 0, padding);
    Frame.encode(sectors.slice(start, end - start), position, parts, target.salt(filePosition));
    file.write(filePosition - start, sectors);
    file.sync();
    written.add(Kind.PADDING, end + padding - bodyBytes);
    filePosition += Frame.HEADER_BYTES + bodyBytes;
    sectors.get(sectors.limit() - lastSector.length, lastSector);
    return bodyBytes;
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private int repeatedBytes() {
    return (int) (filePosition % lastSector.length);
  }
}
