package dev.baton.control.move;

import dev.baton.control.placement.Survey;
import dev.baton.core.catalog.CatalogCopy;
import dev.baton.core.leg.Host;
import dev.baton.core.model.Adoptions;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.AdoptedKafka;
import dev.baton.core.proto.CatalogChange;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Topic;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Has a topic copied afresh from an adopted Kafka, once the copy of one partition is given up.
 *
 * <p>A partition's history cannot be erased. So all of the topic goes back to Kafka, each partition
 * logs that it is discarded, and the topic is deleted from the catalog. The envoy then finds it
 * missing, and creates it again. A discarded partition is never cut, so even old routes that show
 * all as discarded prove that Kafka has every write.
 */
public final class FreshCopies {
  /** What a topic's partitions may do, by the routes of all of them. */
  enum State {
    /** Some are still on Kafka, so none is released: all may have to go back. */
    ARRIVING,
    ARRIVED,
    STARTS_AFRESH
  }

  private static final long FIRST_PAUSE_MS = 5_000;
  private static final long MAX_PAUSE_MS = 600_000;

  private record Pause(long lengthMs, long untilMs) {}

  private final Host host;
  private final CatalogCopy catalog;
  private final Runnable lookAgain;

  /** By topic number, as each partition asks, and each answer looks at all. */
  private final Map<Integer, State> states = new HashMap<>();

  /** By name. A topic that must be copied again and again waits twice as long each time. */
  private final Map<String, Pause> pauses = new HashMap<>();

  /** Each round of the controller has a scope of its own. */
  private @Nullable MoveScope round;

  FreshCopies(Host host, CatalogCopy catalog, Runnable lookAgain) {
    this.host = host;
    this.catalog = catalog;
    this.lookAgain = lookAgain;
  }

  /** What an operator can do for a broken partition. */
  public static String remedy(Survey.Item item) {
    if (item.route().getUpstream().getFronted()) {
      return ("to copy its topic afresh, and give up what Kafka lacks, point the applications at Kafka, and run 'baton move start --from %s"
              + " --to kafka' and 'baton move release', which give Kafka the groups' offsets first")
          .formatted(item.route().getLeg().getCluster());
    }
    return Adoptions.isGivenUp(item.route().getUpstream())
        ? "wait: its topic goes back to Kafka and is copied afresh, unless some of it is released"
        : ("Baton keeps records that Kafka may lack. To give them up and copy the topic afresh, run"
                + " 'baton move start --from %s --to kafka --topics %s'")
            .formatted(item.route().getLeg().getCluster(), item.topic().getName());
  }

  static State stateOf(List<Survey.Item> partitions) {
    if (partitions.stream().anyMatch(it -> Adoptions.isGivenUp(it.route().getUpstream()))
        && partitions.stream().allMatch(it -> Adoptions.isUnreleased(it.route()))) {
      return State.STARTS_AFRESH;
    }
    boolean awaitsSome = partitions.stream().anyMatch(it -> Routes.isOnKafka(it.route()));
    return awaitsSome ? State.ARRIVING : State.ARRIVED;
  }

  /** Deletes the topic once all of it is discarded. */
  State review(Topic topic, MoveScope scope) {
    if (!scope.equals(round)) {
      long nowMs = host.scheduler().nowMs();
      round = scope;
      states.clear();
      pauses.values().removeIf(it -> nowMs - it.untilMs() > MAX_PAUSE_MS);
    }
    State state = states.computeIfAbsent(topic.getNumber(), _ -> look(topic));
    if (state == State.STARTS_AFRESH) {
      lookAgain.run();
    }
    return state;
  }

  private State look(Topic topic) {
    // Groups' commits lie in the partitions from now on, and would go with the topic.
    if (catalog.adoptedKafka().getGroupPartitions() > 0 || catalog.adoptedKafka().getRetired()) {
      return State.ARRIVED;
    }
    var partitions = new ArrayList<Survey.Item>();
    for (int index = 0; index < topic.getFirstLegsCount(); index++) {
      var id = new PartitionId(topic.getNumber(), index);
      Route route = host.routes().get(id);
      if (route == null) {
        return State.ARRIVING;
      }
      partitions.add(new Survey.Item(id, topic, route));
    }
    AdoptedKafka kafka = catalog.adoptedKafka();
    if (Adoptions.isAsClient(kafka) && !Adoptions.hasLeft(kafka, catalog.content().move())) {
      // Groups on Baton keep their commits in it. Those on Kafka read it there until the release.
      boolean awaitsSome =
          Adoptions.hasGroupsOnKafka(kafka) || stateOf(partitions) != State.ARRIVED;
      return awaitsSome ? State.ARRIVING : State.ARRIVED;
    }
    if (partitions.stream().allMatch(it -> it.route().getUpstream().getDiscarded())) {
      delete(topic);
    }
    return stateOf(partitions);
  }

  private void delete(Topic topic) {
    long nowMs = host.scheduler().nowMs();
    Pause last = pauses.get(topic.getName());
    if (last == null || nowMs >= last.untilMs()) {
      long lengthMs = last == null ? FIRST_PAUSE_MS : Math.min(2 * last.lengthMs(), MAX_PAUSE_MS);
      pauses.put(topic.getName(), new Pause(lengthMs, nowMs + lengthMs));
      catalog.change(CatalogChange.newBuilder().setDeleteTopic(topic.getNumber()), _ -> {});
    }
  }
}
