package dev.baton.cli.command.local;

import dev.baton.cli.console.Deadline;
import dev.baton.cli.console.Failure;
import dev.baton.cli.local.ClusterSpec;
import dev.baton.cli.local.JvmOptions;
import dev.baton.cli.local.LocalNode;
import dev.baton.cli.local.LocalRealm;
import dev.baton.cli.local.LocalSignpost;
import dev.baton.cli.local.NodeListing;
import dev.baton.cli.local.RealmFolder;
import dev.baton.cli.option.AdoptOption;
import dev.baton.cli.option.NewCluster;
import dev.baton.cli.option.Output;
import dev.baton.server.AdminClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "local",
    description = "Run clusters on this machine, with one process for each node.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      LocalCommand.Up.class,
      LocalCommand.Nodes.class,
      LocalCommand.Start.class,
      LocalCommand.Stop.class,
      LocalMaintenance.Upgrade.class,
      LocalMaintenance.Add.class,
      LocalMaintenance.Decommission.class,
      LocalCommand.Down.class,
      LocalSignpostCommand.class
    })
public final class LocalCommand {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);
  private static final String START_TIMEOUT_HELP = "Give up waiting after this long. Default: 2m.";

  private LocalCommand() {}

  /** Does something to a realm, and then lists the nodes that it concerned. */
  abstract static class Step implements Callable<Integer> {
    @Parameters(index = "0", paramLabel = "DIR", description = "The realm's folder.")
    Path dir = Path.of("");

    @Mixin final Output output = new Output();

    abstract List<LocalNode> apply(LocalRealm realm) throws IOException, InterruptedException;

    RealmFolder folder() {
      return RealmFolder.existing(dir);
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
      try (LocalRealm realm = new LocalRealm(folder())) {
        List<NodeListing> nodes = NodeListing.of(realm.folder(), apply(realm));
        output.print(nodes, NodeListing.table(nodes));
      }
      return ExitCode.OK;
    }
  }

  @Command(name = "up", description = "Create a cluster, or start it again, and wait for it.")
  static final class Up extends Step {
    @Mixin final NewCluster cluster = new NewCluster();
    @Mixin final AdoptOption adopt = new AdoptOption();

    @Option(names = "--nodes", paramLabel = "N", description = "How many nodes. Default: 3.")
    int nodes = 3;

    @Option(
        names = "--zones",
        paramLabel = "N",
        description = "How many zones to spread the nodes over. Default: ${DEFAULT-VALUE}.")
    int zones = ClusterSpec.DEFAULT_ZONES;

    @Option(
        names = "--own-addresses",
        description = "Give each node a loopback address of its own, for firewall rules.")
    boolean ownAddresses;

    @Option(
        names = "--secure",
        description = "Give a new realm its own CA, TLS on every port, and credentials.")
    boolean secure;

    @Option(
        names = "--no-auto-create",
        description = "Have a new realm create no topic when a client first names it.")
    boolean noAutoCreate;

    @Option(
        names = "--base-port",
        paramLabel = "PORT",
        description = "The first Kafka port to try. Default: ${DEFAULT-VALUE}.")
    int basePort = ClusterSpec.DEFAULT_BASE_PORT;

    @Option(names = "--timeout", paramLabel = "TIME", description = START_TIMEOUT_HELP)
    Duration timeout = START_TIMEOUT;

    @Override
    RealmFolder folder() {
      return new RealmFolder(dir);
    }

    @Override
    List<LocalNode> apply(LocalRealm realm) throws IOException, InterruptedException {
      LocalRealm.Init plain =
          noAutoCreate ? AdminClient::init : AdminClient::initWithAutomaticTopics;
      LocalRealm.Init init =
          adopt
              .properties()
              .<LocalRealm.Init>map(it -> client -> client.initToAdopt(it))
              .orElse(plain);
      boolean adopts = adopt.properties().isPresent();
      Failure.require(
          !adopts || (cluster.link == null && !noAutoCreate),
          "--adopt founds a realm with Kafka's own settings, so it takes neither --link nor --no-auto-create");
      if (secure) {
        realm.secure();
      }
      if (adopts) {
        realm.leaveUsersToKafka();
      }
      return realm.up(
          new ClusterSpec(
              cluster.name,
              nodes,
              cluster.store,
              cluster.link,
              zones,
              ownAddresses,
              basePort,
              JvmOptions.sharing(nodes, cluster.heapBytes())),
          init,
          Deadline.after(timeout));
    }
  }

  @Command(name = "nodes", description = "List the nodes, with their pids and addresses.")
  static final class Nodes extends Step {
    @Override
    List<LocalNode> apply(LocalRealm realm) throws IOException {
      return realm.folder().nodes();
    }
  }

  @Command(
      name = "start",
      description = "Start stopped nodes. An emptied data folder comes back as a blank disk.")
  static final class Start extends Step {
    @Parameters(index = "1..*", arity = "1..*", paramLabel = "NODE", description = "Node ids.")
    List<Integer> ids = new ArrayList<>();

    @Option(names = "--no-wait", description = "Return without waiting until the nodes serve.")
    boolean noWait;

    @Option(names = "--timeout", paramLabel = "TIME", description = START_TIMEOUT_HELP)
    Duration timeout = START_TIMEOUT;

    @Override
    List<LocalNode> apply(LocalRealm realm) throws IOException, InterruptedException {
      List<LocalNode> nodes = realm.folder().nodes(ids);
      if (noWait) {
        realm.launch(nodes);
      } else {
        realm.start(nodes, Deadline.after(timeout));
      }
      return nodes;
    }
  }

  @Command(name = "stop", description = "Drain some nodes and stop them. Their data stays.")
  static final class Stop extends Step {
    @Parameters(index = "1..*", arity = "1..*", paramLabel = "NODE", description = "Node ids.")
    List<Integer> ids = new ArrayList<>();

    @Option(names = "--kill", description = "Use SIGKILL, as in a crash.")
    boolean kill;

    @Override
    List<LocalNode> apply(LocalRealm realm) throws IOException, InterruptedException {
      List<LocalNode> nodes = realm.folder().nodes(ids);
      if (kill) {
        realm.kill(nodes);
      } else {
        realm.stop(nodes);
      }
      return nodes;
    }
  }

  @Command(name = "down", description = "Stop every node and signpost. The nodes' data stays.")
  static final class Down extends Step {
    @Option(names = "--cluster", paramLabel = "NAME", description = "Only this cluster's nodes.")
    @Nullable String cluster;

    @Override
    List<LocalNode> apply(LocalRealm realm) throws IOException, InterruptedException {
      if (cluster == null) {
        for (LocalSignpost signpost : LocalSignpost.all(realm.folder())) {
          signpost.stop();
        }
      }
      List<LocalNode> nodes =
          cluster == null ? realm.folder().nodes() : realm.folder().cluster(cluster);
      realm.stop(nodes);
      return nodes;
    }
  }
}
