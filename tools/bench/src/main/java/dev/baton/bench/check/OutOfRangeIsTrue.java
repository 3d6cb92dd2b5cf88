package dev.baton.bench.check;

import org.jspecify.annotations.Nullable;

/** A consumer is told OFFSET_OUT_OF_RANGE only if the log's start has passed its position. */
final class OutOfRangeIsTrue implements Check {
  @Override
  public @Nullable String inspect(Event event, History history) {
    if (event instanceof Event.Reset(Reader reader, long from, long start) && start <= from) {
      return "%s was told that offset %d is out of range, but the log starts at %d and has reached %d"
          .formatted(reader, from, start, history.end());
    }
    return null;
  }
}
