package dev.baton.bench.check;

import java.nio.ByteBuffer;
import java.util.random.RandomGenerator;
import java.util.zip.CRC32C;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * Values that describe themselves, so that none need be kept: a checksum, a {@link Stamp}, then
 * random bytes. The checksum covers the key too.
 */
public final class Payloads {
  public static final int HEADER_BYTES = 32;

  /** A tombstone has what would be its value in this header. */
  public static final String TOMBSTONE_HEADER = "bench-tombstone";

  private Payloads() {}

  public static byte[] write(Stamp stamp, byte[] key, int valueBytes, RandomGenerator random) {
    ByteBuffer value = ByteBuffer.allocate(valueBytes);
    write(value, stamp, key, valueBytes, random);
    return value.array();
  }

  /** Appends a value to the buffer. */
  public static void write(
      ByteBuffer out, Stamp stamp, byte[] key, int valueBytes, RandomGenerator random) {
    ByteBuffer value = out.slice(out.position(), valueBytes);
    out.position(out.position() + valueBytes);
    // The last word may overlap the one before it.
    for (int at = HEADER_BYTES; at < valueBytes; at += Long.BYTES) {
      value.putLong(Math.min(at, valueBytes - Long.BYTES), random.nextLong());
    }
    value
        .putInt(4, stamp.partition())
        .putInt(8, stamp.message())
        .putInt(12, stamp.producer())
        .putLong(16, stamp.dueNanos())
        .putLong(24, stamp.deliverAtEpochMs())
        .putInt(0, checksum(ByteBuffer.wrap(key), value));
  }

  /** Returns null if the key or the value is not as it was written. */
  public static @Nullable Stamp read(byte @Nullable [] key, byte @Nullable [] value) {
    return key == null || value == null ? null : read(ByteBuffer.wrap(key), ByteBuffer.wrap(value));
  }

  /** The same, for a record that may be a tombstone. It uses the buffers up. */
  public static @Nullable Stamp read(
      @Nullable ByteBuffer key, @Nullable ByteBuffer value, Header[] headers) {
    for (Header header : headers) {
      if (header.key().equals(TOMBSTONE_HEADER)) {
        return value == null ? read(key, Utils.wrapNullable(header.value())) : null;
      }
    }
    return read(key, value);
  }

  public static @Nullable Stamp read(ConsumerRecord<byte[], byte[]> record) {
    return read(
        Utils.wrapNullable(record.key()),
        Utils.wrapNullable(record.value()),
        record.headers().toArray());
  }

  /** For buffers that hold nothing else. It uses them up. */
  public static @Nullable Stamp read(@Nullable ByteBuffer key, @Nullable ByteBuffer value) {
    if (key == null || value == null || value.remaining() < HEADER_BYTES) {
      return null;
    }
    return value.getInt(0) == checksum(key, value)
        ? new Stamp(
            value.getInt(4),
            value.getInt(8),
            value.getInt(12),
            value.getLong(16),
            value.getLong(24))
        : null;
  }

  private static int checksum(ByteBuffer key, ByteBuffer value) {
    CRC32C crc = new CRC32C();
    crc.update(key);
    crc.update(value.position(Integer.BYTES));
    return (int) crc.getValue();
  }
}
