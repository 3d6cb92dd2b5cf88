package dev.baton.kafka.produce;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.errors.InvalidTimestampException;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * The header of a Kafka record batch, at the start of a heap buffer.
 *
 * <pre>
 * baseOffset:8 length:4 leaderEpoch:4 magic:1 crc:4 attributes:2 lastOffsetDelta:4 baseTimestamp:8
 * maxTimestamp:8 producerId:8 producerEpoch:2 baseSequence:4 count:4
 * </pre>
 */
public record BatchHeader(ByteBuffer bytes) {
  public static final int BYTES = DefaultRecordBatch.RECORD_BATCH_OVERHEAD;

  private static final int LENGTH = 8;
  private static final int LEADER_EPOCH = 12;
  private static final int MAGIC = 16;
  private static final int CRC = 17;
  private static final int ATTRIBUTES = 21;
  private static final int LAST_OFFSET_DELTA = 23;
  private static final int BASE_TIMESTAMP = 27;
  private static final int MAX_TIMESTAMP = 35;
  private static final int PRODUCER_ID = 43;
  private static final int PRODUCER_EPOCH = 51;
  private static final int BASE_SEQUENCE = 53;
  private static final int COUNT = 57;

  private static final int CODEC_BITS = 0x07;
  private static final int LOG_APPEND_TIME_BIT = 0x08;
  private static final int TRANSACTIONAL_BIT = 0x10;
  private static final int CONTROL_BIT = 0x20;

  /** The smallest message of the oldest format. */
  private static final int MIN_LENGTH = 14;

  /**
   * Throws Kafka's error unless the buffer holds one intact batch that a producer may send, and
   * cuts it to that. As in Kafka, what follows is ignored unless it is another whole batch.
   */
  void check(CRC32C crc) {
    int size = sizeAt(0);
    if (size < 0 || sizeAt(size) > 0) {
      throw new InvalidRecordException("A partition must have exactly one record batch");
    }
    if (bytes.get(MAGIC) != RecordBatch.MAGIC_VALUE_V2) {
      throw new InvalidRecordException("A record batch must have the magic number 2");
    }
    if (size < BYTES) {
      throw new CorruptRecordException("A record batch of " + size + " bytes has no whole header");
    }
    bytes.limit(size);
    crc.reset();
    crc.update(bytes.array(), bytes.arrayOffset() + ATTRIBUTES, size - ATTRIBUTES);
    if ((int) crc.getValue() != bytes.getInt(CRC)) {
      throw new CorruptRecordException("The record batch has a wrong checksum");
    }
    checkFields();
  }

  /** Sets the length and the checksum to those of all that the buffer holds. */
  public void seal() {
    var crc = new CRC32C();
    crc.update(bytes.slice(ATTRIBUTES, bytes.limit() - ATTRIBUTES));
    bytes.putInt(LENGTH, bytes.limit() - LEADER_EPOCH).putInt(CRC, (int) crc.getValue());
  }

  /**
   * Describes the records that compaction has left. Their deltas still count from the old bases.
   */
  public void describe(int count, int lastOffsetDelta, long maxTimestamp, CompressionType codec) {
    bytes.putShort(ATTRIBUTES, (short) ((bytes.getShort(ATTRIBUTES) & ~CODEC_BITS) | codec.id));
    bytes.putInt(COUNT, count).putInt(LAST_OFFSET_DELTA, lastOffsetDelta);
    bytes.putLong(MAX_TIMESTAMP, maxTimestamp);
  }

  CompressionType codec() {
    return CompressionType.forId(bytes.getShort(ATTRIBUTES) & CODEC_BITS);
  }

  public void setCodec(CompressionType codec) {
    bytes.putShort(ATTRIBUTES, (short) ((bytes.getShort(ATTRIBUTES) & ~CODEC_BITS) | codec.id));
  }

  long maxTimestamp() {
    return bytes.getLong(MAX_TIMESTAMP);
  }

  long baseTimestamp() {
    return bytes.getLong(BASE_TIMESTAMP);
  }

  boolean isTransactional() {
    return (bytes.getShort(ATTRIBUTES) & TRANSACTIONAL_BIT) != 0;
  }

  boolean hasProducerId() {
    return producerId() > RecordBatch.NO_PRODUCER_ID;
  }

  long producerId() {
    return bytes.getLong(PRODUCER_ID);
  }

  short producerEpoch() {
    return bytes.getShort(PRODUCER_EPOCH);
  }

  int baseSequence() {
    return bytes.getInt(BASE_SEQUENCE);
  }

  int count() {
    return bytes.getInt(COUNT);
  }

  /** Of the batch that starts there, or -1 if the buffer ends first. */
  private int sizeAt(int start) {
    int left = bytes.limit() - start;
    if (left < LEADER_EPOCH) {
      return -1;
    }
    int length = bytes.getInt(start + LENGTH);
    if (length < MIN_LENGTH) {
      throw new CorruptRecordException("A record batch cannot have the length " + length);
    }
    byte magic = left > MAGIC ? bytes.get(start + MAGIC) : 0;
    if (magic < 0 || magic > RecordBatch.MAGIC_VALUE_V2) {
      throw new CorruptRecordException("A record batch cannot have the magic number " + magic);
    }
    return length > left - LEADER_EPOCH ? -1 : LEADER_EPOCH + length;
  }

  private void checkFields() {
    int attributes = bytes.getShort(ATTRIBUTES);
    if (isTransactional() && !hasProducerId()) {
      throw new InvalidRecordException("A transactional batch needs a producer id");
    }
    if ((attributes & CONTROL_BIT) != 0) {
      throw new InvalidRecordException("A producer may not send a control batch");
    }
    if (bytes.getLong(0) != 0) {
      throw new InvalidRecordException("The base offset must be 0, not " + bytes.getLong(0));
    }
    int lastOffset = bytes.getInt(LAST_OFFSET_DELTA);
    if (count() <= 0 || lastOffset != count() - 1) {
      throw new InvalidRecordException(
          "A batch of " + count() + " records cannot end at offset " + lastOffset);
    }
    if (hasProducerId() && (baseSequence() < 0 || producerEpoch() < 0)) {
      throw new InvalidRecordException("A batch with a producer id needs a sequence and an epoch");
    }
    if ((attributes & LOG_APPEND_TIME_BIT) != 0) {
      throw new InvalidTimestampException("A producer may not set the type LogAppendTime");
    }
  }
}
