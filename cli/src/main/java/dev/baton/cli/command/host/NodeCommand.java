package dev.baton.cli.command.host;

import dev.baton.cli.training.TrainedClasses;
import dev.baton.server.BatonServer;
import dev.baton.server.NodeConfig;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "node", description = "Run one node in the foreground.")
public final class NodeCommand implements Callable<Integer> {
  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "Its settings. Variables override them, as BATON_CFG_NODE_ID does node.id.")
  @Nullable Path config;

  @Option(names = "--check", description = "Only check the settings and the files that they name.")
  boolean check;

  @Spec @Nullable CommandSpec command;

  @Override
  public Integer call() throws Exception {
    NodeConfig settings = NodeConfig.load(config, System.getenv());
    if (check) {
      BatonServer.check(settings);
      Objects.requireNonNull(command)
          .commandLine()
          .getOut()
          .println("The settings of node " + settings.nodeId() + " are in order.");
    } else {
      TrainedClasses.initialize();
      BatonServer.run(settings);
    }
    return ExitCode.OK;
  }
}
