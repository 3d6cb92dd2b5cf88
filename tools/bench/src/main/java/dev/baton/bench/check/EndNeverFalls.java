package dev.baton.bench.check;

import dev.baton.bench.check.Event.EndAuditBegan;
import dev.baton.bench.check.Event.EndAudited;
import org.jspecify.annotations.Nullable;

/** The end offset covers all that was acknowledged, read or reported before it was asked for. */
final class EndNeverFalls implements Check {
  private long floor;

  @Override
  public @Nullable String inspect(Event event, History history) {
    if (event instanceof EndAuditBegan) {
      floor = history.end();
    } else if (event instanceof EndAudited(long offset) && offset < floor) {
      return "the end offset fell from %d to %d".formatted(floor, offset);
    }
    return null;
  }
}
