package dev.baton.bench;

import dev.baton.bench.report.Limits;
import dev.baton.bench.report.Report;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** The flags that say what fails a run and how its report is printed. */
final class Verdict {
  @Option(
      names = "--planned",
      description = "Fail on any client error or rebalance after the warm-up.")
  private boolean planned;

  @Option(
      names = "--max-wait",
      paramLabel = "TIME",
      converter = Converters.Durations.class,
      description = "Fail on a longer worst wait.")
  private @Nullable Duration maxWait;

  @Option(names = "--json", description = "Print the report as JSON.")
  private boolean json;

  /** Where other text goes: with JSON, to standard error, so that the output is one value. */
  PrintWriter commentary(CommandLine command) {
    return json ? command.getErr() : command.getOut();
  }

  /** Prints the report, and returns the exit code. */
  int pronounce(Report report, CommandLine command) {
    Limits limits = new Limits(planned, maxWait);
    PrintWriter out = command.getOut();
    out.println(json ? report.toJson(limits) : report.toText(limits).stripTrailing());
    out.flush();
    List<String> failures = report.failures(limits);
    if (failures.isEmpty()) {
      return 0;
    }
    command.getErr().println("bench: failed: " + failures.getFirst());
    command.getErr().flush();
    return 1;
  }
}
