package dev.baton.adopt.importer;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.baton.core.model.Adoptions;
import dev.baton.core.model.BatchLimit;
import dev.baton.core.model.Digests;
import dev.baton.core.proto.KafkaBatch;
import dev.baton.kafka.memory.ProcessMemory;
import dev.baton.kafka.produce.Fingerprint;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.errors.UnsupportedForMessageFormatException;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.Records;

/** Puts the batches of a fetch into the form that the log takes. */
final class KafkaBatches {
  private static final long MAX_BATCH_BYTES = BatchLimit.of(ProcessMemory.PLAN.heapBytes());

  private KafkaBatches() {}

  /**
   * Throws a {@code KafkaException} if a batch is damaged, too large, or from before Kafka 0.11.
   */
  static List<KafkaBatch> of(Records records) {
    var batches = new ArrayList<KafkaBatch>();
    records.batches().forEach(batch -> batches.add(of(batch)));
    return batches;
  }

  /**
   * The same for the batches of a cut. Kafka refuses those that it has stored and not yet
   * acknowledged, and kafkajs may then send other records under their sequences. Without their
   * fingerprints, those would pass for retries. It expands them, which history cannot afford.
   */
  static List<KafkaBatch> withFingerprints(Records records, LongPredicate ofProducer) {
    var batches = new ArrayList<KafkaBatch>();
    records
        .batches()
        .forEach(
            batch ->
                batches.add(
                    ofProducer.test(batch.producerId())
                        ? withFingerprint(of(batch), batch)
                        : of(batch)));
    return batches;
  }

  private static KafkaBatch withFingerprint(KafkaBatch copy, RecordBatch batch) {
    if (!copy.hasProducerId() || copy.getHasHoles() || batch.isControlBatch()) {
      return copy;
    }
    try {
      long maxRecordBytes = Math.min(MAX_BATCH_BYTES, BatchLimit.MAX_BYTES);
      return copy.toBuilder().setFingerprint(Fingerprint.of(batch, maxRecordBytes)).build();
    } catch (RuntimeException _) {
      return copy; // Kafka has it, so it must be copied. Its retry is then known by its sequence.
    }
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
