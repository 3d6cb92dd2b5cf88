package dev.baton.storage.journal;

import dev.baton.core.codec.ProtoWriter;
import dev.baton.storage.disk.Checksums;
import dev.baton.storage.disk.DiskFile;
import dev.baton.storage.disk.ReadAhead;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The header of the records that one write and one sync cover.
 *
 * <pre>magic:4 position:8 bodyBytes:4 bodyCrc:4 crc:4 (length:4 record)*</pre>
 *
 * A frame is written only once the one before it is durable. So a header proves that everything
 * before its position was durable, which is what tells damage from a torn tail.
 *
 * @param position the journal position of the first record; only frames' bodies count towards it
 */
record Frame(long position, int bodyBytes, int bodyChecksum) {
  static final int HEADER_BYTES = 24;
  static final int MAGIC = 0xB470F4A3;

  private static final VarHandle LENGTH =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  private static final int SCAN_BYTES = 4 << 10;

  /** A header, and where its body lies in the file. */
  record Found(Frame frame, long bodyAt) {}

  /** Adds a record to some of a body, and says by how much that has grown. */
  static int addRecord(ProtoWriter body, Consumer<ProtoWriter> record) {
    int start = body.skip(Integer.BYTES);
    record.accept(body);
    LENGTH.set(body.array(), start, body.size() - start - Integer.BYTES);
    return body.size() - start;
  }

  /** Fills an empty buffer with a whole frame. */
  static void encode(ByteBuffer out, long position, List<ProtoWriter> parts, long salt) {
    out.position(HEADER_BYTES);
    parts.forEach(part -> out.put(part.array(), 0, part.size()));
    ByteBuffer body = out.slice(HEADER_BYTES, out.position() - HEADER_BYTES);
    new Frame(position, body.limit(), Checksums.of(body)).seal(out.slice(0, HEADER_BYTES), salt);
  }

  /** Writes this header and its body at a place in a file. */
  void write(ByteBuffer body, DiskFile file, JournalFile target, long at) throws IOException {
    file.write(at, seal(ByteBuffer.allocate(HEADER_BYTES), target.salt(at)));
    file.write(at + HEADER_BYTES, body);
  }

  /** Fills an empty buffer with this header. */
  ByteBuffer seal(ByteBuffer header, long salt) {
    header.putInt(MAGIC).putLong(position).putInt(bodyBytes).putInt(bodyChecksum);
    return Checksums.seal(header, salt);
  }

  static @Nullable Frame decode(ByteBuffer header, long salt) {
    if (!Checksums.isSealed(header, HEADER_BYTES, salt) || header.getInt() != MAGIC) {
      return null;
    }
    return new Frame(header.getLong(), header.getInt(), header.getInt());
  }

  /** The first sound header at or after a place in a file. */
  static @Nullable Found find(ReadAhead bytes, JournalFile file, long from) throws IOException {
    for (long start = from; ; start += SCAN_BYTES) {
      ByteBuffer window = bytes.read(start, SCAN_BYTES + HEADER_BYTES);

      for (int i = 0; i + HEADER_BYTES <= window.limit(); i++) {
        Frame frame =
            window.getInt(i) == MAGIC
                ? decode(window.slice(i, HEADER_BYTES), file.salt(start + i))
                : null;
        if (frame != null) {
          return new Found(frame, start + i + HEADER_BYTES);
        }
      }
      if (window.limit() < SCAN_BYTES + HEADER_BYTES) {
        return null;
      }
    }
  }

  /** Passes over the next record of a body, and gives it. */
  static ByteBuffer nextRecord(ByteBuffer body) {
    int length = body.getInt();
    body.position(body.position() + length);
    return body.slice(body.position() - length, length);
  }

  boolean matches(ByteBuffer body) {
    return body.limit() == bodyBytes && Checksums.of(body) == bodyChecksum;
  }
}
