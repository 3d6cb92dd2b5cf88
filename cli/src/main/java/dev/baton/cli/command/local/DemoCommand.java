package dev.baton.cli.command.local;

import dev.baton.bench.load.Load;
import dev.baton.bench.load.Preset;
import dev.baton.bench.report.Limits;
import dev.baton.bench.report.Report;
import dev.baton.bench.timing.Latencies;
import dev.baton.cli.console.Failure;
import dev.baton.cli.demo.Demo;
import dev.baton.cli.option.Output;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "demo",
    description = "Move a loaded cluster on this machine, and check that nothing was lost.")
public final class DemoCommand implements Callable<Integer> {
  enum Choice {
    SMALL,
    DEPOT
  }

  @Option(
      names = "--load",
      paramLabel = "LOAD",
      description = "small (default) suits two cores; depot needs about thirty.")
  Choice preset = Choice.SMALL;

  @Option(names = "--keep", description = "Leave the folder, with the nodes' logs, afterwards.")
  boolean keep;

  @Option(
      names = "--max-wait",
      paramLabel = "TIME",
      description = "Fail on a longer worst wait. Default: 3s.")
  Duration maxWait = Latencies.PROMISED;

  @Mixin final Output output = new Output();

  @Override
  public Integer call() throws Exception {
    Load load = preset == Choice.DEPOT ? Preset.DEPOT.load() : Demo.smallLoad();
    Report report = Demo.run(load, keep, output.commentary());
    var limits = new Limits(true, maxWait);
    output.printEither(report.toJson(limits), "\n" + report.toText(limits).stripTrailing());
    List<String> failures = report.failures(limits);
    if (!failures.isEmpty()) {
      throw new Failure("the demo failed: " + String.join("; ", failures));
    }
    return ExitCode.OK;
  }
}
