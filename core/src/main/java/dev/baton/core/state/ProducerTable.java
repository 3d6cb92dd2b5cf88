package dev.baton.core.state;

import dev.baton.core.model.Replies;
import dev.baton.core.proto.DataState;
import dev.baton.core.proto.Producer;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Each idempotent producer's next sequence on one partition, and its latest batches. */
final class ProducerTable {
  /** Kafka's clients keep at most this many batches of a partition in flight. */
  private static final int REMEMBERED_BATCHES = 5;

  /** Sequences wrap, so those within half the range count as ahead and the others as behind. */
  private static final int HALF_RANGE = 1 << 30;

  private final Map<Long, Sequences> producers = new HashMap<>();

  private static final class Sequences {
    final int epoch;
    int next;
    // Newest first. A count of zero marks an unused slot.
    final int[] counts = new int[REMEMBERED_BATCHES];
    final long[] offsets = new long[REMEMBERED_BATCHES];

    Sequences(int epoch) {
      this.epoch = epoch;
    }

    void remember(int count, long offset) {
      System.arraycopy(counts, 0, counts, 1, REMEMBERED_BATCHES - 1);
      System.arraycopy(offsets, 0, offsets, 1, REMEMBERED_BATCHES - 1);
      counts[0] = count;
      offsets[0] = offset;
    }

    /** Clients reuse a first sequence for a batch of another size, so both must match. */
    Reply original(Records retry) {
      int first = next;
      for (int i = 0; i < REMEMBERED_BATCHES && counts[i] > 0; i++) {
        first = wrap(first - counts[i]);
        if (first == retry.getFirstSequence() && counts[i] == retry.getCount()) {
          return Reply.newBuilder().setOffset(offsets[i]).build();
        }
      }
      return mismatch(Status.OUT_OF_SEQUENCE, retry, next);
    }
  }

  ProducerTable(List<Producer> stored) {
    for (Producer producer : stored) {
      var sequences = new Sequences(producer.getEpoch());
      sequences.next = producer.getNextSequence();
      for (int i = 0; i < producer.getCountsCount(); i++) {
        sequences.remember(producer.getCounts(i), producer.getOffsets(i));
      }
      producers.put(producer.getId(), sequences);
    }
  }

  /** Returns the answer for a batch that must not be stored, or null after noting its offset. */
  @Nullable Reply admit(Records batch, long offset) {
    Sequences known = producers.get(batch.getProducerId());
    if (known != null && batch.getProducerEpoch() < known.epoch) {
      return Replies.of(Status.STALE_PRODUCER_EPOCH, "the producer is at epoch " + known.epoch);
    }
    if (known == null || batch.getProducerEpoch() > known.epoch) {
      // Taking any other start would let a second batch in ahead of a first that was delayed.
      if (batch.getFirstSequence() != 0) {
        return mismatch(Status.SEQUENCE_GAP, batch, 0);
      }
      known = new Sequences(batch.getProducerEpoch());
      producers.put(batch.getProducerId(), known);
    }
    int ahead = wrap(batch.getFirstSequence() - known.next);
    if (ahead != 0) {
      return ahead < HALF_RANGE
          ? mismatch(Status.SEQUENCE_GAP, batch, known.next)
          : known.original(batch);
    }
    known.next = wrap(known.next + batch.getCount());
    known.remember(batch.getCount(), offset);
    return null;
  }

  void writeTo(DataState.Builder state) {
    producers.forEach(
        (id, sequences) -> {
          var producer = Producer.newBuilder().setId(id).setEpoch(sequences.epoch);
          for (int i = REMEMBERED_BATCHES - 1; i >= 0; i--) {
            if (sequences.counts[i] > 0) {
              producer.addCounts(sequences.counts[i]).addOffsets(sequences.offsets[i]);
            }
          }
          state.addProducers(producer.setNextSequence(sequences.next));
        });
  }

  private static int wrap(int sequence) {
    return sequence & Integer.MAX_VALUE;
  }

  private static Reply mismatch(Status status, Records batch, int expected) {
    return Replies.of(
        status, "expected sequence " + expected + ", not " + batch.getFirstSequence());
  }
}
