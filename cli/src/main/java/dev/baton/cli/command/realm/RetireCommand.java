package dev.baton.cli.command.realm;

import dev.baton.cli.console.Deadline;
import dev.baton.cli.console.ProgressDisplay;
import dev.baton.cli.operate.Admin;
import dev.baton.cli.option.MoveOptions;
import dev.baton.core.api.RealmStatus;
import dev.baton.core.model.FeatureLevel;
import dev.baton.server.AdminClient;
import dev.baton.server.AdminException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "retire",
    description = "Retire a cluster. Its nodes go on as signposts to the remaining ones.")
public final class RetireCommand extends RealmCommand {
  @Parameters(paramLabel = "CLUSTER", description = "The cluster's name.")
  String cluster = "";

  @Option(names = "--wait", description = "Wait until nothing depends on the cluster.")
  boolean waits;

  @Option(
      names = "--timeout",
      paramLabel = "TIME",
      description = "With --wait, give up after this long, as in 90s or 2h. Default: never.")
  @Nullable Duration timeout;

  @Mixin final MoveOptions.Accept accept = new MoveOptions.Accept();

  record Result(String cluster, boolean retired) {}

  @Override
  public Integer call() throws IOException, InterruptedException, AdminException {
    Admin admin = target.connect();
    List<Integer> closing = nodesWithoutSignpost(admin);
    if (!closing.isEmpty()) {
      output
          .commentary()
          .printf(
              "Nodes %s will close their Kafka ports once retired: have 'baton signpost' ready.%n",
              closing);
    }
    if (waits) {
      try (ProgressDisplay progress = new ProgressDisplay(output.commentary())) {
        admin.awaitRetired(cluster, accept.get(), Deadline.after(timeout), progress::show);
      }
    } else {
      admin.client().retire(cluster, accept.get());
    }
    output.print(
        new Result(cluster, true),
        """
        Cluster %s is retired, and its data is no longer needed.
        Its Kafka addresses must keep answering for as long as any client is configured with them:
        running clients go back to them after a fault.
        %s"""
            .formatted(cluster, whatAnswersNow(closing)));
    return ExitCode.OK;
  }

  private String whatAnswersNow(List<Integer> closing) {
    return closing.isEmpty()
        ? """
          Its nodes now pass connections on to the remaining nodes: with TLS, to those whose certificates
          name the old hosts. Before you switch one off, put 'baton signpost' or a new node at its address."""
        : """
          Nodes %s run release 0.1.0, and have CLOSED their Kafka ports. Stop them, and put
          'baton signpost' or a new node at each address now."""
            .formatted(closing);
  }

  private List<Integer> nodesWithoutSignpost(Admin admin)
      throws AdminException, InterruptedException {
    return admin.obtain(AdminClient::status).clusters().stream()
        .filter(it -> it.name().equals(cluster))
        .flatMap(it -> it.nodes().stream())
        .filter(node -> node.maxFeatureLevel() < FeatureLevel.FENCES)
        .map(RealmStatus.NodeStatus::id)
        .toList();
  }
}
