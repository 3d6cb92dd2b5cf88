package dev.baton.cli.command.realm;

import dev.baton.cli.console.Deadline;
import dev.baton.cli.console.Failure;
import dev.baton.cli.console.Table;
import dev.baton.cli.operate.Admin;
import dev.baton.core.api.RecoveryPlan;
import dev.baton.core.api.UnheardNode;
import dev.baton.server.AdminClient;
import dev.baton.server.AdminException;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "recover",
    description =
        "Let partitions that have lost most of their disks go on from the best copy left.")
public final class RecoverCommand extends RealmCommand {
  /** For each step, so a large realm has as long as it needs. */
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @Option(names = "--accept-loss", description = "Do it. Without this, only list what is at risk.")
  boolean acceptLoss;

  @Mixin StoppedNodes stoppedNodes = new StoppedNodes();

  @Override
  public Integer call() throws IOException, InterruptedException, AdminException {
    Admin admin = target.connect();
    RecoveryPlan plan = admin.obtain(AdminClient::planRecovery);
    List<UnheardNode> unheard = plan.mustBeStopped();
    List<Integer> stopped = stoppedNodes.confirm(admin, unheard, acceptLoss);
    if (!acceptLoss) {
      output.print(plan, text(plan));
      if (!plan.partitions().isEmpty()) {
        throw new Failure("nothing was changed; if the disks are gone for good, add --accept-loss");
      }
      return ExitCode.OK;
    }
    // A round's answer may be lost, so whatever any round has listed stays in the result.
    var listed = new LinkedHashMap<String, RecoveryPlan.Partition>();
    var shown = new HashSet<String>();
    boolean raisesLevel = plan.raisesFeatureLevel();
    try {
      Deadline deadline = Deadline.after(TIMEOUT);
      while (!plan.done()) {
        plan.partitions().forEach(it -> listed.put(it.partition() + " " + it.atRiskFrom(), it));
        // It comes out before the round that acts on it, as a signal would skip any later print.
        var news =
            plan.partitions().stream()
                .filter(it -> shown.add(it.partition() + " " + it.atRisk() + " " + it.recovered()))
                .toList();
        if (!news.isEmpty()) {
          output
              .commentary()
              .println(text(new RecoveryPlan(false, plan.raisesFeatureLevel(), news, unheard)));
        }
        if (plan.partitions().stream().anyMatch(RecoveryPlan.Partition::recovered)) {
          deadline = Deadline.after(TIMEOUT);
        }
        deadline.pauseOrFail(
            plan.partitions().isEmpty()
                ? "some nodes do not serve yet; see baton status"
                : plan.partitions().size() + " partitions are left; run the command again");
        plan = admin.obtain(client -> client.recover(stopped));
        raisesLevel |= plan.raisesFeatureLevel();
      }
    } finally {
      var result =
          new RecoveryPlan(plan.done(), raisesLevel, List.copyOf(listed.values()), unheard);
      if (output.json || listed.isEmpty()) {
        output.print(result, text(result));
      }
    }
    output
        .commentary()
        .println("Every partition has a quorum. Keep this list, and run baton verify.");
    return ExitCode.OK;
  }

  private static String text(RecoveryPlan plan) {
    var table = new Table("PARTITION", "BEST COPY", "AT RISK", "NEXT OFFSET");
    for (RecoveryPlan.Partition lost : plan.partitions()) {
      table.add(
          lost.partition(),
          lost.node() == 0 ? "none" : "node " + lost.node(),
          lost.atRisk(),
          lost.resumesAt() < 0 ? "" : lost.resumesAt() + (lost.recovered() ? "" : " or later"));
    }
    String level =
        plan.raisesFeatureLevel()
            ? "\nThis may raise the feature level, after which older builds no longer start."
            : "";
    return plan.partitions().isEmpty() ? "No partition needs to be recovered." : table + level;
  }
}
