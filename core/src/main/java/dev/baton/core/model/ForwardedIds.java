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

  /** Whether the batch has an id that Baton has given it, or its producer. */
  public boolean isOwn(KafkaBatch batch) {
    return batch.hasProducerId()
        && Adoptions.isBatonsProducer(batch.getProducerId())
        && batch.getProducerId() >> ID_BITS <= returns;
  }

  /** The same, and no return has put that id out of use. */
  public boolean isCurrent(KafkaBatch batch) {
    return isOwn(batch) && batch.getProducerId() >> ID_BITS == returns;
  }

  /** The batch under its producer's own id. */
  public KafkaBatch inBaton(KafkaBatch batch) {
    long id = batch.getProducerId() % (1L << ID_BITS);
    if (id == batch.getProducerId() || !isOwn(batch)) {
      return batch;
    }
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
