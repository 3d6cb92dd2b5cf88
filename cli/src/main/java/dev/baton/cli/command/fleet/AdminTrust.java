package dev.baton.cli.command.fleet;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option of the fleet's commands that call admin ports. */
final class AdminTrust {
  @Option(
      names = "--ca-file",
      paramLabel = "FILE",
      description = "Use TLS to the admin ports, and trust these PEM certificates.")
  @Nullable Path caFile;
}
