package dev.baton.core.state;

import dev.baton.core.model.Replies;
import dev.baton.core.proto.DataState;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The idempotent producers of one partition.
 *
 * <p>Producers age by weeks of appends. A batch adds one week at most, so a clock that jumps ages
 * nobody by much.
 */
final class ProducerTable {
  private static final int MAX_PRODUCERS = 250_000;
  private static final long WEEK_MS = 7 * 24 * 3_600_000L;
  private static final int SHRINK_AFTER_WEEKS = 2;
  private static final int FORGET_AFTER_WEEKS = 26;

  /** Those idle for longest come first. */
  private final SequencedMap<Long, Sequences> producers = new LinkedHashMap<>();

  private int week;
  private long weekStartMs;

  ProducerTable(DataState state) {
    week = state.getWeek();
    weekStartMs = state.getWeekStartMs();
    state
        .getProducersList()
        .forEach(stored -> producers.put(stored.getId(), new Sequences(stored)));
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
        return Replies.of(
            Status.SEQUENCE_GAP, "expected sequence 0, not " + batch.getFirstSequence());
      }
      known = new Sequences(batch.getProducerEpoch());
    }
    Reply verdict = known.judge(batch);
    if (verdict == null) {
      age(batch.getAppendTimeMs());
      known.add(batch, offset);
      known.week = week;
      producers.putLast(batch.getProducerId(), known);
      if (producers.size() > MAX_PRODUCERS) {
        producers.pollFirstEntry();
      }
    }
    return verdict;
  }

  void writeTo(DataState.Builder state) {
    state.setWeek(week).setWeekStartMs(weekStartMs);
    producers.forEach((id, sequences) -> state.addProducers(sequences.stored().setId(id)));
  }

  private void age(long nowMs) {
    if (Math.abs(nowMs - weekStartMs) >= WEEK_MS) {
      week++;
      weekStartMs = nowMs;
      producers.values().removeIf(idle -> week - idle.week > FORGET_AFTER_WEEKS);
      producers.values().stream()
          .takeWhile(idle -> week - idle.week > SHRINK_AFTER_WEEKS)
          .forEach(Sequences::shrinkToLastBatch);
    }
  }
}
