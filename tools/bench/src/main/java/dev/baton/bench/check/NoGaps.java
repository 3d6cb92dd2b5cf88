package dev.baton.bench.check;

import dev.baton.bench.check.Event.Read;
import org.jspecify.annotations.Nullable;

/** Offsets are dense from 0: no group meets an offset before it has met all below it. */
final class NoGaps implements Check {
  @Override
  public @Nullable String inspect(Event event, History history) {
    if (event instanceof Read(Reader reader, long offset, var _)) {
      long next = history.group(reader.group()).readEnd();
      if (offset > next && !history.isCompacted()) {
        return "%s was not given offsets %d to %d".formatted(reader, next, offset - 1);
      }
    }
    return null;
  }
}
