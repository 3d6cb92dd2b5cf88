package dev.baton.control.controller;

import dev.baton.control.placement.Balancer;
import dev.baton.core.call.Calls;
import dev.baton.core.catalog.CatalogCopy;
import dev.baton.core.leg.Host;
import dev.baton.core.leg.Quorum;
import dev.baton.core.model.Gather;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.ProducerRanges;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Requests;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.CatalogChange;
import dev.baton.core.proto.ControlChange;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.ProducerRange;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Topic;
import dev.baton.core.state.Floors;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** The last steps of deleting a topic: it leaves the catalog, and then control drops its floors. */
final class Purger {
  private final Host host;
  private final CatalogCopy catalog;
  private final Calls calls;
  private final Runnable lookAgain;

  /** Topics for which either step awaits its answer. */
  private final Set<Integer> underWay = new HashSet<>();

  Purger(Host host, CatalogCopy catalog, Calls calls, Runnable lookAgain) {
    this.host = host;
    this.catalog = catalog;
    this.calls = calls;
    this.lookAgain = lookAgain;
  }

  void advance(Floors floors) {
    for (Topic topic : catalog.content().topics().all()) {
      int number = topic.getNumber();
      if (!topic.getDeleting() || underWay.contains(number)) {
        continue;
      }
      if (isAll(topic, Route::getDeleted)) {
        underWay.add(number);
        purge(number);
      } else if (isAll(topic, route -> route.getDeleted() || canNeverSeal(route))) {
        underWay.add(number);
        barEverywhere(number);
      }
    }
    for (int number : floors.topics()) {
      if (catalog.content().topics().isPurged(number) && underWay.add(number)) {
        bar(host.cluster(), number, _ -> answered(number));
      }
    }
  }

  private void purge(int topic) {
    List<Route> routes = routesOf(topic);
    catalog.change(
        CatalogChange.newBuilder()
            .setPurgeTopic(topic)
            .addAllLastProducers(producersOf(routes))
            .setNextEpoch(routes.stream().mapToInt(Route::getLeaderEpoch).max().orElse(0) + 1),
        _ -> answered(topic));
  }

  /** The bar stands in for the final seals, should the lost disks turn up again. */
  private void barEverywhere(int topic) {
    var bars = new Gather();
    var replies = new ArrayList<Reply>();
    catalog.content().clusters().stream()
        .filter(cluster -> !cluster.getRetired())
        .forEach(cluster -> bar(cluster.getName(), topic, bars.part(replies::add)));
    bars.then(
        () -> {
          if (replies.stream().allMatch(Replies::isOk)) {
            purge(topic);
          } else {
            answered(topic);
          }
        });
  }

  private void bar(String cluster, int topic, Consumer<Reply> done) {
    var bar = ControlChange.newBuilder().setBarTopic(topic);
    calls.call(
        PartitionId.control(cluster),
        Requests.write(Entry.newBuilder().setControlChange(bar)),
        done);
  }

  private void answered(int topic) {
    underWay.remove(topic);
    lookAgain.run();
  }

  /** Every member is up and has had time to tell of a later leg, and most have lost their disks. */
  private boolean canNeverSeal(Route route) {
    return !Quorum.isUp(route.getLeg(), host.directory())
        && Routes.nodes(route.getLeg()).stream()
            .allMatch(node -> host.directory().isUp(node) && !Balancer.isWarmingUp(host, node));
  }

  private List<Route> routesOf(int number) {
    Topic topic = catalog.content().topics().get(number);
    return IntStream.range(0, topic == null ? 0 : topic.getFirstLegsCount())
        .mapToObj(index -> host.routes().get(new PartitionId(number, index)))
        .filter(Objects::nonNull)
        .toList();
  }

  private static List<ProducerRange> producersOf(List<Route> routes) {
    List<ProducerRange> all = new ArrayList<>();
    routes.forEach(route -> all.addAll(route.getLastProducersList()));
    return ProducerRanges.union(List.of(), all, ProducerRanges.FEW);
  }

  private boolean isAll(Topic topic, Predicate<Route> condition) {
    return IntStream.range(0, topic.getFirstLegsCount())
        .mapToObj(index -> host.routes().get(new PartitionId(topic.getNumber(), index)))
        .allMatch((Route route) -> route != null && condition.test(route));
  }
}
