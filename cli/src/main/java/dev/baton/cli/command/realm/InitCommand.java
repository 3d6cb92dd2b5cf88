package dev.baton.cli.command.realm;

import dev.baton.server.AdminClient;
import dev.baton.server.AdminException;
import java.io.IOException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;

@Command(
    name = "init",
    description = {
      "Start a new cluster on the nodes that are connected now.",
      "Send it to the cluster's first seed. Repeating it is harmless."
    })
public final class InitCommand extends RealmCommand {

  @Override
  public Integer call() throws IOException, InterruptedException, AdminException {
    target.connect().insist(AdminClient::init);
    output.print(Map.of("initialized", true), "The cluster is initialized.");
    return ExitCode.OK;
  }
}
