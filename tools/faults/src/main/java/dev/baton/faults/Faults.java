package dev.baton.faults;

import dev.baton.bench.load.Preset;
import dev.baton.faults.suite.Overload;
import dev.baton.faults.suite.RandomFaults;
import dev.baton.faults.suite.Scenario;
import dev.baton.faults.suite.Scenarios;
import dev.baton.faults.suite.Session;
import dev.baton.faults.suite.Waits;
import dev.baton.faults.trial.Setup;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ScopeType;

/** The command behind {@code scripts/faults}, which gives it namespaces of its own. */
@Command(
    name = "scripts/faults",
    description = "Breaks real nodes under checked load. See docs/testing.md.",
    showDefaultValues = true,
    scope = ScopeType.INHERIT)
public final class Faults implements Callable<Integer> {
  /** The presets that one machine can run beside its nodes. */
  enum Choice {
    SMALL,
    DEPOT
  }

  private final CommandLine commandLine;

  @Option(names = "--help", usageHelp = true, scope = ScopeType.INHERIT, description = "Show this.")
  boolean help;

  @Option(names = "--seed", scope = ScopeType.INHERIT, description = "Fixes the random choices.")
  long seed = 1;

  @Parameters(paramLabel = "SCENARIO", description = "Scenarios to run, as `list` names them.")
  List<String> names = List.of();

  private Faults() {
    commandLine = new CommandLine(this).setCaseInsensitiveEnumValuesAllowed(true);
  }

  public static void main(String[] arguments) {
    System.exit(new Faults().commandLine.execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    require(!names.isEmpty(), "Name a command or a scenario.");
    return run(names.stream().map(this::scenario).toList());
  }

  @Command(description = "Name the scenarios.")
  void list() {
    Scenarios.all().forEach(each -> System.out.printf("%-19s%s%n", each.name(), each.summary()));
  }

  @Command(
      name = "short",
      description = "What CI runs: the scenarios `sampler`, `slow-nodes` and `overload`.")
  int brief() throws IOException, InterruptedException {
    return run(List.of(Scenarios.sampler(), Scenarios.slowNodes(), Overload.scenario()));
  }

  @Command(description = "Every scenario.")
  int all() throws IOException, InterruptedException {
    return run(Scenarios.all());
  }

  @Command(description = "Random faults, with moves back and forth.")
  int random(
      @Option(
              names = "--minutes",
              paramLabel = "N",
              defaultValue = "60",
              description = "Time under faults.")
          int minutes,
      @Option(
              names = "--round-minutes",
              paramLabel = "N",
              defaultValue = "10",
              description = "The life of each realm.")
          int roundMinutes,
      @Option(
              names = "--retention-minutes",
              paramLabel = "N",
              defaultValue = "0",
              description = "Delete older records. No group then lags, and nothing is read back.")
          int retentionMinutes)
      throws IOException, InterruptedException {
    require(minutes > 0 && roundMinutes > 0, "Minutes must be 1 or more.");
    var session = new Session();
    Setup setup =
        retentionMinutes > 0
            ? Setup.SMALL.withRetention(Duration.ofMinutes(retentionMinutes))
            : Setup.SMALL;
    RandomFaults.run(
        session, setup.load(), Duration.ofMinutes(minutes), Duration.ofMinutes(roundMinutes), seed);
    return session.finish();
  }

  @Command(description = "Measure the waits that killed, slow and silent nodes cause.")
  int waits(
      @Option(
              names = "--load",
              paramLabel = "small|depot",
              defaultValue = "small",
              description = "The bench's load.")
          Choice preset)
      throws IOException, InterruptedException {
    var session = new Session();
    Waits.run(
        session,
        Setup.SMALL.withNodes(3, 5).with(Preset.valueOf(preset.name()).load().withSeed(seed)),
        seed);
    return session.finish();
  }

  private int run(List<Scenario> scenarios) throws IOException, InterruptedException {
    var session = new Session();
    for (Scenario scenario : scenarios) {
      scenario.run(session, seed);
    }
    return session.finish();
  }

  private Scenario scenario(String name) {
    return Scenarios.all().stream()
        .filter(each -> each.name().equals(name))
        .findAny()
        .orElseThrow(() -> new ParameterException(commandLine, "No scenario is named " + name));
  }

  private void require(boolean holds, String message) {
    if (!holds) {
      throw new ParameterException(commandLine, message);
    }
  }
}
