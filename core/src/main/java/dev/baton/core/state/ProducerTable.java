package dev.baton.core.state;

import dev.baton.core.model.Replies;
import dev.baton.core.proto.DataState;
import dev.baton.core.proto.Producer;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Each idempotent producer's next sequence on one partition, and its latest batches.
 *
 * <p>Producers age by weeks of appends. A batch adds one week at most, so a clock that jumps ages
 * nobody by much.
 */
final class ProducerTable {
  /** Kafka's clients keep at most this many batches of a partition in flight. */
  private static final int REMEMBERED_BATCHES = 5;

  /** Sequences wrap, so those within half the range count as ahead and the others as behind. */
  private static final int HALF_RANGE = 1 << 30;

  private static final int MAX_PRODUCERS = 250_000;
  private static final long WEEK_MS = 7 * 24 * 3_600_000L;
  private static final int SHRINK_AFTER_WEEKS = 2;
  private static final int FORGET_AFTER_WEEKS = 26;

  /** Those idle for longest come first. */
  private final SequencedMap<Long, Sequences> producers = new LinkedHashMap<>();

  private int week;
  private long weekStartMs;

  private static final class Sequences {
    final int epoch;
    int next;
    int week;
    // Newest first.
    int[] counts = {};
    long[] offsets = {};

    Sequences(int epoch) {
      this.epoch = epoch;
    }

    void remember(int count, long offset) {
      keep(Math.min(counts.length + 1, REMEMBERED_BATCHES));
      System.arraycopy(counts, 0, counts, 1, counts.length - 1);
      System.arraycopy(offsets, 0, offsets, 1, offsets.length - 1);
      counts[0] = count;
      offsets[0] = offset;
    }

    void keep(int batches) {
      if (batches != counts.length) {
        counts = Arrays.copyOf(counts, batches);
        offsets = Arrays.copyOf(offsets, batches);
      }
    }

    /** Clients reuse a first sequence for a batch of another size, so both must match. */
    Reply original(Records retry) {
      int first = next;
      for (int i = 0; i < counts.length; i++) {
        first = wrap(first - counts[i]);
        if (first == retry.getFirstSequence() && counts[i] == retry.getCount()) {
          return Reply.newBuilder().setOffset(offsets[i]).build();
        }
      }
      return mismatch(Status.OUT_OF_SEQUENCE, retry, next);
    }
  }

  ProducerTable(DataState state) {
    week = state.getWeek();
    weekStartMs = state.getWeekStartMs();
    for (Producer producer : state.getProducersList()) {
      var sequences = new Sequences(producer.getEpoch());
      sequences.next = producer.getNextSequence();
      sequences.week = producer.getWeek();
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
    }
    int ahead = wrap(batch.getFirstSequence() - known.next);
    if (ahead != 0) {
      return ahead < HALF_RANGE
          ? mismatch(Status.SEQUENCE_GAP, batch, known.next)
          : known.original(batch);
    }
    known.next = wrap(known.next + batch.getCount());
    known.remember(batch.getCount(), offset);
    age(batch.getAppendTimeMs());
    known.week = week;
    producers.putLast(batch.getProducerId(), known);
    if (producers.size() > MAX_PRODUCERS) {
      producers.pollFirstEntry();
    }
    return null;
  }

  void writeTo(DataState.Builder state) {
    state.setWeek(week).setWeekStartMs(weekStartMs);
    producers.forEach(
        (id, sequences) -> {
          var producer =
              Producer.newBuilder().setId(id).setEpoch(sequences.epoch).setWeek(sequences.week);
          for (int i = sequences.counts.length - 1; i >= 0; i--) {
            producer.addCounts(sequences.counts[i]).addOffsets(sequences.offsets[i]);
          }
          state.addProducers(producer.setNextSequence(sequences.next));
        });
  }

  private void age(long nowMs) {
    if (Math.abs(nowMs - weekStartMs) >= WEEK_MS) {
      week++;
      weekStartMs = nowMs;
      producers.values().removeIf(idle -> week - idle.week > FORGET_AFTER_WEEKS);
      producers.values().stream()
          .takeWhile(idle -> week - idle.week > SHRINK_AFTER_WEEKS)
          .forEach(idle -> idle.keep(1));
    }
  }

  private static int wrap(int sequence) {
    return sequence & Integer.MAX_VALUE;
  }

  private static Reply mismatch(Status status, Records batch, int expected) {
    return Replies.of(
        status, "expected sequence " + expected + ", not " + batch.getFirstSequence());
  }
}
