package dev.baton.cli.command.host;

import dev.baton.cli.console.Failure;
import dev.baton.cli.option.Output;
import dev.baton.cli.training.Training;
import dev.baton.server.BatonServer;
import dev.baton.server.NodeConfig;
import dev.baton.server.StartupException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "train",
    description = {
      "Make the caches with which nodes and commands start warm.",
      "Run it once for each build and JDK. Repeating it is harmless."
    })
public final class TrainCommand implements Callable<Integer> {
  @Mixin final Output output = new Output();

  @Override
  public Integer call() throws Exception {
    String folder = System.getProperty("baton.cache");
    if (folder == null) {
      throw new Failure("baton.cache is not set; run Baton through its launcher");
    }
    if (!Training.isDone(Path.of(folder))) {
      Training.run(Path.of(folder), output.commentary());
    }
    output.print(Map.of("cache", folder), "The caches are in " + folder);
    return ExitCode.OK;
  }

  /** The process that a training run records. */
  @Command(name = "cohost", hidden = true, description = "Run several nodes in one process.")
  public static final class Cohost implements Callable<Integer> {
    @Parameters(paramLabel = "CONFIG")
    List<Path> configs = List.of();

    @Override
    public Integer call() throws Exception {
      // Nodes that all stop at once have nobody to drain to, and would wait in vain.
      Runtime.getRuntime().addShutdownHook(new Thread(() -> Runtime.getRuntime().halt(0)));
      for (Path config : configs) {
        NodeConfig settings = NodeConfig.load(config, System.getenv());
        Thread.ofPlatform().start(() -> run(settings));
      }
      Thread.currentThread().join();
      return ExitCode.OK;
    }

    private static void run(NodeConfig settings) {
      try {
        BatonServer.run(settings);
      } catch (StartupException failure) {
        throw new Failure(Failure.describe(failure));
      }
    }
  }
}
