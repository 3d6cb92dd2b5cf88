package dev.baton.storage.journal;

import com.google.protobuf.CodedOutputStream;
import dev.baton.core.proto.JournalRecord;
import dev.baton.storage.disk.Checksums;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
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

  static int bytesOf(JournalRecord record) {
    return Integer.BYTES + record.getSerializedSize();
  }

  /** Fills an empty buffer with a whole frame, and flips it. */
  static ByteBuffer encode(ByteBuffer out, long position, List<JournalRecord> records, long salt)
      throws IOException {
    out.position(HEADER_BYTES);
    for (JournalRecord record : records) {
      out.putInt(record.getSerializedSize());
      CodedOutputStream encoder = CodedOutputStream.newInstance(out);
      record.writeTo(encoder);
      encoder.flush();
    }
    ByteBuffer body = out.slice(HEADER_BYTES, out.position() - HEADER_BYTES);
    ByteBuffer header = out.slice(0, HEADER_BYTES);
    header.putInt(MAGIC).putLong(position).putInt(body.limit()).putInt(Checksums.of(body));
    Checksums.seal(header, salt);
    return out.flip();
  }

  static @Nullable Frame decode(ByteBuffer header, long salt) {
    if (!Checksums.isSealed(header, HEADER_BYTES, salt) || header.getInt() != MAGIC) {
      return null;
    }
    return new Frame(header.getLong(), header.getInt(), header.getInt());
  }

  boolean matches(ByteBuffer body) {
    return body.limit() == bodyBytes && Checksums.of(body) == bodyChecksum;
  }
}
