package dev.baton.core.route;

import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.Route;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * The partitions of which this node has seen a former member come back on another disk. A restart
 * forgets them, so they count only for nodes that have not said what they hold.
 */
final class EmptiedHolders {
  private final Map<Integer, Long> disks = new HashMap<>();
  private final Set<PartitionId> partitions = new HashSet<>();

  void onUp(Member node, Collection<Route> routes) {
    Long earlier = disks.put(node.getNode(), node.getDisk());
    if (earlier != null && earlier != node.getDisk()) {
      routes.stream()
          .filter(it -> it.getFormerCount() > 0 && Routes.formerNodes(it).contains(node.getNode()))
          .forEach(route -> partitions.add(Routes.partition(route)));
    }
  }

  void onRoute(PartitionId partition, Route route) {
    if (route.getFormerCount() == 0) {
      partitions.remove(partition);
    }
  }

  boolean include(PartitionId partition) {
    return partitions.contains(partition);
  }
}
