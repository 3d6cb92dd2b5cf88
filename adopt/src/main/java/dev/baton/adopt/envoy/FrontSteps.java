package dev.baton.adopt.envoy;

import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Topic;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the envoy does next for one fronted topic, as a pure function of its routes, which may be
 * old. The partitions' logs refuse a step that has been overtaken.
 *
 * @param routes of all of its partitions
 */
record FrontSteps(List<Route> routes) {
  /** What the fence is to do with the topic's other writers on Kafka. */
  enum Writers {
    SHUT_OUT,
    LET_IN,
    LEFT_AS_THEY_ARE
  }

  /** Those whose copy has yet to be started, by its first wish. */
  Stream<Route> unstarted() {
    return routes.stream().filter(it -> it.hasUpstream() && !it.getUpstream().hasWish());
  }

  /** Those that the move wants cut, and that have not been told that they may be. */
  Stream<Route> awaitingFence() {
    return routes.stream()
        .filter(Routes::isOnKafka)
        .filter(it -> it.getUpstream().getWish().getOnBaton())
        .filter(it -> !it.getUpstream().getWish().getFenced());
  }

  /**
   * A refused send fails for good. So the fence goes up only once no partition of the topic has had
   * a direct writer for a while, and comes down only when Kafka takes all of its writes again.
   */
  Writers writers() {
    if (hasAnyOnBaton()) {
      return Writers.SHUT_OUT;
    } else if (routes.stream().noneMatch(it -> it.getUpstream().getWish().getOnBaton())) {
      return Writers.LET_IN;
    }
    return isQuiet() ? Writers.SHUT_OUT : Writers.LEFT_AS_THEY_ARE;
  }

  /** Whether all that is still on Kafka has caught up, and shows no direct writer. */
  boolean isQuiet() {
    return routes.stream()
        .filter(Routes::isOnKafka)
        .allMatch(it -> it.getUpstream().getCaughtUp() && it.getUpstream().getQuiet());
  }

  /**
   * Such a topic stays when Kafka deletes its own, as an operator may well tidy up there, and
   * Baton's is the only copy.
   */
  boolean hasAnyOnBaton() {
    return !routes.stream().allMatch(Routes::isOnKafka);
  }

  /**
   * A discarded partition is never cut, so even old routes prove that Baton took no write since.
   */
  boolean isDiscarded() {
    return routes.stream().allMatch(it -> it.getUpstream().getDiscarded());
  }

  /** Also while this node cannot tell. */
  static boolean mayBeCut(Topic topic, Function<PartitionId, @Nullable Route> routeOf) {
    return of(topic, routeOf).map(FrontSteps::hasAnyOnBaton).orElse(true);
  }

  /** Nothing while this node lacks a route of the topic. */
  static Optional<FrontSteps> of(Topic topic, Function<PartitionId, @Nullable Route> routeOf) {
    var routes = new ArrayList<Route>();
    for (int index = 0; index < topic.getFirstLegsCount(); index++) {
      Route route = routeOf.apply(new PartitionId(topic.getNumber(), index));
      if (route == null) {
        return Optional.empty();
      }
      routes.add(route);
    }
    return Optional.of(new FrontSteps(routes));
  }
}
