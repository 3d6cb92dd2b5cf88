package dev.baton.core.control;

import dev.baton.core.call.Calls;
import dev.baton.core.call.CatalogCopy;
import dev.baton.core.leg.Host;
import dev.baton.core.leg.Replica;
import dev.baton.core.leg.Replicas;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.CatalogChange;
import dev.baton.core.proto.Move;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Standing;
import dev.baton.core.proto.Topic;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The work of a cluster's control leader: repair, balance, deletion, and moves towards this
 * cluster. It looks at the routes only after something has changed, and is never asked during a
 * seal or a failover.
 */
public final class Controller {
  private static final long MIN_INTERVAL_MS = 50;

  /** A round looks at every partition, so a large realm has fewer of them. */
  private static final int PARTITIONS_PER_INTERVAL_MS = 100;

  /** A move's own steady changes of route call for a round only this much less often. */
  private static final int INTERVALS_IN_A_MOVE = 8;

  private static final long NODE_CHECK_INTERVAL_MS = 500;

  private final Host host;
  private final Replicas replicas;
  private final CatalogCopy catalog;
  private final Steering steering;
  private final Mover mover;
  private final Repairer repairer;
  private final Balancer balancer;
  private final Reseater reseater;
  private final Set<Integer> purging = new HashSet<>();
  private Scheduler.@Nullable Timer round;
  private boolean roundIsLate;
  private Scheduler.@Nullable Timer nodeCheck;

  public Controller(Host host, Replicas replicas, CatalogCopy catalog, Calls calls) {
    this.host = host;
    this.replicas = replicas;
    this.catalog = catalog;
    this.steering = new Steering(calls, this::lookAgain);
    this.mover = new Mover(host, steering);
    this.repairer = new Repairer(host, steering);
    this.balancer = new Balancer(host, steering);
    this.reseater = new Reseater(host, steering);
    host.routes().onChange(_ -> lookAgain());
  }

  /** Call this when the catalog, a link or the control leader has changed. */
  public void wake() {
    mover.halt();
    if (round != null && roundIsLate) {
      round.cancel();
      round = null;
    }
    lookAgain();
  }

  private void lookAgain() {
    if (round == null && isInCharge()) {
      roundIsLate = mover.isStepping() && !steering.isFull();
      round =
          host.scheduler()
              .after(intervalMs() * (roundIsLate ? INTERVALS_IN_A_MOVE : 1), this::reconcile);
    }
  }

  private long intervalMs() {
    return Math.max(MIN_INTERVAL_MS, host.routes().all().size() / PARTITIONS_PER_INTERVAL_MS);
  }

  private boolean isInCharge() {
    Replica control = replicas.get(PartitionId.control(host.cluster()));
    return control != null
        && control.leadership() != null
        && host.directory().standing().getStage() != Standing.Stage.RETIRED;
  }

  private void reconcile() {
    round = null;
    if (!isInCharge()) {
      mover.halt();
      return;
    }
    var scope = new MoveScope(catalog.content().move());
    var items = new ArrayList<>(Survey.control(host.cluster(), host.routes()));
    items.addAll(Survey.of(catalog.content(), host.routes()));
    var placer = new Placer(host.cluster(), host.directory());
    items.forEach(item -> placer.count(steering.expected(item)));
    List<Survey.Item> ours = items.stream().filter(this::isOursToSteer).toList();
    ours.stream().takeWhile(_ -> !steering.isFull()).forEach(item -> tend(item, scope, placer));
    purgeDeletedTopics();
    reseater.reseat(ours, placer);
    if (mover.advance(scope, items, placer) || steering.isFull()) {
      lookAgain();
    } else if (!MoveScope.takesEverythingFrom(scope.move(), host.cluster())
        || scope.move().getState() == Move.State.PAUSED) {
      balancer.balance(ours, placer);
    }
    watchUnsettledNodes();
  }

  private boolean isOursToSteer(Survey.Item item) {
    Route route = item.route();
    return route.getLeg().getCluster().equals(host.cluster())
        && !route.getDeleted()
        && !steering.awaits(item)
        && host.directory().isUp(route.getLeader());
  }

  private void tend(Survey.Item item, MoveScope scope, Placer placer) {
    Route route = item.route();
    Move move = scope.move();
    boolean plannedHere = Routes.isPlannedOn(route, host.cluster());
    boolean outdatedPlan = route.hasPlanned() && !plannedHere && route.getMoveId() < move.getId();
    boolean unaware =
        scope.isOnSource(item)
            ? move.getState() != Move.State.RUNNING && route.getMoveId() < move.getId()
            : !scope.isKnownTo(route);
    if (item.topic().getDeleting()) {
      steering.delete(item);
    } else if (outdatedPlan || (unaware && scope.selects(item))) {
      // Once a partition has this entry, no earlier move can take it away.
      steering.plan(item, move.getId(), plannedHere ? route.getPlanned() : null);
    } else {
      repairer.repair(item, placer);
    }
  }

  private void purgeDeletedTopics() {
    for (Topic topic : catalog.content().topics().all()) {
      int number = topic.getNumber();
      if (topic.getDeleting() && isAllSealed(topic) && purging.add(number)) {
        catalog.change(
            CatalogChange.newBuilder().setPurgeTopic(number),
            _ -> {
              purging.remove(number);
              wake();
            });
      }
    }
  }

  private boolean isAllSealed(Topic topic) {
    return IntStream.range(0, topic.getFirstLegsCount())
        .mapToObj(index -> host.routes().get(new PartitionId(topic.getNumber(), index)))
        .allMatch(route -> route != null && route.getDeleted());
  }

  /** No event marks the moment when a node has been down, or up, for long enough to act on. */
  private void watchUnsettledNodes() {
    if (nodeCheck != null) {
      nodeCheck.cancel();
    }
    boolean unsettled =
        host.directory().nodes().stream()
            .map(NodeInfo::getId)
            .anyMatch(
                node ->
                    host.directory().isUp(node)
                        ? Balancer.isWarmingUp(host, node)
                        : !Repairer.isGivenUp(host, node));
    nodeCheck = unsettled ? host.scheduler().after(NODE_CHECK_INTERVAL_MS, this::wake) : null;
  }
}
