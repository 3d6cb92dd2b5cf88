package dev.baton.core.model;

import dev.baton.core.proto.KafkaBatch;

/**
 * The producer ids that a fronted partition's batches have in Kafka. During a hold Kafka does not
 * see the producers' sequences go on, so after a return it would refuse their next batches. They
 * then get ids that it does not know: the number of returns goes above the bits that ids use.
 *
 * @param returns how often the partition has gone back to Kafka
 */
public record ForwardedIds(int returns) {
  /** More would run into the ids of {@link SplitBatches}. */
  public static final int MAX_RETURNS = 1_023;

  private static final int ID_BITS = 52;

  public long inKafka(long id) {
    return id + ((long) returns << ID_BITS);
  }

  /** Whether Baton has sent the batch to Kafka. */
  public boolean isOwn(KafkaBatch batch) {
    return batch.hasProducerId()
        && Adoptions.isBatonsProducer(batch.getProducerId())
        && batch.getProducerId() >> ID_BITS <= returns;
  }

  /**
   * What the copy takes for a batch in Kafka's log. One that was sent before the last return has
   * come late, and was never acknowledged. Its retry may be stored, so it only uses its offsets up.
   */
  public KafkaBatch inBaton(KafkaBatch batch) {
    if (returns == 0 || !isOwn(batch)) {
      return batch;
    }
    if (batch.getProducerId() >> ID_BITS < returns) {
      return batch.toBuilder().clearProducerId().clearPayload().clearChecksum().build();
    }
    long id = batch.getProducerId() - inKafka(0);
    KafkaBatch.Builder own = batch.toBuilder().setProducerId(id);
    if (!batch.getPayload().isEmpty()) {
      own.setPayload(
          BatchHeaders.withProducer(
              batch.getPayload(), id, batch.getProducerEpoch(), batch.getFirstSequence()));
      own.setChecksum(Digests.checksum(own.getPayload()));
    }
    return own.build();
  }
}
