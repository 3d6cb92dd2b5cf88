package dev.baton.cli.command.fleet;

import dev.baton.cli.fleet.FleetPlan;
import dev.baton.cli.timetable.Fleet;
import dev.baton.cli.timetable.HostRun;
import dev.baton.cli.timetable.Step;
import dev.baton.cli.timetable.Timetable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "run",
    description =
        "Play this host's part in a move and an upgrade under load. Run it once on every host of a"
            + " new plan, with the same options but for --host.")
final class FleetRunCommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "PLAN", description = "A plan with two clusters.")
  Path plan = Path.of("");

  @Parameters(
      index = "1..*",
      paramLabel = "LOAD_OPTION",
      description = "After --, options of 'baton bench' for a load of light clients.")
  List<String> loadOptions = new ArrayList<>();

  @Option(names = "--host", required = true, paramLabel = "HOST", description = "This host.")
  String host = "";

  @Option(
      names = "--load-hosts",
      required = true,
      split = ",",
      paramLabel = "HOST",
      description = "Those that share the load. The first also runs the operator's commands.")
  List<String> loadHosts = new ArrayList<>();

  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIR",
      description = "Where this host's nodes keep their data and logs.")
  Path dir = Path.of("");

  @Option(
      names = "--out",
      required = true,
      paramLabel = "DIR",
      description = "Gets the files that 'baton fleet summary' reads.")
  Path out = Path.of("");

  @Option(
      names = "--begin",
      required = true,
      paramLabel = "DATE",
      description =
          "When timing begins, as from `date -Is -d '+3 min'`. The load must be warm by then.")
  OffsetDateTime begin = OffsetDateTime.MIN;

  @Option(
      names = "--steps",
      split = ",",
      paramLabel = "STEP",
      description = "Some of ${COMPLETION-CANDIDATES}. Default: all.")
  List<Step> steps = new ArrayList<>();

  @Option(names = "--control", paramLabel = "TIME", description = "Its length. Default: 60s.")
  Duration control = Duration.ofSeconds(60);

  @Option(
      names = "--step-limit",
      paramLabel = "TIME",
      description = "Stop if a later step takes longer. Default: 10m.")
  Duration stepLimit = Duration.ofMinutes(10);

  @Option(
      names = "--fault-gap",
      paramLabel = "TIME",
      description = "From one fault to the next. Default: 25s.")
  Duration faultGap = Duration.ofSeconds(25);

  @Mixin final AdminTrust trust = new AdminTrust();

  @Spec @Nullable CommandSpec command;

  @Override
  public Integer call() throws IOException, InterruptedException {
    List<Step> chosen = steps.isEmpty() ? List.of(Step.values()) : steps;
    new HostRun(
            Fleet.of(FleetPlan.existing(plan), trust.caFile),
            new Timetable(chosen, begin.toInstant(), control, stepLimit, faultGap),
            host,
            loadHosts,
            loadOptions,
            dir,
            out,
            Objects.requireNonNull(command).commandLine().getOut())
        .play();
    return ExitCode.OK;
  }
}
