package dev.baton.core.service;

import dev.baton.core.leg.Leadership;
import dev.baton.core.model.FeatureLevel;
import dev.baton.core.model.ProducerOwners;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Refuse;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import java.util.function.Consumer;

/**
 * The one way in which a leader refuses a batch for good. For an idempotent batch the refusal is
 * logged first, so that it binds every copy that is still on its way, under any later leader.
 */
final class BatchRefusals {

  private final Leadership term;
  private final ProducerAdmission admission;

  BatchRefusals(Leadership term, ProducerAdmission admission) {

    this.term = term;
    this.admission = admission;
  }

  /**
   * Answers with the verdict once that is true. If the log shows by then that the batch is stored,
   * or that the gap for which it is {@code OUT_OF_SEQUENCE} has closed, the answer is the fold's.
   */
  void refuse(Records batch, Reply verdict, Consumer<Reply> done) {
    if (!batch.hasProducerId()) {
      done.accept(verdict);
      return;
    }
    Reply noRoom = admission.refusal(batch.getProducerId(), batch.getProducerEpoch());
    if (noRoom != null) {
      done.accept(noRoom);
      return;
    }
    var entry =
        Refuse.newBuilder()
            .setProducerId(batch.getProducerId())
            .setProducerEpoch(batch.getProducerEpoch())
            .setFirstSequence(batch.getFirstSequence())
            .setCount(batch.getCount())
            .setFingerprint(batch.getFingerprint())
            .setForGap(verdict.getStatus() == Status.OUT_OF_SEQUENCE)
            .setTransactional(batch.hasTransactional())
            .setOwner(batch.getOwner())
            .setElapsedMs(admission.takeElapsedMs());
    term.propose(
        Entry.newBuilder().setFeatureLevel(levelOf(batch)).setRefuse(entry),
        reply ->
            done.accept(
                reply.getStatus() == Status.REFUSED
                    ? verdict.toBuilder().setRefusedAtIndex(reply.getRefusedAtIndex()).build()
                    : reply));
  }

  private static int levelOf(Records batch) {
    if (batch.getOwner() != ProducerOwners.NONE) {
      return FeatureLevel.OWNED_PRODUCERS;
    }
    return batch.hasTransactional() ? FeatureLevel.TRANSACTIONS : FeatureLevel.PROOFS;
  }
}
