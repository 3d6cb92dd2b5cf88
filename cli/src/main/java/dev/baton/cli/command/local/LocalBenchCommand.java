package dev.baton.cli.command.local;

import dev.baton.bench.BenchCommand;
import dev.baton.bench.MergeCommand;
import dev.baton.bench.load.Load;
import dev.baton.cli.local.LocalNode;
import dev.baton.cli.local.RealmFolder;
import dev.baton.cli.local.RealmSecurity;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code baton bench}, which can also find its brokers in a local realm. */
@Command(name = "bench", subcommands = MergeCommand.class)
public final class LocalBenchCommand extends BenchCommand {
  @Option(
      names = "--local",
      paramLabel = "DIR",
      description = "Without --bootstrap, use the oldest running cluster of this local realm.")
  @Nullable Path local;

  @Spec @Nullable CommandSpec command;

  /** A secured realm's client settings apply, unless the user gives others. */
  @Override
  protected Load load() {
    OptionSpec clientConfig = Objects.requireNonNull(command).findOption("--client-config");
    if (local != null && clientConfig.getValue() == null) {
      RealmSecurity security = RealmFolder.existing(local).security();
      if (security.isOn()) {
        clientConfig.setValue(security.clientProperties());
      }
    }
    return super.load();
  }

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
