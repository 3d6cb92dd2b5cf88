package dev.baton.kafka.produce;

import dev.baton.kafka.wire.StoredRecords;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * Tells a retry from other records under the same sequence. It covers only keys and values, as
 * clients that encode a retry anew may change its timestamps, headers and compression.
 *
 * <p>Fingerprints are stored, so this must never change: the CRC32C of each record's key and then
 * its value, each after the low byte of its length, which is -1 for null.
 */
public final class Fingerprint {
  private final CRC32C crc = new CRC32C();

  Fingerprint() {}

  /** Expands one record at a time, as the whole may be larger than the heap. */
  static int of(RecordBatch batch) {
    return of(batch, Long.MAX_VALUE);
  }

  /** See {@link StoredRecords#next(long)}. */
  public static int of(RecordBatch batch, long maxRecordBytes) {
    var fingerprint = new Fingerprint();
    try (var records = new StoredRecords(batch)) {
      while (records.next(maxRecordBytes)) {
        fingerprint.add(records.key());
        fingerprint.add(records.value());
      }
    }
    return fingerprint.value();
  }

  void reset() {
    crc.reset();
  }

  /** A record's key and then its value, whose length is -1 for null. */
  void add(byte[] bytes, int offset, int length) {
    crc.update(length);
    if (length > 0) {
      crc.update(bytes, offset, length);
    }
  }

  int value() {
    return (int) crc.getValue();
  }

  private void add(@Nullable ByteBuffer field) {
    byte[] bytes = field == null ? new byte[0] : Utils.toArray(field);
    add(bytes, 0, field == null ? -1 : bytes.length);
  }
}
