package dev.baton.cli.command.realm;

import dev.baton.cli.operate.Admin;
import dev.baton.cli.option.UpgradeOptions;
import dev.baton.cli.upgrade.RestartCommand;
import dev.baton.cli.upgrade.UpgradeText;
import dev.baton.core.api.UpgradeStatus;
import dev.baton.server.AdminException;
import dev.baton.server.MaintenanceClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "upgrade",
    description = "Upgrade a cluster in place, under load.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      UpgradeCommand.Run.class,
      UpgradeCommand.Status.class,
      UpgradeCommand.Cancel.class,
      UpgradeCommand.RaiseLevel.class
    })
public final class UpgradeCommand {
  private UpgradeCommand() {}

  /** Does something to the upgrade, and then shows how it stands. */
  abstract static class Step extends RealmCommand {

    abstract UpgradeStatus apply(Admin admin) throws AdminException, InterruptedException;

    @Override
    public Integer call() throws IOException, AdminException, InterruptedException {
      UpgradeStatus status = apply(target.connect());
      output.print(status, UpgradeText.of(status));
      return ExitCode.OK;
    }
  }

  @Command(
      name = "run",
      showEndOfOptionsDelimiterInUsageHelp = true,
      description = "Drain and restart each node in turn, or resume an upgrade that has stopped.",
      footer = {
        "%nExample:%n  baton upgrade run --cluster main -- ssh {host} sudo systemctl restart baton"
      })
  static final class Run extends Step {
    @Mixin final UpgradeOptions options = new UpgradeOptions();

    @Option(
        names = "--build",
        paramLabel = "ID",
        description =
            "The build that nodes must come back with, from its 'baton version'."
                + " Nodes that have it are skipped. Default: restart every node.")
    String build = "";

    @Parameters(
        arity = "1..*",
        paramLabel = "COMMAND",
        description =
            "Restarts one node, and runs with no shell. {id}, {cluster}, {zone} and {host} stand"
                + " for the node's own, which are also in BATON_NODE_ID and so on.")
    List<String> command = new ArrayList<>();

    @Override
    UpgradeStatus apply(Admin admin) throws AdminException, InterruptedException {
      return options.run(admin, build, new RestartCommand(command, output.commentary()), output);
    }
  }

  @Command(name = "status", description = "Show the latest upgrade, and what it is waiting for.")
  static final class Status extends Step {
    @Override
    UpgradeStatus apply(Admin admin) throws AdminException {
      return new MaintenanceClient(admin.client()).upgradeStatus();
    }
  }

  @Command(
      name = "cancel",
      description = "End the upgrade where it is. Nodes whose restart is under way stay drained.")
  static final class Cancel extends Step {
    @Override
    UpgradeStatus apply(Admin admin) throws AdminException, InterruptedException {
      var realm = new MaintenanceClient(admin.client());
      UpgradeStatus before = admin.obtain(_ -> realm.upgradeStatus());
      admin.insist(_ -> realm.cancelUpgrade());
      if (before.step().equals("restarting")) {
        output
            .commentary()
            .println(
                "Those of nodes %s that had yet to restart stay drained. Once their restart command has ended, run 'baton undrain'."
                    .formatted(before.wave()));
      }
      return realm.upgradeStatus();
    }
  }

  @Command(
      name = "raise-level",
      description = "Switch on a build's new features. Older builds can then never come back.")
  static final class RaiseLevel extends RealmCommand {
    @Parameters(paramLabel = "LEVEL", description = "A feature level that every node supports.")
    int level;

    record Result(int featureLevel) {}

    @Override
    public Integer call() throws IOException, AdminException, InterruptedException {
      target.connect().insist(client -> new MaintenanceClient(client).raiseFeatureLevel(level));
      output.print(new Result(level), "The realm is at feature level " + level + ".");
      return ExitCode.OK;
    }
  }
}
