package dev.baton.bench.check;

import dev.baton.bench.check.Event.Read;
import org.jspecify.annotations.Nullable;

/** Every key and value is read exactly as it was sent. */
final class IntactPayloads implements Check {
  @Override
  public @Nullable String inspect(Event event, History history) {
    if (event instanceof Read read && read.stamp() == null) {
      return "%s read a damaged record at offset %d".formatted(read.reader(), read.offset());
    }
    return null;
  }
}
