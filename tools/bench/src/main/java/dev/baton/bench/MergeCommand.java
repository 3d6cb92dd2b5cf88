package dev.baton.bench;

import dev.baton.bench.report.Report;
import dev.baton.bench.report.Results;
import dev.baton.bench.run.BenchException;
import dev.baton.bench.run.Worker;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code baton bench merge}. A subclass may add to the report, in {@link #appendix}. */
@Command(name = "merge", description = "Make one report from the --results files of all parts.")
public class MergeCommand implements Callable<Integer> {
  @SuppressWarnings("NullAway.Init") // Set by picocli.
  @Spec
  private CommandSpec spec;

  @Parameters(paramLabel = "FILE", arity = "1..*", description = "One for each part.")
  private List<Path> files = new ArrayList<>();

  @Mixin private Verdict verdict = new Verdict();

  /** Text to follow the report. */
  protected String appendix(Report report) throws IOException {
    return "";
  }

  @Override
  public Integer call() throws IOException {
    Report report = readAll().report();
    String appendix = appendix(report);
    int exitCode = verdict.pronounce(report, spec.commandLine());
    if (!appendix.isEmpty()) {
      verdict.commentary(spec.commandLine()).println(appendix);
    }
    return exitCode;
  }

  /** A file that is missing or damaged fails the run, but does not hide what the others found. */
  private Results readAll() {
    List<Results> read = new ArrayList<>();
    List<String> failures = new ArrayList<>();
    for (Path file : files) {
      try {
        read.add(Worker.JSON.readValue(file.toFile(), Results.class));
      } catch (IOException e) {
        failures.add("cannot read results from " + file + ": " + BenchException.reasonFor(e));
      }
    }
    if (read.isEmpty()) {
      throw new BenchException(failures.getFirst());
    }
    try {
      Results whole = Results.merge(read).asWhole();
      for (String failure : failures) {
        whole = whole.unchecked(failure);
      }
      return whole;
    } catch (IllegalArgumentException e) {
      throw BenchException.of("cannot merge", e);
    }
  }
}
