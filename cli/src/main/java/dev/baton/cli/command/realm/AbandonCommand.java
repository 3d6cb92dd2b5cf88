package dev.baton.cli.command.realm;

import dev.baton.cli.console.Deadline;
import dev.baton.cli.console.Failure;
import dev.baton.cli.console.Table;
import dev.baton.cli.operate.Admin;
import dev.baton.core.api.Losses;
import dev.baton.core.api.Operator.AbandonRequest;
import dev.baton.core.api.RealmStatus;
import dev.baton.core.api.RealmStatus.NodeStatus;
import dev.baton.server.AdminClient;
import dev.baton.server.AdminException;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Gatherers;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "abandon",
    description = "Carry on without a cluster that is lost for good. This gives up data.")
public final class AbandonCommand extends RealmCommand {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(5);
  private static final int PROBES_AT_ONCE = 100;

  @Parameters(paramLabel = "CLUSTER", description = "The cluster whose disks are gone.")
  String cluster = "";

  @Option(
      names = "--accept-loss",
      description = "Do it. Without this, only list what would be lost.")
  boolean acceptLoss;

  @Override
  public Integer call() throws IOException, InterruptedException, AdminException {
    Admin admin = target.connect();
    Losses losses = admin.obtain(client -> client.abandon(new AbandonRequest(cluster, false)));
    if (!losses.abandoned()) {
      refuseIfOnlyCutOff(admin);
    }
    // Each round forgets what the last gave up, so the list comes out before any of it is done.
    output.print(losses, text(losses));
    if (!losses.abandoned() && !acceptLoss) {
      throw new Failure("nothing was changed; if " + cluster + " is gone, add --accept-loss");
    }
    var shown = new HashSet<>(losses.partitions());
    Deadline deadline = Deadline.after(TIMEOUT);
    while (!losses.abandoned()) {
      deadline.pauseOrFail(losses.partitions().size() + " losses are still to be recorded");
      losses = admin.obtain(client -> client.abandon(new AbandonRequest(cluster, true)));
      var news = losses.partitions().stream().filter(shown::add).toList();
      if (!news.isEmpty()) {
        output.commentary().println(text(new Losses(cluster, false, false, news)));
      }
    }
    output.commentary().println("Cluster " + cluster + " is abandoned. Never start it again.");
    return ExitCode.OK;
  }

  /**
   * To the survivors a cut looks like a loss. This machine may stand on the clients' side of it.
   */
  private void refuseIfOnlyCutOff(Admin admin) throws AdminException, InterruptedException {
    List<Integer> alive =
        admin.obtain(AdminClient::status).clusters().stream()
            .filter(it -> it.name().equals(cluster))
            .flatMap(it -> it.nodes().stream())
            .gather(
                Gatherers.mapConcurrent(
                    PROBES_AT_ONCE, node -> Optional.of(node).filter(it -> runs(admin, it))))
            .flatMap(Optional::stream)
            .map(NodeStatus::id)
            .toList();
    if (!alive.isEmpty()) {
      throw new Failure(
          ("%s is only cut off: nodes %s answer this command, and may be taking writes."
                  + " Mend the link, or stop them")
              .formatted(cluster, alive));
    }
  }

  /** Another node may have taken over its address. */
  private static boolean runs(Admin admin, NodeStatus node) {
    try {
      RealmStatus own = admin.client().at(node.admin(), PROBE_TIMEOUT).status();
      return own.node() == node.id() && !own.stage().equals("retired");
    } catch (AdminException failure) {
      return failure.kind() == AdminException.Kind.TRY_AGAIN;
    }
  }

  private static String text(Losses losses) {
    var table = new Table("PARTITION", "LOSES", "DETAIL");
    for (Losses.Loss loss : losses.partitions()) {
      String kind = loss.kind().name().toLowerCase(Locale.ROOT).replace('_', ' ');
      table.add(loss.partition(), kind, loss.detail());
    }
    String level =
        losses.raisesFeatureLevel()
            ? "\nThis raises the feature level, so older builds no longer start."
            : "";
    return losses.partitions().isEmpty() ? "Nothing is left to lose." : table + level;
  }
}
