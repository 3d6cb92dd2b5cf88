package dev.baton.cli.command.realm;

import dev.baton.cli.operate.AuditText;
import dev.baton.core.api.Audit;
import dev.baton.server.AdminException;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;

@Command(
    name = "audit",
    description = "List who asked for which change, when, and what came of it.")
public final class AuditCommand extends RealmCommand {

  @Override
  public Integer call() throws IOException, AdminException {
    Audit.Trail trail = target.connect().client().audit();
    String caveat = trail.confirmed() ? "" : "\nThe catalog is out of reach, so there may be more.";
    output.print(trail, AuditText.of(trail.actions()) + caveat);
    return ExitCode.OK;
  }
}
