package dev.baton.cli.command.realm;

import dev.baton.cli.console.Deadline;
import dev.baton.cli.console.Failure;
import dev.baton.cli.console.Table;
import dev.baton.cli.operate.Admin;
import dev.baton.core.api.Losses;
import dev.baton.core.api.MissedWrites;
import dev.baton.core.api.Operator.AbandonRequest;
import dev.baton.core.api.UnheardNode;
import dev.baton.core.model.Adoptions;
import dev.baton.server.AdminClient;
import dev.baton.server.AdminException;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "abandon",
    description = "Carry on without a cluster that is lost for good. This gives up data.")
public final class AbandonCommand extends RealmCommand {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @Parameters(
      paramLabel = "CLUSTER",
      description = "The cluster whose disks are gone, or kafka for one that is being adopted.")
  String cluster = "";

  @Option(
      names = "--accept-loss",
      description = "Do it. Without this, only list what would be lost.")
  boolean acceptLoss;

  @Mixin StoppedNodes stoppedNodes = new StoppedNodes();

  @Override
  public Integer call() throws IOException, InterruptedException, AdminException {
    Admin admin = target.connect();
    Losses losses =
        admin.obtain(client -> client.abandon(new AbandonRequest(cluster, false, List.of())));
    List<UnheardNode> unheard = losses.abandoned() ? List.of() : nodesOfCluster(admin);
    boolean isKafka = cluster.equals(Adoptions.KAFKA) && unheard.isEmpty() && !losses.abandoned();
    List<Integer> stopped =
        isKafka
            ? stoppedNodes.confirmKafka(losses.mustBeStopped(), acceptLoss)
            : stoppedNodes.confirm(
                admin,
                losses.abandoned() ? unheard : withFormerProcesses(unheard, losses),
                acceptLoss);
    // A node of an earlier release asks for no word, and would refuse the field.
    var request =
        new AbandonRequest(cluster, true, losses.mustBeStopped().isEmpty() ? List.of() : stopped);
    // Each round forgets what the last gave up, so the list comes out before any of it is done.
    output.print(losses, text(losses));
    if (!losses.abandoned() && !acceptLoss) {
      throw new Failure("nothing was changed; if " + cluster + " is gone, add --accept-loss");
    }
    var shown = new HashSet<>(losses.partitions());
    Deadline deadline = Deadline.after(TIMEOUT);
    while (!losses.abandoned()) {
      deadline.pauseOrFail(losses.partitions().size() + " losses are still to be recorded");
      losses = admin.obtain(client -> client.abandon(request));
      var news = losses.partitions().stream().filter(shown::add).toList();
      if (!news.isEmpty()) {
        output
            .commentary()
            .println(text(new Losses(cluster, false, losses.raisesFeatureLevel(), news, unheard)));
      }
    }
    output.commentary().println("Cluster " + cluster + " is abandoned. Never start it again.");
    return ExitCode.OK;
  }

  /** Survivors that are recovered along the way may have come back at other addresses. */
  private static List<UnheardNode> withFormerProcesses(List<UnheardNode> nodes, Losses losses) {
    // Only those that the losses list have their peer addresses.
    var seen = new HashSet<String>();
    return Stream.concat(losses.mustBeStopped().stream(), nodes.stream())
        .filter(it -> seen.add(it.id() + " " + it.admin()))
        .toList();
  }

  private List<UnheardNode> nodesOfCluster(Admin admin)
      throws AdminException, InterruptedException {
    return admin.obtain(AdminClient::status).clusters().stream()
        .filter(it -> it.name().equals(cluster))
        .flatMap(it -> it.nodes().stream())
        .map(node -> new UnheardNode(node.id(), node.admin(), null, null))
        .toList();
  }

  private static String text(Losses losses) {
    var table = new Table("PARTITION", "LOSES", "DETAIL");
    for (Losses.Loss loss : losses.partitions()) {
      String kind = loss.kind().name().toLowerCase(Locale.ROOT).replace('_', ' ');
      table.add(loss.partition(), kind, loss.detail());
    }
    String level =
        losses.raisesFeatureLevel()
            ? "\nThis may raise the feature level, after which older builds no longer start."
            : "";
    List<MissedWrites> missed =
        losses.partitions().stream().flatMap(it -> Stream.ofNullable(it.missed())).toList();
    String summary = missed.isEmpty() ? "" : "\n" + MissedWrites.summarize(missed);
    long gapped =
        losses.partitions().stream()
            .filter(it -> it.kind() == Losses.Kind.HISTORY)
            .map(Losses.Loss::partition)
            .distinct()
            .count();
    if (gapped > 0 && !missed.isEmpty()) {
      summary +=
          "\n%,d partitions also lose the earlier records that are listed as history."
              .formatted(gapped);
    }
    return losses.partitions().isEmpty() ? "Nothing is left to lose." : table + summary + level;
  }
}
