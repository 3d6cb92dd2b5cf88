package dev.baton.core.state;

import dev.baton.core.model.ProducerRanges;
import dev.baton.core.proto.DataState;
import dev.baton.core.proto.ProducerRange;
import java.util.List;

/**
 * The idempotent producers that have stored a batch with a timestamp far in the future.
 *
 * <p>A producer is forgotten only after an idle hour. So a batch of its that looks younger than
 * half an hour is no retry, unless the producer is one of these.
 */
public final class StampedAhead {
  public static final long SURELY_NEW_MS = 30 * 60_000;

  /** Leaves room for the leaders' clocks to differ. */
  private static final long FAR_AHEAD_MS = SURELY_NEW_MS - 5 * 60_000;

  private static final int MAX_RANGES = 64;

  private List<ProducerRange> producers;
  private long latestMs;

  StampedAhead(DataState state) {
    producers = state.getStampedAheadList();
    latestMs = state.getStampedUntilMs();
  }

  /** No batch that the producer has stored has a later timestamp. Zero if none was far ahead. */
  public long untilMs(long producer) {
    return ProducerRanges.cover(producers, producer, 0) ? latestMs : 0;
  }

  void note(long producer, long timestampMs, long appendMs) {
    if (timestampMs <= appendMs + FAR_AHEAD_MS) {
      return;
    }
    latestMs = Math.max(latestMs, timestampMs);
    if (untilMs(producer) == 0) {
      producers =
          ProducerRanges.union(producers, List.of(ProducerRanges.only(producer, 0)), MAX_RANGES);
    }
  }

  void writeTo(DataState.Builder state) {
    state.addAllStampedAhead(producers).setStampedUntilMs(latestMs);
  }
}
