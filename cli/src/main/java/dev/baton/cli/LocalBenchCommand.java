package dev.baton.cli;

import dev.baton.bench.BenchCommand;
import dev.baton.cli.local.LocalNode;
import dev.baton.cli.local.RealmFolder;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code baton bench}, which can also find its brokers in a local realm. */
@Command(name = "bench")
final class LocalBenchCommand extends BenchCommand {
  @Option(
      names = "--local",
      paramLabel = "DIR",
      description = "Without --bootstrap, use the oldest running cluster of this local realm.")
  @Nullable Path local;

  @Spec @Nullable CommandSpec command;

  /** Like applications that were deployed before a move, the clients know only the old nodes. */
  @Override
  protected String bootstrap() throws Exception {
    if (local == null
        || Objects.requireNonNull(command).findOption("--bootstrap").getValue() != null) {
      return super.bootstrap();
    }
    List<LocalNode> awake = RealmFolder.existing(local).awakeNodes();
    String oldest = awake.getFirst().cluster();
    return LocalNode.bootstrap(
        awake.stream().filter(node -> node.cluster().equals(oldest)).toList());
  }
}
