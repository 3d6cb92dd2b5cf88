package dev.baton.bench.check;

import dev.baton.bench.check.History.Placement;
import org.jspecify.annotations.Nullable;

/** Each message has one offset, for all readers and its acknowledgement: it is stored once. */
final class NoDuplicates implements Check {
  @Override
  public @Nullable String inspect(Event event, History history) {
    Placement claim = history.placement(event);
    if (claim == null) {
      return null;
    }
    int known = history.offsetOf(claim.message());
    if (known == NearIndexTable.ABSENT || known == claim.offset()) {
      return null;
    }
    return "message %d was at offset %d, and then: %s".formatted(claim.message(), known, event);
  }
}
