package dev.baton.kafka.produce;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.baton.core.model.ScheduleHorizon;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.utils.internals.ByteUtils;

/**
 * Checks the records of one batch where they lie, by the rules of Kafka's {@code DefaultRecord},
 * which would make half a dozen objects for each.
 */
final class RecordScanner {
  private static final byte[] SCHEDULE_HEADER = ScheduleHorizon.HEADER.getBytes(US_ASCII);

  private final Fingerprint fingerprint = new Fingerprint();
  private long baseTimestamp;
  private int scanned;
  private long minTimestamp;
  private long maxTimestamp;
  private int largestRecordBytes;
  private boolean hasScheduled;
  private boolean hasKeyless;
  private int mostHeaders;

  void startBatch(long timestampOfBase) {
    baseTimestamp = timestampOfBase;
    scanned = 0;
    minTimestamp = Long.MAX_VALUE;
    maxTimestamp = -1;
    largestRecordBytes = 0;
    hasScheduled = false;
    hasKeyless = false;
    mostHeaders = 0;
    fingerprint.reset();
  }

  /** Some clients leave the highest timestamp in the batch's header unset. */
  long maxTimestamp() {
    return maxTimestamp;
  }

  /** Of the records that have a timestamp. */
  long minTimestamp() {
    return minTimestamp;
  }

  int largestRecordBytes() {
    return largestRecordBytes;
  }

  boolean hasScheduled() {
    return hasScheduled;
  }

  boolean hasKeyless() {
    return hasKeyless;
  }

  /** On any one record. */
  int mostHeaders() {
    return mostHeaders;
  }

  int fingerprint() {
    return fingerprint.value();
  }

  /** Moves past the next record's body, which is said to have this size, in a heap buffer. */
  void scan(ByteBuffer in, int bodyBytes) {
    int start = in.position();
    try {
      scanFields(in);
    } catch (BufferUnderflowException | IllegalArgumentException e) {
      throw new InvalidRecordException("Record " + scanned + " has an invalid structure", e);
    }
    if (in.position() - start != bodyBytes) {
      throw new InvalidRecordException(
          "Record %d has %d bytes, not %d".formatted(scanned, in.position() - start, bodyBytes));
    }
    largestRecordBytes = Math.max(largestRecordBytes, bodyBytes);
    scanned++;
  }

  private void scanFields(ByteBuffer in) {
    in.get(); // Attributes, which are unused.
    long timestamp = baseTimestamp + ByteUtils.readVarlong(in);
    minTimestamp = timestamp == -1 ? minTimestamp : Math.min(minTimestamp, timestamp);
    maxTimestamp = Math.max(maxTimestamp, timestamp);
    int offset = ByteUtils.readVarint(in);
    if (offset != scanned) {
      throw new InvalidRecordException("Record " + scanned + " has offset " + offset);
    }
    hasKeyless |= addToFingerprint(in) < 0; // The key.
    addToFingerprint(in); // The value.
    int headers = ByteUtils.readVarint(in);
    if (headers < 0) {
      throw new InvalidRecordException("Record " + scanned + " has " + headers + " headers");
    }
    mostHeaders = Math.max(mostHeaders, headers);
    for (; headers > 0; headers--) {
      int keyBytes = skipField(in);
      if (keyBytes < 0) {
        throw new InvalidRecordException("Record " + scanned + " has a header with no key");
      }
      int end = in.arrayOffset() + in.position();
      hasScheduled |=
          Arrays.equals(
              in.array(), end - keyBytes, end, SCHEDULE_HEADER, 0, SCHEDULE_HEADER.length);
      skipField(in);
    }
  }

  /** Gives the field's length, or -1 for null. */
  private int addToFingerprint(ByteBuffer in) {
    int length = skipField(in);
    fingerprint.add(in.array(), in.arrayOffset() + in.position() - length, length);
    return length;
  }

  /** Gives its length, or -1 for null. */
  private static int skipField(ByteBuffer in) {
    int length = Math.max(ByteUtils.readVarint(in), -1);
    if (length > in.remaining()) {
      throw new BufferUnderflowException();
    }
    in.position(in.position() + Math.max(length, 0));
    return length;
  }
}
