package dev.baton.cli.command.realm;

import dev.baton.cli.console.Deadline;
import dev.baton.cli.console.ProgressDisplay;
import dev.baton.cli.operate.Admin;
import dev.baton.cli.option.MoveOptions;
import dev.baton.core.api.MoveStatus;
import dev.baton.core.api.RealmStatus;
import dev.baton.core.model.Adoptions;
import dev.baton.server.AdminException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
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
  private static final int NODES_NAMED = 5;
  private static final String KAFKA_RETIRED =
      """
      Kafka is retired, and its data is no longer needed. Its brokers now name only Baton's nodes.
      Their addresses must keep answering for as long as any client is configured with them:
      clients start there, and go back there after a fault. Baton cannot see which clients those are.
      So stop the brokers one at a time, and point each one's name at Baton, or run in its place:
        baton signpost --listen HOST:PORT --to NODES
      With TLS, Baton's certificates must name the brokers' hosts too. Stop the controllers last.
      Kafka's super users remain, which may be its brokers or ANONYMOUS. baton user list shows them,
      and baton user remove ends those that no client needs.""";

  private static final String LEFT_BY_CLIENT =
      """
      Kafka is retired, and Baton no longer connects to it. Its data is no longer needed.
      The ACLs that keep producers out stay. Kafka refuses new members of the moved groups for up to
      half an hour, so stop it soon, and delete Baton's copies of the properties file.""";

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
    if (waits) {
      try (ProgressDisplay progress = new ProgressDisplay(output.commentary())) {
        admin.awaitRetired(cluster, accept.get(), Deadline.after(timeout), progress::show);
      }
    } else {
      admin.client().retire(cluster, accept.get());
    }
    List<RealmStatus.ClusterStatus> own =
        cluster.equals(Adoptions.KAFKA) ? admin.client().status().clusters() : List.of();
    if (!own.isEmpty() && own.stream().noneMatch(it -> it.name().equals(cluster))) {
      String nodes =
          own.stream()
              .filter(it -> !it.retired())
              .flatMap(it -> it.nodes().stream())
              .filter(it -> it.duty().isEmpty())
              .limit(NODES_NAMED)
              .map(RealmStatus.NodeStatus::kafka)
              .collect(Collectors.joining(","));
      boolean wasClient = admin.client().moveStatus().map(MoveStatus::onKafka).isPresent();
      output.print(
          new Result(cluster, true),
          wasClient ? LEFT_BY_CLIENT : KAFKA_RETIRED.replace("NODES", nodes));
      return ExitCode.OK;
    }
    output.print(
        new Result(cluster, true),
        """
        Cluster %s is retired, and its data is no longer needed.
        Its Kafka addresses must keep answering for as long as any client is configured with them:
        running clients go back to them after a fault.
        Its nodes now pass connections on to the remaining nodes: with TLS, to those whose certificates
        name the old hosts. Before you switch one off, put 'baton signpost' or a new node at its address."""
            .formatted(cluster));
    return ExitCode.OK;
  }
}
