package dev.baton.core.service;

import dev.baton.core.model.ForwardedIds;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.KafkaBatch;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import dev.baton.core.state.DataContent;
import dev.baton.core.state.ProducerTable;
import java.util.HashMap;
import java.util.Map;

/**
 * Finds the batches of one fetch that a fronted partition has already. Kafka stores a batch twice
 * only under two {@link ForwardedIds}, as when a forwarded copy is delayed past a cut and a return.
 */
final class RepeatedBatches {
  private final DataContent data;

  /** By producer, the last new batch of this fetch. */
  private final Map<Long, KafkaBatch> latest = new HashMap<>();

  RepeatedBatches(DataContent data) {
    this.data = data;
  }

  /** Call it in the log's order, with producers' own ids. An ended epoch counts as a repeat. */
  boolean isRepeat(KafkaBatch batch) {
    KafkaBatch before = latest.get(batch.getProducerId());
    if (isInCopy(batch) || (before != null && !isLater(batch, before))) {
      return true;
    }
    latest.put(batch.getProducerId(), batch);
    return false;
  }

  private boolean isInCopy(KafkaBatch batch) {
    Reply verdict =
        data.verdictOn(
            Records.newBuilder()
                .setProducerId(batch.getProducerId())
                .setProducerEpoch(batch.getProducerEpoch())
                .setFirstSequence(batch.getFirstSequence())
                .setCount(batch.getCount())
                .setFingerprint(batch.getFingerprint())
                .build());
    return verdict != null
        && (Replies.isOk(verdict) || verdict.getStatus() == Status.STALE_PRODUCER_EPOCH);
  }

  private static boolean isLater(KafkaBatch batch, KafkaBatch before) {
    return batch.getProducerEpoch() == before.getProducerEpoch()
        ? ProducerTable.precedes(before.getFirstSequence(), batch.getFirstSequence())
        : batch.getProducerEpoch() > before.getProducerEpoch();
  }
}
