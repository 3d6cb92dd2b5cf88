package dev.baton.bench.check;

import dev.baton.bench.check.Event.CommitAuditBegan;
import dev.baton.bench.check.Event.CommitAudited;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A group's commit is never lost, rewound or invented. Members only ever commit forwards, so an
 * audit must find at least what was acknowledged, or found by an audit, before it began.
 */
final class CommitsKept implements Check {
  private final Map<String, Long> floors = new HashMap<>();

  @Override
  public @Nullable String inspect(Event event, History history) {
    if (event instanceof CommitAuditBegan(String group)) {
      floors.merge(group, history.group(group).highestCommitAcknowledged(), Math::max);
    } else if (event instanceof CommitAudited(String group, long offset)) {
      long floor = floors.getOrDefault(group, Event.NO_COMMIT);
      if (offset < floor) {
        return offset == Event.NO_COMMIT
            ? "%s's commit of %d is gone".formatted(group, floor)
            : "%s's commit fell from %d to %d".formatted(group, floor, offset);
      }
      if (offset > history.group(group).highestCommitSent()) {
        return "%s's commit is %d, higher than any that it sent".formatted(group, offset);
      }
      floors.put(group, offset);
    }
    return null;
  }
}
