package dev.baton.cli.command.realm;

import dev.baton.cli.console.Deadline;
import dev.baton.cli.console.Failure;
import dev.baton.cli.console.Table;
import dev.baton.cli.operate.Admin;
import dev.baton.core.api.Losses;
import dev.baton.core.api.Operator.AbandonRequest;
import dev.baton.server.AdminException;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "abandon",
    description = "Carry on without a cluster that is lost for good. This gives up data.")
public final class AbandonCommand extends RealmCommand {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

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
        output.commentary().println(text(new Losses(cluster, false, news)));
      }
    }
    output.commentary().println("Cluster " + cluster + " is abandoned. Never start it again.");
    return ExitCode.OK;
  }

  private static String text(Losses losses) {
    var table = new Table("PARTITION", "LOSES", "DETAIL");
    for (Losses.Loss loss : losses.partitions()) {
      String kind = loss.kind().name().toLowerCase(Locale.ROOT).replace('_', ' ');
      table.add(loss.partition(), kind, loss.detail());
    }
    return losses.partitions().isEmpty() ? "Nothing is left to lose." : table.toString();
  }
}
