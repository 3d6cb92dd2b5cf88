package dev.baton.cli.command.realm;

import dev.baton.cli.operate.Admin;
import dev.baton.cli.option.AdoptOption;
import dev.baton.server.AdminClient;
import dev.baton.server.AdminException;
import java.io.IOException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

@Command(
    name = "init",
    description = {
      "Start a new cluster on the nodes that are connected now.",
      "Send it to the cluster's first seed. Repeating it is harmless."
    })
public final class InitCommand extends RealmCommand {

  @Mixin final AdoptOption adopt = new AdoptOption();

  @Override
  public Integer call() throws IOException, InterruptedException, AdminException {
    Admin.Request init =
        adopt
            .properties()
            .<Admin.Request>map(it -> client -> client.initToAdopt(it))
            .orElse(AdminClient::init);
    target.connect().insist(init);
    output.print(Map.of("initialized", true), "The cluster is initialized.");
    return ExitCode.OK;
  }
}
