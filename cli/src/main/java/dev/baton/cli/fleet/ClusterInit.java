package dev.baton.cli.fleet;

import dev.baton.cli.console.Deadline;
import dev.baton.cli.operate.Polling;
import dev.baton.core.api.RealmStatus;
import dev.baton.core.api.RealmStatus.NodeStatus;
import dev.baton.server.AdminClient;
import dev.baton.server.AdminException;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Starts a new cluster. It starts on the nodes that its first seed sees, so that must be all. */
public record ClusterInit(AdminClient firstSeed, List<Integer> nodes, Deadline deadline) {
  private static final int NAMED_NODES = 10;

  /** Returns once every node serves. Repeating it is harmless. */
  public void run() throws AdminException, InterruptedException {
    Polling.await(this::advance, deadline, _ -> {});
  }

  /** Returns what is still in the way, if anything. */
  private String advance() throws AdminException {
    RealmStatus status = firstSeed.status();
    List<Integer> unseen = nodesExcept(status, stage -> !stage.equals("down"));
    if (!unseen.isEmpty()) {
      return "these nodes are not connected: " + unseen;
    }
    firstSeed.init();
    List<Integer> idle = nodesExcept(status, "serving"::equals);
    if (!idle.isEmpty()) {
      return "these nodes do not serve: " + idle;
    }
    return status.unavailable() == 0 ? "" : status.unavailable() + " partitions are unavailable";
  }

  private List<Integer> nodesExcept(RealmStatus status, Predicate<String> stages) {
    Set<Integer> excepted =
        status.clusters().stream()
            .flatMap(cluster -> cluster.nodes().stream())
            .filter(node -> stages.test(node.stage()))
            .map(NodeStatus::id)
            .collect(Collectors.toSet());
    return nodes.stream().filter(id -> !excepted.contains(id)).limit(NAMED_NODES).toList();
  }
}
