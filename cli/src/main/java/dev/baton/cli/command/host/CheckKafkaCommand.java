package dev.baton.cli.command.host;

import ch.qos.logback.classic.Logger;
import dev.baton.cli.console.Failure;
import dev.baton.cli.operate.MoveText;
import dev.baton.cli.option.AdoptOption;
import dev.baton.cli.option.Output;
import dev.baton.core.api.KafkaFitness;
import dev.baton.core.api.MovePlan.Result;
import dev.baton.server.BatonServer;
import dev.baton.server.NodeConfig;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "check-kafka",
    description = {
      "List all that stands against adopting a Kafka cluster.",
      "It needs no node of Baton, and changes nothing. It exits with 1 if anything is blocked."
    })
public final class CheckKafkaCommand implements Callable<Integer> {
  private static final int MAX_NODES = 1_000;

  @Parameters(paramLabel = "FILE", description = "The properties, as for init --adopt.")
  Path file = Path.of("");

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "A node's settings, whose id and listeners are compared with Kafka's.")
  @Nullable Path config;

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "How many nodes Baton will have. Default: ${DEFAULT-VALUE}.")
  int nodes = 3;

  @Mixin final Output output = new Output();

  @Override
  public Integer call() throws Exception {
    Failure.require(nodes > 0 && nodes <= MAX_NODES, "--nodes must be 1 to " + MAX_NODES);
    // The result names each cause once, which Kafka's client would log at every attempt.
    ((Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME)).detachAndStopAllAppenders();
    Optional<NodeConfig> own =
        config == null ? Optional.empty() : Optional.of(NodeConfig.load(config, System.getenv()));
    KafkaFitness found = BatonServer.checkKafka(AdoptOption.publicPartOf(file), own, nodes);
    boolean isBlocked = found.checks().stream().anyMatch(it -> it.result() == Result.BLOCKED);

    var text = new StringJoiner("\n\n").add(MoveText.ofChecks(found.checks()));
    addList(text, "Not checked:", found.unchecked());
    addList(
        text,
        "These lines give a node listeners like Kafka's. Fill in what is in capitals:",
        found.listeners());
    text.add(
        isBlocked
            ? "Settle what is blocked, and check again."
            : "Nothing that was checked stands against an adoption.");
    output.print(found, text);
    return isBlocked ? ExitCode.SOFTWARE : ExitCode.OK;
  }

  private static void addList(StringJoiner text, String heading, List<String> lines) {
    if (!lines.isEmpty()) {
      text.add(heading + "\n  " + String.join("\n  ", lines));
    }
  }
}
