package dev.baton.storage.journal;

import dev.baton.storage.disk.ReadAhead;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Goes through the whole frames of one file, and passes over whatever lies between them. */
final class FrameScan {
  /** Whole records, and the journal position of the first. */
  record Records(long position, ByteBuffer body) {
    long end() {
      return position + body.limit();
    }

    /** Those between two records' positions, which may be none. */
    Records between(long from, long to) {
      int start = Math.clamp(from - position, 0, body.limit());
      int end = Math.clamp(to - position, start, body.limit());
      return new Records(position + start, body.slice(start, end - start));
    }
  }

  private final ReadAhead bytes;
  private final JournalFile file;
  private long at;

  FrameScan(ReadAhead bytes, JournalFile file, long from) {
    this.bytes = bytes;
    this.file = file;
    at = from;
  }

  /** The next frame's records, which last until the next call, or null at the end. */
  @Nullable Records next() throws IOException {
    for (var found = Frame.find(bytes, file, at);
        found != null;
        found = Frame.find(bytes, file, at)) {
      Frame frame = found.frame();
      at = found.bodyAt();
      ByteBuffer body = bytes.read(at, frame.bodyBytes());
      if (frame.matches(body)) {
        at += frame.bodyBytes();
        return new Records(frame.position(), body);
      }
    }
    return null;
  }
}
