package dev.baton.bench.check;

import dev.baton.bench.check.Event.Finished;
import org.jspecify.annotations.Nullable;

/** Once writes stop, every group reads up to the end offset. */
final class GroupsReachTheEnd implements Check {
  @Override
  public @Nullable String inspect(Event event, History history) {
    if (event instanceof Finished(String group) && history.group(group).readEnd() < history.end()) {
      return "%s stopped at offset %d of %d"
          .formatted(group, history.group(group).readEnd(), history.end());
    }
    return null;
  }
}
