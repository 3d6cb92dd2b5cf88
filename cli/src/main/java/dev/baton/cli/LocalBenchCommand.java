package dev.baton.cli;

import dev.baton.bench.BenchCommand;
import dev.baton.cli.local.LocalNode;
import dev.baton.cli.local.RealmFolder;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code baton bench}, which can also find its brokers in a local realm. */
@Command(name = "bench")
final class LocalBenchCommand extends BenchCommand {
  @Option(
      names = "--local",
      paramLabel = "DIR",
      description = "Bootstrap from the oldest running cluster of this local realm.")
  @Nullable Path local;

  /** Like applications that were deployed before a move, the clients know only the old nodes. */
  @Override
  protected String bootstrap() throws Exception {
    if (local == null) {
      return super.bootstrap();
    }
    List<LocalNode> awake = RealmFolder.existing(local).awakeNodes();
    String oldest = awake.getFirst().cluster();
    return LocalNode.bootstrap(
        awake.stream().filter(node -> node.cluster().equals(oldest)).toList());
  }
}
