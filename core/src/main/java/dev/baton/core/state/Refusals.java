package dev.baton.core.state;

import static java.util.Objects.requireNonNull;

import dev.baton.core.codec.RecordsView;
import dev.baton.core.model.Hot;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.Refusal;
import dev.baton.core.proto.Refuse;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The idempotent batches whose producers may have been told "not stored, and never will be".
 *
 * <p>Such a producer gives the batch up, or sends its records again under other numbers. Yet a copy
 * that it sent earlier may lie in a paused node, and be forwarded at any time. So a refusal is
 * logged before it is given, and from then on the batch is stored only if it proves that it was
 * sent later: it must bring the index of that entry. A port learns the index from a reply, and
 * attaches it only when the connection that got that reply sends the batch again.
 *
 * <p>Each producer has one span of sequences, which also covers its earlier epochs. Covering too
 * much costs a batch one retry.
 */
final class Refusals {
  @Hot private final Map<Long, Refusal> byProducer = new TreeMap<>();

  Refusals(List<Refusal> stored) {
    stored.forEach(this::put);
  }

  /** By rising producer id. */
  Collection<Refusal> all() {
    return byProducer.values();
  }

  @Nullable Refusal of(long id) {
    return byProducer.get(id);
  }

  void put(Refusal refusal) {
    byProducer.put(refusal.getProducerId(), refusal);
  }

  int size() {
    return byProducer.size();
  }

  void add(Refuse batch, long index, long activeAt) {
    int sequence = batch.getFirstSequence();
    Refusal known = byProducer.get(batch.getProducerId());
    Refusal.Builder span = known == null ? Refusal.newBuilder() : known.toBuilder();
    if (known == null || known.getEpoch() < batch.getProducerEpoch()) {
      span.setProducerId(batch.getProducerId())
          .setEpoch(batch.getProducerEpoch())
          .setLowestSequence(sequence)
          .setHighestSequence(sequence);
    } else if (known.getEpoch() == batch.getProducerEpoch()) {
      if (Sequences.precedes(sequence, known.getLowestSequence())) {
        span.setLowestSequence(sequence);
      } else if (Sequences.precedes(known.getHighestSequence(), sequence)) {
        span.setHighestSequence(sequence);
      }
    }
    byProducer.put(
        batch.getProducerId(),
        span.setIndex(index).setActiveAt(activeAt).clearFingerprint().build());
  }

  /**
   * A stand-in has got a copy of the row in which this batch is about to be stored. It takes that
   * row's refusals along, and must not store another copy of the batch.
   */
  void fork(long id, long standIn, RecordsView batch, long index, long activeAt) {
    Refusal known = byProducer.get(id);
    byProducer.remove(standIn);
    if (known != null) {
      put(known.toBuilder().setProducerId(standIn).build());
    }
    var copies = Refuse.newBuilder().setProducerId(standIn).setProducerEpoch(batch.producerEpoch);
    add(copies.setFirstSequence(batch.firstSequence).build(), index, activeAt);
    if (known == null) {
      put(requireNonNull(of(standIn)).toBuilder().setFingerprint(batch.fingerprint).build());
    }
  }

  /** The retriable answer for a batch that may be an earlier copy of a refused one, or null. */
  @Nullable Reply bar(long id, int epoch, int sequence, int fingerprint, long sentAfterIndex) {
    Refusal refusal = byProducer.isEmpty() ? null : byProducer.get(id);
    if (refusal == null
        || sentAfterIndex >= refusal.getIndex()
        || epoch > refusal.getEpoch()
        || (refusal.getFingerprint() != 0 && refusal.getFingerprint() != fingerprint)) {
      return null;
    }
    if (epoch == refusal.getEpoch()
        && (Sequences.precedes(sequence, refusal.getLowestSequence())
            || Sequences.precedes(refusal.getHighestSequence(), sequence))) {
      return null;
    }
    return Replies.of(
            Status.NOT_YET, "a batch with this sequence was refused, and this may be an old copy")
        .toBuilder()
        .setRefusedAtIndex(refusal.getIndex())
        .build();
  }

  /** Once the producer is past its refused batches, its sequences alone keep their copies out. */
  void onStored(long id, int epoch, int nextSequence) {
    Refusal refusal = byProducer.isEmpty() ? null : byProducer.get(id);
    if (refusal != null
        && (epoch > refusal.getEpoch()
            || (epoch == refusal.getEpoch()
                && Sequences.precedes(refusal.getHighestSequence(), nextSequence)))) {
      byProducer.remove(id);
    }
  }

  /** Gives the last epoch in which the producer was refused, or -1. */
  int remove(long id) {
    Refusal refusal = byProducer.remove(id);
    return refusal == null ? -1 : refusal.getEpoch();
  }
}
