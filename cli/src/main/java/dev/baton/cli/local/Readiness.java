package dev.baton.cli.local;

import dev.baton.cli.console.Deadline;
import dev.baton.cli.console.Failure;
import dev.baton.core.api.RealmStatus;
import dev.baton.core.api.RealmStatus.NodeStatus;
import dev.baton.server.AdminAccess;
import dev.baton.server.AdminClient;
import dev.baton.server.AdminException;
import dev.baton.server.net.Address;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** The waits between starting nodes and using them. Each ends at once if one of the nodes dies. */
final class Readiness {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);

  private final List<LocalNode> nodes;
  private final Deadline deadline;
  private final AdminAccess access;

  Readiness(RealmFolder folder, List<LocalNode> nodes, Deadline deadline) throws IOException {
    this.nodes = nodes;
    this.deadline = deadline;
    this.access = folder.access();
  }

  /** A cluster starts on the nodes that its first seed sees, so that must be all of them. */
  void awaitConnected() throws IOException, InterruptedException {
    await(nodes.getFirst(), client -> firstUnseen(client.status()));
  }

  void initialize(LocalRealm.Init init) throws IOException, InterruptedException {
    await(
        nodes.getFirst(),
        client -> {
          init.send(client);
          return Optional.empty();
        });
  }

  void awaitServing() throws IOException, InterruptedException {
    for (LocalNode node : nodes) {
      await(node, client -> notServing(node, client.status()));
    }
  }

  void awaitAvailable() throws IOException, InterruptedException {
    for (LocalNode node : nodes) {
      await(
          node,
          client -> {
            RealmStatus status = client.status();
            return status.unavailable() == 0 || status.stage().equals("retired")
                ? notServing(node, status)
                : Optional.of("sees " + status.unavailable() + " unavailable partitions");
          });
    }
  }

  private Optional<String> firstUnseen(RealmStatus status) {
    Set<Integer> seen =
        status.clusters().stream()
            .flatMap(cluster -> cluster.nodes().stream())
            .filter(node -> !node.stage().equals("down"))
            .map(NodeStatus::id)
            .collect(Collectors.toSet());
    return nodes.stream()
        .filter(node -> !seen.contains(node.id()))
        .findFirst()
        .map(node -> "does not see node " + node.id());
  }

  private static Optional<String> notServing(LocalNode node, RealmStatus status) {
    return switch (status.stage()) {
      case "serving", "retired" -> closedPort(node);
      default -> Optional.of("is " + status.stage() + ", not serving");
    };
  }

  /** A node opens its Kafka port a moment after it begins to serve, or to be a signpost. */
  private static Optional<String> closedPort(LocalNode node) {
    try (Socket socket = new Socket()) {
      socket.connect(
          Address.parse(node.kafka()).resolve().getFirst(), (int) REQUEST_TIMEOUT.toMillis());
      return Optional.empty();
    } catch (IOException _) {
      return Optional.of("has not opened its Kafka port");
    }
  }

  private void await(LocalNode node, Check check) throws IOException, InterruptedException {
    AdminClient client = new AdminClient(List.of(node.admin()), access, REQUEST_TIMEOUT);
    while (true) {
      Optional<String> obstacle;
      try {
        obstacle = check.obstacle(client);
      } catch (AdminException failure) {
        if (failure.kind() == AdminException.Kind.REFUSED) {
          throw new Failure("node " + node.id() + " refused: " + Failure.describe(failure));
        }
        obstacle = Optional.of("is not ready: " + Failure.describe(failure));
      }
      if (obstacle.isEmpty()) {
        return;
      }
      for (LocalNode each : nodes) {
        each.process().requireRunning();
      }
      deadline.pauseOrFail("node %d %s (see %s)".formatted(node.id(), obstacle.get(), node.log()));
    }
  }

  private interface Check {
    /** What keeps the node from being ready, worded to follow "node 1001". */
    Optional<String> obstacle(AdminClient client) throws AdminException;
  }
}
