package dev.baton.cli.operate;

import dev.baton.cli.console.Table;
import dev.baton.core.api.Audit;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;

/** The record of changes, for people. */
public final class AuditText {
  private AuditText() {}

  public static String of(List<Audit.Action> actions) {
    var table = new Table("TIME", "OPERATOR", "FROM", "NODE", "OUTCOME", "REQUEST");
    for (Audit.Action action : actions) {
      table.add(
          time(action.timeMs()),
          action.operator(),
          action.host(),
          action.node(),
          action.outcome(),
          what(action));
    }
    return table.toString();
  }

  private static String what(Audit.Action action) {
    var text = new StringBuilder(action.request().replaceFirst("^/v1/", "").replace('/', ' '));
    if (!action.body().isEmpty()) {
      text.append(' ').append(action.body());
    }
    if (!action.reason().isEmpty()) {
      text.append(": ").append(action.reason());
    }
    if (action.attempts() > 1) {
      text.append(
          " (asked %d times since %s)".formatted(action.attempts(), time(action.firstTimeMs())));
    }
    return text.toString();
  }

  private static Instant time(long epochMs) {
    return Instant.ofEpochMilli(epochMs).truncatedTo(ChronoUnit.SECONDS);
  }
}
