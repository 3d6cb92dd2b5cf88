package dev.baton.core.control;

import dev.baton.core.model.PartitionId;
import dev.baton.core.peer.RouteTable;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Topic;
import dev.baton.core.state.CatalogContent;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Every partition that the catalog shows, with its latest known route: the users' ones first. */
public final class Survey {
  /** A partition, its topic and its route. */
  public record Item(PartitionId id, Topic topic, Route route) {
    public String name() {
      if (id.isControl()) {
        return "control of " + route.getLeg().getCluster();
      }
      return id.isData() ? topic.getName() + "-" + id.index() : id.toString();
    }
  }

  private Survey() {}

  public static List<Item> of(CatalogContent catalog, RouteTable routes) {
    var items = new ArrayList<Item>();
    for (Topic topic : catalog.topics().all()) {
      for (int index = 0; index < topic.getFirstLegsCount(); index++) {
        add(items, new PartitionId(topic.getNumber(), index), topic, routes);
      }
    }
    Collections.rotate(items, -PartitionId.GROUP_SHARDS);
    add(items, PartitionId.CATALOG, Topic.getDefaultInstance(), routes);
    return items;
  }

  /** A cluster's control partition, which the catalog does not show because it never moves. */
  public static List<Item> control(String cluster, RouteTable routes) {
    var items = new ArrayList<Item>();
    add(items, PartitionId.control(cluster), Topic.getDefaultInstance(), routes);
    return items;
  }

  private static void add(List<Item> items, PartitionId id, Topic topic, RouteTable routes) {
    Route route = routes.get(id);
    if (route != null) {
      items.add(new Item(id, topic, route));
    }
  }
}
