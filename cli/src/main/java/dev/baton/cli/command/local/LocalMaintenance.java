package dev.baton.cli.command.local;

import dev.baton.cli.console.Deadline;
import dev.baton.cli.console.Failure;
import dev.baton.cli.console.ProgressDisplay;
import dev.baton.cli.local.Builds;
import dev.baton.cli.local.LocalNode;
import dev.baton.cli.local.LocalRealm;
import dev.baton.cli.local.Resizing;
import dev.baton.cli.operate.Admin;
import dev.baton.cli.operate.NodeDuties;
import dev.baton.cli.option.MoveOptions;
import dev.baton.cli.option.Target;
import dev.baton.cli.option.UpgradeOptions;
import dev.baton.cli.upgrade.Restarter;
import dev.baton.server.AdminException;
import dev.baton.server.Build;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The subcommands of {@code baton local} that change a running cluster's nodes. */
abstract class LocalMaintenance extends LocalCommand.Step {
  abstract List<LocalNode> apply(LocalRealm realm, Admin admin)
      throws IOException, InterruptedException, AdminException;

  @Override
  List<LocalNode> apply(LocalRealm realm) throws IOException, InterruptedException {

    try {
      return apply(realm, Target.connect(realm.folder()));
    } catch (AdminException failure) {
      throw new Failure(Failure.describe(failure));
    }
  }

  @Command(name = "upgrade", description = "Drain and restart each node of a cluster in turn.")
  static final class Upgrade extends LocalMaintenance {
    @Mixin final UpgradeOptions options = new UpgradeOptions();

    @Option(
        names = "--to",
        paramLabel = "PATH",
        description =
            "Another build, newer or older: its folder or its baton command. Nodes that have it"
                + " are skipped. Default: restart every node with this build.")
    @Nullable Path to;

    @Override
    List<LocalNode> apply(LocalRealm realm, Admin admin)
        throws IOException, InterruptedException, AdminException {
      List<LocalNode> nodes = realm.folder().cluster(options.cluster);
      Build build = to == null ? Build.current() : Builds.at(to);
      int level = admin.client().status().featureLevel();
      if (build.maxFeatureLevel() < level) {
        throw new Failure(
            "the realm is at feature level %d, and build %s supports only up to %d"
                .formatted(level, build.id(), build.maxFeatureLevel()));
      }
      Restarter restarter =
          due -> {
            List<LocalNode> node = realm.folder().nodes(List.of(due.id()));
            realm.stop(node);
            Builds.pin(node.getFirst(), to == null ? null : build);
            realm.start(node, Deadline.after(options.stepTimeout));
          };
      options.run(admin, to == null ? "" : build.id(), restarter, output);
      return nodes;
    }
  }

  @Command(name = "add", description = "Add nodes to a cluster. Partitions spread to them.")
  static final class Add extends LocalMaintenance {
    @Option(names = "--cluster", required = true, paramLabel = "NAME", description = "Its name.")
    String cluster = "";

    @Option(
        names = "--nodes",
        required = true,
        paramLabel = "N",
        description = "How many nodes the cluster should then have.")
    int nodes;

    @Option(
        names = "--zone",
        paramLabel = "NAME",
        description = "Their zone. Default: whichever has the fewest nodes.")
    @Nullable String zone;

    @Override
    List<LocalNode> apply(LocalRealm realm, Admin admin) throws IOException, InterruptedException {
      return new Resizing(realm).grow(cluster, nodes, zone, Deadline.after(Duration.ofMinutes(2)));
    }
  }

  @Command(
      name = "decommission",
      description = "Move everything off nodes, and stop them for good.")
  static final class Decommission extends LocalMaintenance {
    @Parameters(index = "1..*", arity = "1..*", paramLabel = "NODE", description = "Node ids.")
    List<Integer> ids = new ArrayList<>();

    @Mixin final MoveOptions.Accept accept = new MoveOptions.Accept();

    @Override
    List<LocalNode> apply(LocalRealm realm, Admin admin)
        throws IOException, InterruptedException, AdminException {
      try (ProgressDisplay progress = new ProgressDisplay(output.commentary())) {
        new NodeDuties(admin, Deadline.after(null), progress::show).decommission(ids, accept.get());
      }
      new Resizing(realm).remove(ids);
      return realm.folder().nodes();
    }
  }
}
