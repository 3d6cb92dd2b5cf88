package dev.baton.adopt.importer;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.baton.core.model.Adoptions;
import dev.baton.core.model.BatchLimit;
import dev.baton.core.model.Digests;
import dev.baton.core.proto.KafkaBatch;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.errors.UnsupportedForMessageFormatException;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.Records;

/** Puts the batches of a fetch into the form that the log takes. It reads only their headers. */
final class KafkaBatches {
  private static final long MAX_BATCH_BYTES = BatchLimit.of(Runtime.getRuntime().maxMemory());

  private KafkaBatches() {}

  /**
   * Throws a {@code KafkaException} if a batch is damaged, too large, or from before Kafka 0.11.
   */
  static List<KafkaBatch> of(Records records) {
    var batches = new ArrayList<KafkaBatch>();
    records.batches().forEach(batch -> batches.add(of(batch)));
    return batches;
  }

  private static KafkaBatch of(RecordBatch batch) {
    if (batch.magic() != RecordBatch.MAGIC_VALUE_V2) {
      throw new UnsupportedForMessageFormatException(
          "the batch that ends at offset %d has message format %d, and Baton stores only format 2"
              .formatted(batch.lastOffset(), batch.magic()));
    }
    if (batch.sizeInBytes() > MAX_BATCH_BYTES) {
      throw new RecordTooLargeException(
          Adoptions.tooLarge(batch.baseOffset(), batch.sizeInBytes(), MAX_BATCH_BYTES));
    }
    batch.ensureValid();
    KafkaBatch.Builder copy =
        KafkaBatch.newBuilder()
            .setBaseOffset(batch.baseOffset())
            .setCount((int) (batch.nextOffset() - batch.baseOffset()))
            .setLeaderEpoch(batch.partitionLeaderEpoch())
            .setMaxTimestamp(batch.maxTimestamp())
            .setHasHoles(batch.countOrNull() < batch.nextOffset() - batch.baseOffset())
            .setTransactional(batch.isTransactional());
    if (batch.hasProducerId()) {
      copy.setProducerId(batch.producerId())
          .setProducerEpoch(batch.producerEpoch())
          .setFirstSequence(batch.baseSequence());
    }
    if (batch.countOrNull() > 0) {
      var bytes = ByteBuffer.allocate(batch.sizeInBytes());
      batch.writeTo(bytes);
      ByteString payload = UnsafeByteOperations.unsafeWrap(bytes.array());
      copy.setPayload(payload).setChecksum(Digests.checksum(payload));
    }
    return copy.build();
  }
}
