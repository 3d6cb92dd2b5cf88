package dev.baton.bench.check;

import dev.baton.bench.check.History.Placement;
import org.jspecify.annotations.Nullable;

/** All readers and all acknowledgements agree on the message at each offset. */
final class OneValuePerOffset implements Check {
  @Override
  public @Nullable String inspect(Event event, History history) {
    Placement claim = history.placement(event);
    if (claim == null) {
      return null;
    }
    int known = history.messageAt(claim.offset());
    if (known == NearIndexTable.ABSENT || known == claim.message()) {
      return null;
    }
    return "offset %d held message %d, and then: %s".formatted(claim.offset(), known, event);
  }
}
