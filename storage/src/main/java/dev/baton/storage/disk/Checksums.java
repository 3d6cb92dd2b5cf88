package dev.baton.storage.disk;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** CRC-32C, as every file uses it. */
public final class Checksums {
  public static final int BYTES = Integer.BYTES;

  private Checksums() {}

  /** Covers the remaining bytes, and leaves the buffer as it was. */
  public static int of(ByteBuffer bytes) {
    var crc = new CRC32C();
    crc.update(bytes.duplicate());
    return (int) crc.getValue();
  }

  /**
   * Ends a structure that starts at index 0 with its checksum, and flips the buffer.
   *
   * @param salt says where the structure belongs, so that a stale or misplaced one is not believed
   */
  public static ByteBuffer seal(ByteBuffer filled, long salt) {
    return filled.putInt(salted(filled.slice(0, filled.position()), salt)).flip();
  }

  /** Whether the buffer starts with a whole sealed structure of this size. */
  public static boolean isSealed(ByteBuffer bytes, int size, long salt) {
    return bytes.limit() >= size
        && bytes.getInt(size - BYTES) == salted(bytes.slice(0, size - BYTES), salt);
  }

  private static int salted(ByteBuffer bytes, long salt) {
    var crc = new CRC32C();
    crc.update(ByteBuffer.allocate(Long.BYTES).putLong(0, salt));
    crc.update(bytes);
    return (int) crc.getValue();
  }
}
