package dev.baton.control.placement;

import dev.baton.core.leg.Host;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.Route;
import java.util.List;
import org.agrona.collections.Int2IntCounterMap;

/** How many of one topic's partitions each node keeps and leads, or is planned to. */
final class TopicShares {
  private final int topic;
  private final Int2IntCounterMap seats = new Int2IntCounterMap(0);
  private final Int2IntCounterMap leads = new Int2IntCounterMap(0);

  TopicShares(Host host, HandoffQueue queue, Survey.Item any) {
    topic = any.id().topic();
    for (int index = 0; ; index++) {
      var id = new PartitionId(topic, index);
      Route route = host.routes().get(id);
      if (route == null) {
        return;
      }
      route = queue.expected(new Survey.Item(id, any.topic(), route));
      List<Integer> planned = route.getPlanned().getNodesList();
      if (planned.isEmpty()) {
        count(Routes.nodes(route.getLeg()), route.getLeader(), 1);
      } else {
        count(planned, planned.getFirst(), 1);
      }
    }
  }

  boolean covers(PartitionId partition) {
    return partition.topic() == topic;
  }

  int seats(int node) {
    return seats.get(node);
  }

  int leads(int node) {
    return leads.get(node);
  }

  void reassign(Route route, List<Integer> nodes, int leader) {
    count(Routes.nodes(route.getLeg()), route.getLeader(), -1);
    count(nodes, leader, 1);
  }

  private void count(List<Integer> nodes, int leader, int change) {
    nodes.forEach(node -> seats.addAndGet(node, change));
    leads.addAndGet(leader, change);
  }
}
