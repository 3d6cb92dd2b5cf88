package dev.baton.cli.local;

import dev.baton.cli.console.Table;
import dev.baton.server.AdminAccess;
import dev.baton.server.AdminClient;
import dev.baton.server.AdminException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * A row of {@code baton local nodes}.
 *
 * @param pid null for a stopped node
 * @param controller whether the node says that it leads its cluster's control partition
 */
public record NodeListing(
    String cluster,
    int id,
    @Nullable Long pid,
    String data,
    boolean controller,
    String kafka,
    String peer,
    String admin) {

  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);

  /** Asks all the nodes at once, so that silent ones cost one short timeout between them. */
  public static List<NodeListing> of(RealmFolder folder, List<LocalNode> nodes) throws IOException {
    AdminAccess access = folder.access();
    return nodes.stream()
        .gather(Gatherers.mapConcurrent(Math.max(1, nodes.size()), node -> of(node, access)))
        .toList();
  }

  public static Table table(List<NodeListing> nodes) {
    Table table = new Table("CLUSTER", "NODE", "PID", "KAFKA", "PEER", "ADMIN", "");
    for (NodeListing node : nodes) {
      table.add(
          node.cluster,
          node.id,
          node.pid == null ? "stopped" : node.pid,
          node.kafka,
          node.peer,
          node.admin,
          node.controller ? "controller" : "");
    }
    return table;
  }

  private static NodeListing of(LocalNode node, AdminAccess access) {
    return new NodeListing(
        node.cluster(),
        node.id(),
        node.process().pid().orElse(null),
        node.data().toString(),
        node.process().isAwake() && saysItControls(node, access),
        node.kafka(),
        node.peer(),
        node.admin());
  }

  private static boolean saysItControls(LocalNode node, AdminAccess access) {
    try {
      return new AdminClient(List.of(node.admin()), access, REQUEST_TIMEOUT)
          .status().clusters().stream().anyMatch(cluster -> cluster.controller() == node.id());
    } catch (AdminException silent) {
      return false;
    }
  }
}
