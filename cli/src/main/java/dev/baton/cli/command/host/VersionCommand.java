package dev.baton.cli.command.host;

import dev.baton.cli.option.Output;
import dev.baton.server.Build;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

@Command(
    name = "version",
    description = "Show this build's id, and the feature levels it supports.")
public final class VersionCommand implements Callable<Integer> {
  @Mixin final Output output = new Output();

  @Override
  public Integer call() throws IOException {
    Build build = Build.current();
    output.print(
        build,
        "Build %s, for feature levels up to %d".formatted(build.id(), build.maxFeatureLevel()));
    return ExitCode.OK;
  }
}
