package dev.baton.cli.command.realm;

import dev.baton.cli.console.Table;
import dev.baton.core.api.Audit;
import dev.baton.server.AdminException;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;

@Command(
    name = "audit",
    description = "List who asked for which change, when, and what came of it.")
public final class AuditCommand extends RealmCommand {

  @Override
  public Integer call() throws IOException, AdminException {
    Audit.Trail trail = target.connect().client().audit();
    var table = new Table("TIME", "OPERATOR", "FROM", "NODE", "OUTCOME", "REQUEST");
    for (Audit.Action action : trail.actions()) {
      table.add(
          time(action.timeMs()),
          action.operator(),
          action.host(),
          action.node(),
          action.outcome(),
          what(action));
    }
    String caveat = trail.confirmed() ? "" : "\nThe catalog is out of reach, so there may be more.";
    output.print(trail, table + caveat);
    return ExitCode.OK;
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
