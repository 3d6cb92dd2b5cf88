package dev.baton.cli.command.fleet;

import dev.baton.bench.AdminPorts;
import dev.baton.bench.BenchCommand;
import dev.baton.bench.MergeCommand;
import dev.baton.bench.load.Share;
import dev.baton.bench.report.Report;
import dev.baton.cli.console.Failure;
import dev.baton.cli.fleet.FleetAdminPorts;
import dev.baton.cli.fleet.FleetPlan;
import dev.baton.cli.local.LocalNode;
import dev.baton.cli.local.RealmFolder;
import dev.baton.cli.timetable.StepRecord;
import dev.baton.cli.timetable.StepReport;
import dev.baton.cli.usage.NodeUsage;
import dev.baton.cli.usage.Recorder;
import dev.baton.cli.usage.UsageTables;
import dev.baton.server.AdminAccess;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The subcommands of {@code baton fleet} that load the clusters and tell what that cost. */
final class FleetLoadCommands {
  private FleetLoadCommands() {}

  @Command(name = "load", description = "Run this host's share of a 'baton bench' load.")
  static final class Load extends BenchCommand {
    @Parameters(
        index = "0",
        paramLabel = "PLAN",
        description = "Without --bootstrap, clients know this plan's oldest cluster.")
    Path plan = Path.of("");

    @Option(names = "--host", required = true, paramLabel = "HOST", description = "This host.")
    String host = "";

    @Option(
        names = "--hosts",
        required = true,
        split = ",",
        paramLabel = "HOST",
        description = "All that share the load, in the same order on each.")
    List<String> hosts = new ArrayList<>();

    @Mixin final AdminTrust trust = new AdminTrust();

    @Spec @Nullable CommandSpec command;

    @Override
    protected Optional<AdminPorts> adminPorts() throws IOException {
      RealmFolder folder = FleetPlan.existing(plan).folder();
      return Optional.of(
          new FleetAdminPorts(
              folder.nodes().stream().map(node -> node.setting("admin.advertise")).toList(),
              AdminAccess.read(folder.secretFile(), trust.caFile)));
    }

    @Override
    protected String bootstrap() throws Exception {
      if (Objects.requireNonNull(command).findOption("--bootstrap").getValue() != null) {
        return super.bootstrap();
      }
      FleetPlan fleet = FleetPlan.existing(plan);
      return String.join(",", fleet.addresses(fleet.oldestCluster(), "kafka"));
    }

    @Override
    protected Share share() {
      if (!hosts.contains(host)) {
        throw new Failure(host + " is not among --hosts");
      }
      return new Share(hosts.indexOf(host), hosts.size());
    }
  }

  @Command(
      name = "usage",
      description = "Print what this host and its nodes have used, until no node is running.")
  static final class Usage implements Callable<Integer> {
    @Parameters(index = "0", paramLabel = "DIR", description = "The nodes' folder.")
    Path dir = Path.of("");

    @Option(names = "--every", paramLabel = "TIME", description = "Default: 1s.")
    Duration interval = Duration.ofSeconds(1);

    @Mixin final AdminTrust trust = new AdminTrust();

    @Spec @Nullable CommandSpec command;

    @Override
    public Integer call() throws IOException, InterruptedException {
      Failure.require(interval.toMillis() > 0, "--every must be at least 1ms");
      PrintWriter out = Objects.requireNonNull(command).commandLine().getOut();
      RealmFolder folder = RealmFolder.existing(dir);
      List<LocalNode> nodes = folder.nodes();
      AdminAccess access =
          trust.caFile == null
              ? folder.access()
              : AdminAccess.read(folder.secretFile(), trust.caFile);
      try (var _ = new Recorder(nodes, access, interval, out::println)) {
        while (nodes.stream().anyMatch(node -> node.process().isRunning())) {
          Thread.sleep(interval);
        }
      }
      return ExitCode.OK;
    }
  }

  @Command(
      name = "summary",
      description =
          "Merge the hosts' results, and tell what the nodes used while the load was timed.")
  static final class Summary extends MergeCommand {
    @Option(
        names = "--usage",
        arity = "1..*",
        paramLabel = "FILE",
        description = "What 'baton fleet usage' or 'baton fleet run' recorded on each host.")
    List<Path> usage = new ArrayList<>();

    @Option(
        names = "--steps",
        paramLabel = "FILE",
        description = "The steps of 'baton fleet run', to report on each by itself.")
    @Nullable Path stepsFile;

    private List<StepRecord> steps = List.of();

    @Override
    public Integer call() throws IOException {
      steps = stepsFile == null ? List.of() : StepRecord.read(stepsFile);
      int exitCode = super.call();
      for (StepRecord step : steps) {
        Failure.require(step.succeeded(), "the step '" + step.name() + "' failed");
      }
      return exitCode;
    }

    @Override
    protected String appendix(Report report) throws IOException {
      List<NodeUsage> nodes = NodeUsage.read(usage);
      long fromEpochMs = report.timedFromEpochMs();
      long toEpochMs = fromEpochMs + Math.round(report.timedSeconds() * 1e3);
      List<NodeUsage> timed = NodeUsage.between(fromEpochMs, toEpochMs, nodes);
      return UsageTables.byNode(timed, report.acknowledgedByNode(), report.timedSeconds())
          + "\n\n"
          + (steps.isEmpty()
              ? UsageTables.byCluster(timed)
              : new StepReport(fromEpochMs, report.timeline(), steps, nodes));
    }
  }
}
