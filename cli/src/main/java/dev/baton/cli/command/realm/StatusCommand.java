package dev.baton.cli.command.realm;

import dev.baton.cli.operate.StatusText;
import dev.baton.core.api.PartitionStatus;
import dev.baton.core.api.RealmStatus;
import dev.baton.server.AdminException;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(name = "status", description = "Show the clusters, their nodes, and what is wrong.")
public final class StatusCommand extends RealmCommand {

  @Option(names = "--partitions", description = "List every partition instead.")
  boolean partitions;

  @Override
  public Integer call() throws IOException, AdminException {
    if (partitions) {
      List<PartitionStatus> all = target.connect().client().partitions();
      output.print(all, StatusText.of(all));
    } else {
      RealmStatus status = target.connect().client().status();
      output.print(status, StatusText.of(status));
    }
    return ExitCode.OK;
  }
}
