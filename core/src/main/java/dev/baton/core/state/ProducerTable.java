package dev.baton.core.state;

import static java.util.Objects.requireNonNull;

import dev.baton.core.model.Replies;
import dev.baton.core.proto.DataState;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The idempotent producers of one partition.
 *
 * <p>To forget a producer that is still retrying would store its batch twice. So producers age by
 * the time that leaders have measured between batches, which no setting of a clock can change. A
 * batch adds one week at most.
 */
final class ProducerTable {
  private static final int MAX_PRODUCERS = 250_000;

  /** Finding the idlest producers takes a sort, so many go at once. */
  private static final int EVICTED_AT_ONCE = MAX_PRODUCERS / 50;

  private static final long WEEK_MS = 7 * 24 * 3_600_000L;
  private static final int SHRINK_AFTER_WEEKS = 2;
  private static final int FORGET_AFTER_WEEKS = 26;

  private static final byte[] UNKNOWN = {};

  /** Each producer's {@link Sequences}, compressed. */
  private final Long2ObjectHashMap<byte[]> producers = new Long2ObjectHashMap<>();

  private int week;
  private long weekStartMs;
  private long steadyMs;

  ProducerTable(DataState state) {
    week = state.getWeek();
    weekStartMs = state.getWeekStartMs();
    steadyMs = state.getSteadyMs();
    state
        .getProducersList()
        .forEach(stored -> producers.put(stored.getId(), new Sequences(stored).compress(UNKNOWN)));
  }

  /** Returns the answer for a batch that must not be stored, or null after noting its offset. */
  @SuppressWarnings("ReferenceEquality") // The same array means that it was changed in place.
  @Nullable Reply admit(Records batch, long offset) {
    steadyMs += batch.getElapsedMs();
    // Entries from before the feature level have only the wall clock's time.
    long nowMs = batch.hasElapsedMs() || steadyMs > 0 ? steadyMs : batch.getAppendTimeMs();
    byte[] stored = producers.getOrDefault(batch.getProducerId(), UNKNOWN);
    Sequences known = stored.length == 0 ? null : new Sequences(stored);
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
      known.add(batch, offset, nowMs);
      boolean aged = age(nowMs);
      known.week = week;
      byte[] compressed = known.compress(stored);
      // At the same length it was written in place, but aging may have replaced or dropped that.
      if (aged || compressed.length != stored.length) {
        producers.put(batch.getProducerId(), compressed);
      }
      if (producers.size() > MAX_PRODUCERS) {
        evictIdlest();
      }
    }
    return verdict;
  }

  /** The acknowledgement of a batch that is stored already, or null. It changes nothing. */
  @Nullable Reply acknowledgement(Records batch) {
    byte[] stored = producers.get(batch.getProducerId());
    if (stored == null) {
      return null;
    }
    var known = new Sequences(stored);
    return known.epoch == batch.getProducerEpoch() ? known.acknowledgement(batch) : null;
  }

  void writeTo(DataState.Builder state) {
    state.setWeek(week).setWeekStartMs(weekStartMs).setSteadyMs(steadyMs);
    ids().forEach(id -> state.addProducers(of(id).stored().setId(id)));
  }

  /** The map's own order depends on its past, which differs between replicas. */
  private Stream<Long> ids() {
    return producers.keySet().stream().sorted();
  }

  private Sequences of(long id) {
    return new Sequences(requireNonNull(producers.get(id)));
  }

  private void evictIdlest() {
    record Idle(long id, long lastActive) {}
    ids()
        .map(id -> new Idle(id, of(id).lastActive()))
        .sorted(Comparator.comparingLong(Idle::lastActive))
        .limit(EVICTED_AT_ONCE)
        .map(Idle::id)
        .toList()
        .forEach(producers::remove);
  }

  /** Returns whether a new week began. */
  private boolean age(long nowMs) {
    if (Math.abs(nowMs - weekStartMs) < WEEK_MS) {
      return false;
    }
    week++;
    weekStartMs = nowMs;
    for (long id : List.copyOf(producers.keySet())) {
      Sequences idle = of(id);
      if (week - idle.week > FORGET_AFTER_WEEKS) {
        producers.remove(id);
      } else if (week - idle.week > SHRINK_AFTER_WEEKS) {
        idle.shrinkToLastBatch();
        producers.put(id, idle.compress(UNKNOWN));
      }
    }
    return true;
  }
}
