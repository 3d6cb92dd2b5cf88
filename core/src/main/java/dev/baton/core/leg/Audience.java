package dev.baton.core.leg;

import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.peer.Directory;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.Route;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Chooses whom a leader feeds. Facts cross to another cluster once, and are relayed there. */
final class Audience {
  private Audience() {}

  /** Each node to feed, with the shadows that it should feed in turn. */
  static Map<Integer, List<Integer>> ofLeader(Replica replica) {
    Host host = replica.host();
    var audience = new LinkedHashMap<Integer, List<Integer>>();
    var remote = new LinkedHashMap<String, List<Integer>>();
    for (int node : candidates(replica)) {
      NodeInfo info = host.directory().info(node);
      if (info == null || node == host.node() || replica.participant(node) == null) {
        continue;
      }
      if (info.getCluster().equals(host.cluster())) {
        audience.put(node, List.of());
      } else {
        remote.computeIfAbsent(info.getCluster(), _ -> new ArrayList<>()).add(node);
      }
    }
    remote.values().forEach(nodes -> audience.put(nodes.removeFirst(), nodes));
    return audience;
  }

  /** Whether every node has a copy of the partition, whatever its route says. */
  static boolean isEveryone(PartitionId partition) {
    return partition.isControl() || partition.equals(PartitionId.CATALOG);
  }

  /** Planned nodes come before other shadows, so the next leg's first leader is the relay. */
  private static Set<Integer> candidates(Replica replica) {
    Route route = replica.route();
    Directory directory = replica.host().directory();
    var nodes = new LinkedHashSet<>(Routes.nodes(route.getLeg()));
    nodes.addAll(route.getPlanned().getNodesList());
    nodes.addAll(Routes.formerNodes(route));
    if (isEveryone(replica.id())) {
      (replica.id().isControl() ? directory.nodesOf(replica.host().cluster()) : directory.nodes())
          .forEach(node -> nodes.add(node.getId()));
    }
    return nodes;
  }
}
