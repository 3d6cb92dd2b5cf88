package dev.baton.cli;

import dev.baton.server.BatonServer;
import dev.baton.server.NodeConfig;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(name = "node", description = "Run one node in the foreground.")
final class NodeCommand implements Callable<Integer> {
  @Option(names = "--config", required = true, paramLabel = "FILE", description = "Its settings.")
  Path config = Path.of("");

  @Override
  public Integer call() throws Exception {
    BatonServer.run(NodeConfig.load(config));
    return ExitCode.OK;
  }
}
