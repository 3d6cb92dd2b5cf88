package dev.baton.core.model;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Scheduled;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * Kafka's {@code LogAppendTime}. A flag in a batch's header gives all its records the header's
 * highest timestamp, so the records themselves stay as they were sent.
 */
public final class AppendTimes {
  public static final long NONE = -1;

  // Places in a Kafka batch's header. The checksum covers all from the attributes on.
  private static final int CRC = 17;
  private static final int ATTRIBUTES = 21;
  private static final int MAX_TIMESTAMP = 35;
  private static final int LOG_APPEND_TIME_BIT = 0x08;

  private AppendTimes() {}

  /** A scheduled record gets the time from which it may appear. */
  public static Records stamp(Records sent, long nowMs) {
    Records.Builder entry = sent.toBuilder().setMaxTimestamp(nowMs);
    if (!sent.getPayload().isEmpty()) {
      entry.setPayload(stamp(sent.getPayload(), nowMs));
      entry.setChecksum(Digests.checksum(entry.getPayload()));
    }
    for (Scheduled.Builder scheduled : entry.getScheduledBuilderList()) {
      scheduled.setTimestamp(Math.max(nowMs, scheduled.getDueMs()));
      scheduled.setPayload(stamp(scheduled.getPayload(), scheduled.getTimestamp()));
      scheduled.setChecksum(Digests.checksum(scheduled.getPayload()));
    }
    return entry.build();
  }

  /** Of a stored batch, or {@link #NONE} if it has its producer's timestamps. */
  public static long of(ByteString batch) {
    ByteBuffer header = batch.asReadOnlyByteBuffer().slice();
    return batch.size() < SplitBatches.HEADER_BYTES
            || (header.getShort(ATTRIBUTES) & LOG_APPEND_TIME_BIT) == 0
        ? NONE
        : header.getLong(MAX_TIMESTAMP);
  }

  private static ByteString stamp(ByteString batch, long timeMs) {
    byte[] bytes = batch.toByteArray();
    ByteBuffer header = ByteBuffer.wrap(bytes).putLong(MAX_TIMESTAMP, timeMs);
    header.putShort(ATTRIBUTES, (short) (header.getShort(ATTRIBUTES) | LOG_APPEND_TIME_BIT));
    var crc = new CRC32C();
    crc.update(bytes, ATTRIBUTES, bytes.length - ATTRIBUTES);
    header.putInt(CRC, (int) crc.getValue());
    return UnsafeByteOperations.unsafeWrap(bytes);
  }
}
