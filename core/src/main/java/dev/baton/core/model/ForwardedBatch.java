package dev.baton.core.model;

import dev.baton.core.proto.Forwarded;
import dev.baton.core.proto.KafkaBatch;
import dev.baton.core.proto.Records;

/** Names an idempotent batch as Kafka does, which stores one batch of each name at most. */
public record ForwardedBatch(long producerId, int producerEpoch, int firstSequence) {
  public static ForwardedBatch of(Forwarded it) {
    return new ForwardedBatch(it.getProducerId(), it.getProducerEpoch(), it.getFirstSequence());
  }

  public static ForwardedBatch of(KafkaBatch it) {
    return new ForwardedBatch(it.getProducerId(), it.getProducerEpoch(), it.getFirstSequence());
  }

  public static ForwardedBatch of(Records it) {
    return new ForwardedBatch(it.getProducerId(), it.getProducerEpoch(), it.getFirstSequence());
  }

  public Forwarded.Builder toProto() {
    return Forwarded.newBuilder()
        .setProducerId(producerId)
        .setProducerEpoch(producerEpoch)
        .setFirstSequence(firstSequence);
  }
}
