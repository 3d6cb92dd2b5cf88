package dev.baton.server;

import dev.baton.adopt.survey.KafkaCheck;
import dev.baton.core.api.KafkaFitness;
import dev.baton.groups.Coordinators;
import dev.baton.server.net.ThreadPriorities;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one node in this process.
 *
 * <p>A node that is told to end drains first, but only for its clients' sake. All that it has
 * acknowledged is already on disk, so for the data stopping and crashing are the same, and recovery
 * is the only way to start.
 */
public final class BatonServer {
  private static final Logger LOG = LoggerFactory.getLogger(BatonServer.class);

  /** The exit status after a bug or a failed disk: EX_SOFTWARE. */
  private static final int HALTED = 70;

  private BatonServer() {}

  /**
   * Blocks until the process is told to end. A failure of the running node halts the process.
   *
   * @throws StartupException if the node cannot start, or finds that it can never serve
   */
  public static void run(NodeConfig config) throws StartupException {
    Thread.setDefaultUncaughtExceptionHandler((_, failure) -> halt(failure));
    Thread.ofPlatform().daemon().name("warm-up").start(Coordinators::warmUp);
    try (var node = RunningNode.start(config, BatonServer::halt)) {
      ThreadPriorities.start();
      // A JVM takes a while to exit. Closing the sockets first lets peers take over at once.
      Runtime.getRuntime().addShutdownHook(new Thread(node::drainAndStop, "stop"));
      node.serve();
    }
  }

  /** Reads the files that the settings name, as a start would. It touches no port and no data. */
  public static void check(NodeConfig config) throws StartupException {
    new NodeSecurity(config, /* strict= */ true).close();
  }

  /** What would stand against so many nodes, like this one if given, adopting a Kafka cluster. */
  public static KafkaFitness checkKafka(
      Map<String, String> properties, Optional<NodeConfig> node, int nodes)
      throws InterruptedException {
    return KafkaCheck.run(
        properties,
        node.map(
            it -> new KafkaCheck.OwnNode(it.nodeId(), ListenerConfig.forAdoption(it.listeners()))),
        nodes);
  }

  private static void halt(Throwable failure) {
    try {
      LOG.error("Halting after a failure: {}", failure.toString(), failure);
    } finally {
      Runtime.getRuntime().halt(HALTED);
    }
  }
}
