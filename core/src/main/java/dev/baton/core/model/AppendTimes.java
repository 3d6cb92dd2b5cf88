package dev.baton.core.model;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Scheduled;
import java.nio.ByteBuffer;

/**
 * Kafka's {@code LogAppendTime}. A flag in a batch's header gives all its records the header's
 * highest timestamp, so the records themselves stay as they were sent.
 */
public final class AppendTimes {
  public static final long NONE = -1;

  // Places in a Kafka batch's header.
  private static final int ATTRIBUTES = BatchHeaders.ATTRIBUTES;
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
    BatchHeaders.writeChecksum(bytes);
    return UnsafeByteOperations.unsafeWrap(bytes);
  }
}
