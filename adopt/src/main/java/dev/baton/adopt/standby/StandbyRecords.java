package dev.baton.adopt.standby;

import dev.baton.core.proto.Batch;
import dev.baton.core.proto.KafkaBatch;
import dev.baton.kafka.produce.BatchHeader;
import dev.baton.kafka.wire.OutgoingRecords;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * The batches of one answer to a Kafka broker.
 *
 * <p>A broker learns producers' sequences only from headers. So each producer's last batch goes out
 * with all its offsets, as Kafka's cleaner leaves it, though Baton has compacted or deleted it.
 */
final class StandbyRecords {
  private final long fromOffset;
  private final int maxBytes;
  private final Deque<KafkaBatch> headers;
  private final ByteBuffer out;
  private int leaderEpoch;
  private boolean isFull;

  /** Takes {@code Broker.emptyBatches}, and the size of the stored batches that will be added. */
  StandbyRecords(
      long fromOffset, int lastEpoch, int maxBytes, List<KafkaBatch> headers, int storedBytes) {
    this.fromOffset = fromOffset;
    this.maxBytes = maxBytes;
    this.headers = new ArrayDeque<>(headers);
    leaderEpoch = Math.max(lastEpoch, 0);
    int empties = Math.min(headers.size(), maxBytes / BatchHeader.BYTES + 2);
    out = ByteBuffer.allocate(storedBytes + empties * BatchHeader.BYTES);
  }

  void add(Batch stored) {
    long endOffset = stored.getBaseOffset() + stored.getCount();
    addEmpty(endOffset - 1, stored.getMaxTimestamp());
    if (isFull) {
      return;
    }
    int start = out.position();
    OutgoingRecords.write(stored, out);
    leaderEpoch = stored.getLeaderEpoch();
    boolean hasHeader = !headers.isEmpty() && headers.getFirst().getBaseOffset() < endOffset;
    long firstEnd = hasHeader ? endOf(headers.removeFirst()) : endOffset;
    if (firstEnd > endOffset) {
      extend(out.slice(start, out.position() - start), firstEnd);
    }
    keepIfItFits(start, firstEnd);
  }

  /** Adds the batches up to this offset that have no record left. */
  void addEmpty(long toOffset, long timestamp) {
    while (!isFull && !headers.isEmpty() && endOf(headers.getFirst()) <= toOffset) {
      KafkaBatch batch = headers.removeFirst();
      long baseOffset = Math.max(batch.getBaseOffset(), fromOffset);
      int sequence =
          DefaultRecordBatch.incrementSequence(
              batch.getFirstSequence(), (int) (baseOffset - batch.getBaseOffset()));
      leaderEpoch = Math.max(leaderEpoch, batch.getLeaderEpoch());
      int start = out.position();
      DefaultRecordBatch.writeEmptyHeader(
          out,
          RecordBatch.MAGIC_VALUE_V2,
          batch.hasProducerId() ? batch.getProducerId() : RecordBatch.NO_PRODUCER_ID,
          batch.hasProducerId() ? (short) batch.getProducerEpoch() : RecordBatch.NO_PRODUCER_EPOCH,
          batch.hasProducerId() ? sequence : RecordBatch.NO_SEQUENCE,
          baseOffset,
          endOf(batch) - 1,
          leaderEpoch,
          TimestampType.CREATE_TIME,
          timestamp,
          /* isTransactional= */ false,
          /* isControlRecord= */ false);
      keepIfItFits(start, endOf(batch));
    }
  }

  MemoryRecords finish() {
    return MemoryRecords.readableRecords(out.flip());
  }

  /** Kafka puts an answer into one segment, whose offsets must lie within an int of its first. */
  private void keepIfItFits(int start, long endOffset) {
    if (start > 0
        && (out.position() > maxBytes || endOffset - out.getLong(0) > Integer.MAX_VALUE)) {
      out.position(start);
      isFull = true;
    }
  }

  private static void extend(ByteBuffer bytes, long endOffset) {
    RecordBatch batch = MemoryRecords.readableRecords(bytes).firstBatch();
    var header = new BatchHeader(bytes);
    header.describe(
        batch.countOrNull(),
        (int) (endOffset - 1 - batch.baseOffset()),
        batch.maxTimestamp(),
        batch.compressionType());
    header.seal();
  }

  private static long endOf(KafkaBatch batch) {
    return batch.getBaseOffset() + batch.getCount();
  }
}
