package dev.baton.bench.check;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.random.RandomGenerator;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Values that describe themselves, so that none need be kept: a checksum, a {@link Stamp}, then
 * random bytes. The checksum covers the key too.
 */
public final class Payloads {
  public static final int HEADER_BYTES = 32;

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

  private Payloads() {}

  public static byte[] write(Stamp stamp, byte[] key, int valueBytes, RandomGenerator random) {
    byte[] value = new byte[valueBytes];
    // nextBytes would store them one by one. The last word may overlap the one before it.
    for (int at = HEADER_BYTES; at < valueBytes; at += Long.BYTES) {
      LONGS.set(value, Math.min(at, valueBytes - Long.BYTES), random.nextLong());
    }
    ByteBuffer.wrap(value)
        .putInt(4, stamp.partition())
        .putInt(8, stamp.message())
        .putInt(12, stamp.producer())
        .putLong(16, stamp.dueNanos())
        .putLong(24, stamp.deliverAtEpochMs())
        .putInt(0, checksum(key, value));
    return value;
  }

  /** Returns null if the key or the value is not as it was written. */
  public static @Nullable Stamp read(byte @Nullable [] key, byte @Nullable [] value) {
    if (key == null || value == null || value.length < HEADER_BYTES) {
      return null;
    }
    ByteBuffer header = ByteBuffer.wrap(value);
    return header.getInt(0) == checksum(key, value)
        ? new Stamp(
            header.getInt(4),
            header.getInt(8),
            header.getInt(12),
            header.getLong(16),
            header.getLong(24))
        : null;
  }

  private static int checksum(byte[] key, byte[] value) {
    CRC32C crc = new CRC32C();
    crc.update(key);
    crc.update(value, Integer.BYTES, value.length - Integer.BYTES);
    return (int) crc.getValue();
  }
}
