package dev.baton.control.placement;

import dev.baton.core.leg.Host;
import dev.baton.core.model.Globs;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.port.Slices;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Topic;
import dev.baton.core.route.RouteTable;
import dev.baton.core.state.CatalogContent;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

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

  private static final int MAX_PATTERNS = 1_000;

  private Survey() {}

  public static List<Item> of(CatalogContent catalog, RouteTable routes) {
    var items = new ArrayList<Item>();
    lazily(catalog, routes).forEachRemaining(items::add);
    return items;
  }

  /** Gathers the wanted items, a few in each turn of the loop. */
  public static void take(
      Host host, CatalogContent catalog, Predicate<Item> wanted, Consumer<List<Item>> done) {
    var items = new ArrayList<Item>();
    Slices.run(
        host.scheduler(),
        lazily(catalog, host.routes()),
        item -> {
          if (wanted.test(item)) {
            items.add(item);
          }
        },
        () -> done.accept(items));
  }

  /** Refuses globs that match no topic. One is likely a slip, which must not pass for success. */
  public static void checkMatched(
      Host host, List<String> globs, Collection<Topic> topics, Consumer<Reply> done) {
    var idle = new Globs(globs);
    if (idle.patterns() > MAX_PATTERNS) {
      done.accept(Replies.refused("give at most " + MAX_PATTERNS + " patterns with a *"));
      return;
    }
    Slices.run(
        host.scheduler(),
        topics.iterator(),
        topic -> idle.removeMatching(topic.getName()),
        () ->
            done.accept(
                idle.isEmpty()
                    ? Replies.OK
                    : Replies.refused(
                        "no topic matches " + globs.stream().filter(idle::has).toList())));
  }

  /** The items, each looked up only when its topic's turn comes. */
  public static Iterator<Item> lazily(CatalogContent catalog, RouteTable routes) {
    var topics = new ArrayList<>(catalog.topics().all());
    Collections.rotate(topics, -1); // The group shards go from first to last.
    var last = new ArrayList<Item>();
    add(last, PartitionId.CATALOG, Topic.getDefaultInstance(), routes);
    Stream<List<Item>> ofTopics = topics.stream().map(topic -> ofTopic(topic, routes));
    return Stream.concat(ofTopics, Stream.of(last)).flatMap(List::stream).iterator();
  }

  /** Tells the partitions that exist now from those that are created later. */
  public static Predicate<PartitionId> existing(CatalogContent catalog) {
    var partitions = new HashMap<Integer, Integer>();
    catalog.topics().all().forEach(it -> partitions.put(it.getNumber(), it.getFirstLegsCount()));
    return id -> !id.isData() || id.index() < partitions.getOrDefault(id.topic(), 0);
  }

  /** A cluster's control partition, which the catalog does not show because it never moves. */
  public static List<Item> control(String cluster, RouteTable routes) {
    var items = new ArrayList<Item>();
    add(items, PartitionId.control(cluster), Topic.getDefaultInstance(), routes);
    return items;
  }

  private static List<Item> ofTopic(Topic topic, RouteTable routes) {
    var items = new ArrayList<Item>(topic.getFirstLegsCount());
    for (int index = 0; index < topic.getFirstLegsCount(); index++) {
      add(items, new PartitionId(topic.getNumber(), index), topic, routes);
    }
    return items;
  }

  private static void add(List<Item> items, PartitionId id, Topic topic, RouteTable routes) {
    Route route = routes.get(id);
    if (route != null) {
      items.add(new Item(id, topic, route));
    }
  }
}
