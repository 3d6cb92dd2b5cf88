package dev.baton.faults;

import dev.baton.bench.Load;
import dev.baton.faults.suite.RandomFaults;
import dev.baton.faults.suite.Session;
import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The command behind {@code scripts/faults}, which gives it namespaces of its own. */
@Command(
    name = "scripts/faults",
    description = "Breaks real nodes under checked load. See docs/fault-tests.md.",
    showDefaultValues = true,
    scope = ScopeType.INHERIT)
public final class Faults {
  @Option(names = "--help", usageHelp = true, scope = ScopeType.INHERIT, description = "Show this.")
  boolean help;

  private Faults() {}

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new Faults()).execute(arguments));
  }

  @Command(description = "Random faults, with moves back and forth.")
  int random(
      @Option(names = "--minutes", defaultValue = "60", description = "Time under faults.")
          int minutes,
      @Option(names = "--round-minutes", defaultValue = "10", description = "The life of a realm.")
          int roundMinutes,
      @Option(names = "--seed", defaultValue = "1", description = "The first round's seed.")
          long seed)
      throws IOException, InterruptedException {
    var session = new Session();
    RandomFaults.run(
        session, Duration.ofMinutes(minutes), Duration.ofMinutes(roundMinutes), seed, Load.small());
    return session.finish();
  }
}
