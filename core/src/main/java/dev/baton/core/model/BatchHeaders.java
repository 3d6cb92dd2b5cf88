package dev.baton.core.model;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.baton.core.proto.Marker;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** What a Kafka batch's header says of transactions, and the control batch that ends one. */
public final class BatchHeaders {
  /** A batch's part in a transaction. */
  public enum Kind {
    PLAIN,
    TRANSACTIONAL,
    COMMIT,
    ABORT;

    public boolean isMarker() {
      return this == COMMIT || this == ABORT;
    }
  }

  /** By these Kafka knows a retry. The id is negative for a producer without idempotence. */
  public record Numbers(long producerId, int epoch, int firstSequence) {}

  // Places in the header. The length counts all after it, and the checksum covers all after it.
  private static final int LENGTH = 8;
  private static final int MAGIC = 16;
  private static final int CRC = 17;
  static final int ATTRIBUTES = 21;
  private static final int PRODUCER_EPOCH = 51;
  private static final int FIRST_SEQUENCE = 53;

  private static final byte VERSION = 2;
  private static final int TRANSACTIONAL_BIT = 0x10;
  private static final int CONTROL_BIT = 0x20;

  /** A marker's one record up to its key: length, attributes, two deltas and the key's length. */
  private static final byte[] RECORD_START = {32, 0, 0, 0, 8};

  /** The low byte of the type, in a marker that has no delete horizon. */
  private static final int FRESH_MARKER_TYPE = 69;

  private static final int MARKER_BYTES = 78;

  private BatchHeaders() {}

  public static Kind kindOf(ByteString batch) {
    if (batch.size() < SplitBatches.HEADER_BYTES
        || batch.byteAt(MAGIC) != VERSION
        || (batch.byteAt(ATTRIBUTES + 1) & TRANSACTIONAL_BIT) == 0
        || header(batch).getInt(LENGTH) != batch.size() - LENGTH - Integer.BYTES) {
      return Kind.PLAIN;
    }
    if ((batch.byteAt(ATTRIBUTES + 1) & CONTROL_BIT) == 0) {
      return Kind.TRANSACTIONAL;
    }
    // Kafka's cleaner empties a marker once no record of its transaction is left.
    return batch.size() < MARKER_BYTES
        ? Kind.PLAIN
        : batch.byteAt(markerTypeAt(batch)) == 0 ? Kind.ABORT : Kind.COMMIT;
  }

  /** The fold of feature level 9 reads one fixed byte, and so mistakes some cleaned markers. */
  public static ByteString asReadAtLevel9(ByteString marker) {
    Marker.Builder read = Marker.newBuilder().setCommit(marker.byteAt(FRESH_MARKER_TYPE) != 0);
    read.getTransactionBuilder()
        .setProducerId(producerId(marker))
        .setProducerEpoch(producerEpoch(marker));
    return ByteString.copyFrom(controlBatch(read.build()));
  }

  /** Kafka's cleaner sets a delete horizon, which lengthens the record's timestamp delta. */
  private static int markerTypeAt(ByteString marker) {
    int attributes = skipVarint(marker, SplitBatches.HEADER_BYTES);
    int offsetDelta = skipVarint(marker, attributes + 1);
    int key = skipVarint(marker, skipVarint(marker, offsetDelta));
    return key + Short.BYTES + 1;
  }

  private static int skipVarint(ByteString bytes, int from) {
    int at = from;
    while (bytes.byteAt(at) < 0) {
      at++;
    }
    return at + 1;
  }

  public static long producerId(ByteString batch) {
    return header(batch).getLong(SplitBatches.PRODUCER_AT);
  }

  public static int producerEpoch(ByteString batch) {
    return header(batch).getShort(PRODUCER_EPOCH);
  }

  public static Numbers numbersOf(ByteString batch) {
    return new Numbers(
        producerId(batch), producerEpoch(batch), header(batch).getInt(FIRST_SEQUENCE));
  }

  /** The batch itself if it has these numbers, and else a copy that has them. */
  public static ByteString withProducer(ByteString batch, long id, int epoch, int firstSequence) {
    if (numbersOf(batch).equals(new Numbers(id, epoch, firstSequence))) {
      return batch;
    }
    byte[] copy = batch.toByteArray();
    ByteBuffer.wrap(copy)
        .putLong(SplitBatches.PRODUCER_AT, id)
        .putShort(PRODUCER_EPOCH, (short) epoch)
        .putInt(FIRST_SEQUENCE, firstSequence);
    writeChecksum(copy);
    return UnsafeByteOperations.unsafeWrap(copy);
  }

  /** Sequences wrap. */
  public static int sequenceAfter(int first, int count) {
    return (first + count) & Integer.MAX_VALUE;
  }

  /** Every replica makes these bytes for itself and digests them, so they must never change. */
  public static byte[] controlBatch(Marker marker) {
    int epoch = Math.max(marker.getTransaction().getProducerEpoch(), marker.getNextEpoch());
    byte[] batch = new byte[MARKER_BYTES];
    ByteBuffer.wrap(batch)
        .putLong(/* base offset */ 0)
        .putInt(MARKER_BYTES - LENGTH - Integer.BYTES)
        .putInt(/* leader epoch */ -1)
        .put(VERSION)
        .putInt(/* checksum */ 0)
        .putShort((short) (TRANSACTIONAL_BIT | CONTROL_BIT))
        .putInt(/* last offset delta */ 0)
        .putLong(marker.getAppendTimeMs())
        .putLong(marker.getAppendTimeMs())
        .putLong(marker.getTransaction().getProducerId())
        .putShort((short) Math.min(epoch, Short.MAX_VALUE))
        .putInt(/* base sequence */ -1)
        .putInt(/* records */ 1)
        .put(RECORD_START)
        .putShort(/* key version */ (short) 0)
        .putShort((short) (marker.getCommit() ? 1 : 0))
        .put(/* value length, as a zigzag varint */ (byte) 12)
        .putShort(/* value version */ (short) 0)
        .putInt(marker.getCoordinatorEpoch())
        .put(/* headers */ (byte) 0);
    writeChecksum(batch);
    return batch;
  }

  private static ByteBuffer header(ByteString batch) {
    return batch.asReadOnlyByteBuffer().slice();
  }

  /** A copy with its base offset filled in, which Kafka's checksum does not cover. */
  public static ByteString withBaseOffset(ByteString batch, long offset) {
    return ByteString.copyFrom(ByteBuffer.wrap(batch.toByteArray()).putLong(0, offset));
  }

  static void writeChecksum(byte[] batch) {
    var crc = new CRC32C();
    crc.update(batch, ATTRIBUTES, batch.length - ATTRIBUTES);
    ByteBuffer.wrap(batch).putInt(CRC, (int) crc.getValue());
  }
}
