package dev.baton.bench;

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

/** {@code baton bench merge}. */
@Command(name = "merge", description = "Make one report from the --results files of all parts.")
final class MergeCommand implements Callable<Integer> {
  @SuppressWarnings("NullAway.Init") // Set by picocli.
  @Spec
  private CommandSpec spec;

  @Parameters(paramLabel = "FILE", arity = "1..*", description = "One for each part.")
  private List<Path> files = new ArrayList<>();

  @Mixin private Verdict verdict = new Verdict();

  @Override
  public Integer call() {
    Results whole = Results.merge(files.stream().map(MergeCommand::read).toList());
    try {
      whole.requireWhole();
    } catch (IllegalArgumentException e) {
      throw BenchException.of("cannot merge", e);
    }
    return verdict.pronounce(whole.report(), spec.commandLine());
  }

  private static Results read(Path file) {
    try {
      return Worker.JSON.readValue(file.toFile(), Results.class);
    } catch (IOException e) {
      throw BenchException.of("cannot read results from " + file, e);
    }
  }
}
