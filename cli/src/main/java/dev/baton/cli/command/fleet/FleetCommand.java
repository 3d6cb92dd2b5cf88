package dev.baton.cli.command.fleet;

import dev.baton.cli.console.Deadline;
import dev.baton.cli.fleet.ClusterInit;
import dev.baton.cli.fleet.FleetPlan;
import dev.baton.cli.fleet.FleetSpec;
import dev.baton.cli.local.ClusterSpec;
import dev.baton.cli.local.JvmOptions;
import dev.baton.cli.local.LocalNode;
import dev.baton.cli.local.LocalRealm;
import dev.baton.cli.local.RealmFolder;
import dev.baton.cli.operate.Admin;
import dev.baton.cli.option.NewCluster;
import dev.baton.cli.option.Output;
import dev.baton.server.AdminAccess;
import dev.baton.server.AdminException;
import dev.baton.server.StartupException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "fleet",
    description =
        "Run and load clusters on many hosts. Each command acts on the host where it runs.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      FleetCommand.Plan.class,
      FleetCommand.Start.class,
      FleetCommand.Init.class,
      FleetCommand.Addresses.class,
      FleetLoadCommands.Load.class,
      FleetLoadCommands.Usage.class,
      FleetRunCommand.class,
      FleetLoadCommands.Summary.class
    })
public final class FleetCommand {
  private FleetCommand() {}

  abstract static class Step implements Callable<Integer> {
    @Parameters(index = "0", paramLabel = "PLAN", description = "The plan's folder.")
    Path plan = Path.of("");

    @Mixin final Output output = new Output();
  }

  @Command(name = "plan", description = "Write the configs of a cluster's nodes.")
  static final class Plan extends Step {
    @Mixin final NewCluster cluster = new NewCluster();

    @Option(
        names = "--hosts",
        required = true,
        split = ",",
        paramLabel = "HOST",
        description = "The names by which its hosts reach each other.")
    List<String> hosts = new ArrayList<>();

    @Option(names = "--nodes-per-host", paramLabel = "N", description = "Default: 1.")
    int nodesPerHost = 1;

    @Option(
        names = "--zones",
        paramLabel = "N",
        description = "Hosts take the zones in turn. Default: ${DEFAULT-VALUE}.")
    int zones = ClusterSpec.DEFAULT_ZONES;

    @Option(
        names = "--listen-by-name",
        description = "Listen only on the address that a host's name has, and not on all.")
    boolean listenByName;

    @Option(
        names = "--base-port",
        paramLabel = "PORT",
        description = "A host's first Kafka port. Default: ${DEFAULT-VALUE}.")
    int basePort = ClusterSpec.DEFAULT_BASE_PORT;

    @Option(
        names = "--cores",
        paramLabel = "N",
        description = "Size each node's threads for so many. Default: all its host's.")
    @Nullable Integer cores;

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A setting for every node.")
    Map<String, String> settings = new HashMap<>();

    @Override
    public Integer call() throws IOException, StartupException {
      FleetPlan fleet = new FleetPlan(new RealmFolder(plan));
      fleet.add(
          new FleetSpec(
              cluster.name,
              hosts,
              nodesPerHost,
              cluster.store,
              cluster.link,
              zones,
              listenByName,
              basePort,
              JvmOptions.onHost(nodesPerHost, cluster.heapBytes(), cores),
              settings));
      List<Integer> ids = fleet.folder().cluster(cluster.name).stream().map(LocalNode::id).toList();
      output.print(ids, "Planned nodes " + ids.getFirst() + " to " + ids.getLast() + ".");
      return ExitCode.OK;
    }
  }

  @Command(
      name = "start",
      description = "Start those of this host's nodes that are stopped. It does not wait for them.")
  static final class Start extends Step {
    @Option(
        names = "--host",
        required = true,
        paramLabel = "HOST",
        description = "This host's name in the plan.")
    String host = "";

    @Option(
        names = "--dir",
        required = true,
        paramLabel = "DIR",
        description = "Where its nodes keep their data and logs. 'baton local' works on it.")
    Path dir = Path.of("");

    @Override
    public Integer call() throws IOException, InterruptedException {
      try (LocalRealm realm = new LocalRealm(new RealmFolder(dir))) {
        List<LocalNode> nodes = FleetPlan.existing(plan).install(host, realm.folder());
        realm.launch(nodes);
        List<Integer> ids = nodes.stream().map(LocalNode::id).toList();
        output.print(ids, "Nodes " + ids + " are started.");
      }
      return ExitCode.OK;
    }
  }

  @Command(
      name = "init",
      description = "Wait for all the nodes of a cluster, and start it on them.")
  static final class Init extends Step {
    @Option(names = "--cluster", required = true, paramLabel = "NAME", description = "Its name.")
    String cluster = "";

    @Option(
        names = "--timeout",
        paramLabel = "TIME",
        description = "Give up waiting after this long. Default: 5m.")
    Duration timeout = Duration.ofMinutes(5);

    @Mixin final AdminTrust trust = new AdminTrust();

    @Override
    public Integer call() throws IOException, InterruptedException, AdminException {
      FleetPlan fleet = FleetPlan.existing(plan);
      List<Integer> ids = fleet.folder().cluster(cluster).stream().map(LocalNode::id).toList();
      List<String> firstSeed = fleet.addresses(cluster, "admin").subList(0, 1);
      Admin admin =
          Admin.connect(firstSeed, AdminAccess.read(fleet.folder().secretFile(), trust.caFile));
      new ClusterInit(admin.client(), ids, Deadline.after(timeout)).run();
      output.print(Map.of("initialized", true), "All " + ids.size() + " nodes serve.");
      return ExitCode.OK;
    }
  }

  @Command(
      name = "addresses",
      description = "Print a cluster's addresses, for --admin or --bootstrap.")
  static final class Addresses extends Step {
    enum Port {
      KAFKA,
      ADMIN
    }

    @Option(names = "--cluster", required = true, paramLabel = "NAME", description = "Its name.")
    String cluster = "";

    @Option(names = "--port", paramLabel = "PORT", description = "admin (default) or kafka.")
    Port port = Port.ADMIN;

    @Override
    public Integer call() throws IOException {
      List<String> addresses =
          FleetPlan.existing(plan).addresses(cluster, port.name().toLowerCase(Locale.ROOT));
      output.print(addresses, String.join(",", addresses));
      return ExitCode.OK;
    }
  }
}
