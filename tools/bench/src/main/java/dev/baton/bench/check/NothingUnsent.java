package dev.baton.bench.check;

import dev.baton.bench.check.Event.Read;
import org.jspecify.annotations.Nullable;

/** Nothing is read from a partition that was not sent to it. */
final class NothingUnsent implements Check {
  @Override
  public @Nullable String inspect(Event event, History history) {
    if (event instanceof Read(Reader reader, long offset, var stamp)
        && stamp != null
        && !history.wasSent(stamp)) {
      return "%s read at offset %d a message never sent here: %s".formatted(reader, offset, stamp);
    }
    return null;
  }
}
