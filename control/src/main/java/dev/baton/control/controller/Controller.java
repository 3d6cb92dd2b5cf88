package dev.baton.control.controller;

import static java.util.Objects.requireNonNull;

import dev.baton.control.move.KafkaMover;
import dev.baton.control.move.MoveScope;
import dev.baton.control.move.Mover;
import dev.baton.control.move.Standbys;
import dev.baton.control.placement.AssignmentKeeper;
import dev.baton.control.placement.Balancer;
import dev.baton.control.placement.DiskPoller;
import dev.baton.control.placement.LeaderOffload;
import dev.baton.control.placement.PlacementClient;
import dev.baton.control.placement.Placer;
import dev.baton.control.placement.Reassigner;
import dev.baton.control.placement.Repairer;
import dev.baton.control.placement.SeatLoans;
import dev.baton.control.placement.Survey;
import dev.baton.control.placement.TemporaryMembers;
import dev.baton.core.call.Calls;
import dev.baton.core.catalog.CatalogCopy;
import dev.baton.core.leg.Host;
import dev.baton.core.leg.Replica;
import dev.baton.core.leg.Replicas;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Routes;
import dev.baton.core.port.Scheduler;
import dev.baton.core.port.Slices;
import dev.baton.core.proto.Finding;
import dev.baton.core.proto.Move;
import dev.baton.core.proto.NodeCount;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.Route;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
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

  /** Rounds, floors and watching every node cost what leading one in so many partitions does. */
  private static final int PARTITIONS_PER_OWN_WEIGHT = 400;

  private static final long NODE_CHECK_INTERVAL_MS = 500;

  private final Host host;
  private final Replicas replicas;
  private final CatalogCopy catalog;
  private final PlacementClient placementClient;
  private final Mover mover;
  private final KafkaMover kafkaMover;
  private final Repairer repairer;
  private final LeaderOffload offload;
  private final Balancer balancer;
  private final Reassigner reassigner;
  private final AssignmentKeeper assignments;
  private final TemporaryMembers temporaryMembers;
  private final SeatLoans loans;
  private final UpgradeWatch upgrade;
  private final Purger purger;
  private final DiskPoller disks;
  private @Nullable Round round;
  private Scheduler.@Nullable Timer nextRound;
  private boolean nextRoundIsLate;
  private boolean isCopyingBlocks;

  /** Whether more has happened since the last round began than steps of a move. */
  private boolean hasOwnWork;

  private Scheduler.@Nullable Timer nodeCheck;

  /** {@code counter} asks the nodes of a move's clusters to count their parts in it. */
  public Controller(
      Host host,
      Replicas replicas,
      CatalogCopy catalog,
      Calls calls,
      BiConsumer<Move, Consumer<Map<Integer, NodeCount>>> counter,
      BiConsumer<Integer, Consumer<Finding>> askForDisk) {
    this.host = host;
    this.replicas = replicas;
    this.catalog = catalog;
    this.placementClient = new PlacementClient(calls, this::lookAgain);
    this.mover = new Mover(host, placementClient, counter);
    this.kafkaMover = new KafkaMover(host, catalog, placementClient, this::lookAgain);
    this.repairer = new Repairer(host, placementClient);
    this.offload = new LeaderOffload(host);
    this.balancer = new Balancer(host, placementClient, offload);
    this.reassigner = new Reassigner(host, placementClient);
    this.assignments =
        new AssignmentKeeper(host, catalog, placementClient, balancer, this::lookAgain);
    this.temporaryMembers = new TemporaryMembers(host, placementClient);
    this.loans = new SeatLoans(host, placementClient);
    this.upgrade = new UpgradeWatch(host, catalog);
    this.purger = new Purger(host, catalog, calls, this::lookAgain);
    this.disks = new DiskPoller(host, this::nodesToMeasure, askForDisk, this::lookAgain);
    host.routes().onChange(this::onRouteChanged);
  }

  /** Call this when the catalog, a link or the control leader has changed. */
  public void wake() {
    mover.halt();
    if (round != null) {
      round.woken = true;
    }
    lookAgain();
  }

  private void onRouteChanged(Route route) {
    String cluster = host.cluster();
    boolean leaving =
        route.hasPlanned()
            ? !Routes.isPlannedOn(route, cluster)
            : !route.getLeg().getCluster().equals(cluster);
    if (leaving && !route.getDeleted()) {
      scheduleRound();
    } else {
      lookAgain();
    }
  }

  private void lookAgain() {
    hasOwnWork = true;
    if (nextRound != null && nextRoundIsLate && !mover.isStepping()) {
      nextRound.cancel();
      nextRound = null;
    }
    scheduleRound();
  }

  private void scheduleRound() {
    if (round != null) {
      round.anotherIsDue = true;
    } else if (nextRound == null && isInCharge()) {
      nextRoundIsLate = (mover.isStepping() || !hasOwnWork) && !isBehind();
      long delayMs = intervalMs() * (nextRoundIsLate ? INTERVALS_IN_A_MOVE : 1);
      nextRound = host.scheduler().after(delayMs, this::reconcile);
    }
  }

  private boolean isBehind() {
    return placementClient.isFull()
        || repairer.isSpent()
        || temporaryMembers.isSpent()
        || loans.isSpent();
  }

  private long intervalMs() {
    return Math.max(MIN_INTERVAL_MS, host.routes().all().size() / PARTITIONS_PER_INTERVAL_MS);
  }

  private boolean isInCharge() {
    Replica control = replicas.get(PartitionId.control(host.cluster()));
    return control != null
        && control.leadership() != null
        && host.directory().nodeState().getStage() != NodeState.Stage.RETIRED;
  }

  /** This cluster's nodes, and those whose partitions a move is bringing here. */
  private List<Integer> nodesToMeasure() {
    Move move = catalog.content().move();
    return host.directory().nodes().stream()
        .filter(
            node ->
                node.getCluster().equals(host.cluster())
                    || (mover.hasWork() && node.getCluster().equals(move.getFrom())))
        .map(NodeInfo::getId)
        .filter(node -> isInCharge() && host.directory().isUp(node))
        .toList();
  }

  private void reconcile() {
    nextRound = null;
    hasOwnWork = false;
    if (isInCharge()) {
      copyBlocks();
      round = new Round();
      round.start();
    } else {
      mover.halt();
    }
  }

  private void copyBlocks() {
    if (!isCopyingBlocks) {
      isCopyingBlocks = true;
      catalog
          .userBlocks(host)
          .copyToCatalog(
              reply -> {
                isCopyingBlocks = false;
                if (!Replies.isOk(reply)) {
                  lookAgain();
                }
              });
    }
  }

  /**
   * One look at every partition. It takes many turns of the loop, so that traffic passes it. What
   * it has seen may be old by its end, which is harmless: see {@link PlacementClient}.
   */
  private final class Round {
    private final MoveScope scope = new MoveScope(catalog.content().move());
    private final Placer placer =
        new Placer(host.cluster(), host.directory(), disks.latest(), List.of());
    private final Mover.Backlog backlog = mover.new Backlog(scope);
    private final Standbys standbys = new Standbys(host, placementClient, scope);
    private final List<Survey.Item> ours = new ArrayList<>();
    private int copies;
    private boolean someStay;
    private boolean anotherIsDue;
    private boolean woken;
    private boolean restsForUpgrade;

    void start() {
      placer.burden(host.node(), host.routes().all().size() / PARTITIONS_PER_OWN_WEIGHT);
      Survey.control(host.cluster(), host.routes()).forEach(this::survey);
      Iterator<Survey.Item> items = Survey.lazily(catalog.content(), host.routes());
      Slices.run(host.scheduler(), items, this::survey, this::tendAll);
    }

    private void survey(Survey.Item item) {
      placer.count(placementClient.expected(item));
      backlog.add(item, placer);
      if (isOursToSteer(item)) {
        ours.add(item);
        someStay |= item.id().isData() && !item.topic().getDeleting() && !scope.selects(item);
        copies +=
            Balancer.isCopying(host.directory(), item.route())
                    && !reassigner.isBlockedMove(item.route())
                ? 1
                : 0;
      }
    }

    private void tendAll() {
      repairer.begin(intervalMs());
      assignments.begin(copies);
      temporaryMembers.begin(intervalMs());
      loans.begin(catalog.content().maintenance(), intervalMs());
      forOurs(item -> tend(item, scope, placer, standbys), this::reassignAll);
    }

    private void reassignAll() {
      purger.advance(requireNonNull(replicas.control()).floors());
      assignments.end();
      reassigner.begin(copies);
      forOurs(item -> reassigner.consider(item, placer), this::moveOrBalance);
    }

    private void moveOrBalance() {
      Move move = scope.move();
      // A move that was paused during the round must not be taken up again.
      boolean current = isInCharge() && move.equals(catalog.content().move());
      offload.beginRound(placer);
      boolean unfinished = !current || mover.advance(backlog, placer) || isBehind();
      if (unfinished) {
        lookAgain();
      }
      boolean onlyOffload = unfinished || isBalancingInVain(move);
      boolean cannotWait = offload.isNeeded() || balancer.hasUrgentSeats(placer);
      if (onlyOffload && !(current && cannotWait && !restsForUpgrade)) {
        end();
      } else {
        balancer.begin(copies, intervalMs(), onlyOffload);
        balance();
      }
    }

    private void balance() {
      forOurs(item -> balancer.consider(item, placer), this::balanceOrEnd);
    }

    private void balanceOrEnd() {
      if (balancer.beginNextPass()) {
        balance();
      } else {
        end();
      }
    }

    /** An upgrade's next wave waits for a moment with no handoff, and will upset the balance. */
    private boolean isBalancingInVain(Move move) {
      restsForUpgrade = upgrade.isAboutToDrain();
      return restsForUpgrade
          || (MoveScope.takesEverythingFrom(move, host.cluster())
              && move.getState() != Move.State.PAUSED
              && !someStay);
    }

    private void forOurs(Consumer<Survey.Item> work, Runnable next) {
      Slices.run(host.scheduler(), ours.iterator(), work, next);
    }

    private void end() {
      round = null;
      disks.afterRound(placer);
      if (woken || !isInCharge()) {
        mover.halt();
      }
      if (anotherIsDue) {
        scheduleRound();
      }
      wakeLaterIf(restsForUpgrade || offload.isUnderWay() || isAnyNodeUnsettled());
    }
  }

  private boolean isOursToSteer(Survey.Item item) {
    Route route = item.route();
    return route.getLeg().getCluster().equals(host.cluster())
        && !route.getDeleted()
        && !placementClient.awaits(item)
        && host.directory().isLed(route);
  }

  private void tend(Survey.Item item, MoveScope scope, Placer placer, Standbys standbys) {
    Route route = item.route();
    Move move = scope.move();
    boolean plannedHere = Routes.isPlannedOn(route, host.cluster());
    boolean outdatedPlan = route.hasPlanned() && !plannedHere && route.getMoveId() < move.getId();
    boolean unaware =
        scope.isOnSource(item)
            ? move.getState() != Move.State.RUNNING && route.getMoveId() < move.getId()
            : !scope.isKnownTo(route);

    if (item.topic().getDeleting()) {
      placementClient.delete(item);
    } else if (placementClient.isFull()) {
      lookAgain();

    } else if (outdatedPlan || (unaware && !move.getWithKafka() && scope.selects(item))) {
      // Once a partition has this entry, no earlier move can take it away.
      placementClient.plan(item, move.getId(), plannedHere ? route.getPlanned() : null);
    } else if (plannedHere && host.directory().slowNodes().wouldLead(route.getPlanned())) {
      placementClient.plan(item, route.getMoveId(), placer.seat(route.getPlanned().getNodesList()));
    } else if (!kafkaMover.consider(item, scope)
        && !loans.consider(item, placer)
        && !temporaryMembers.consider(item, placer)
        && !assignments.consider(item, placer)) {
      repairer.repair(item, placer);
      standbys.tend(item);
    }
  }

  /** No event marks when a node has been down or up, or a command silent, for long enough. */
  private void wakeLaterIf(boolean needed) {
    if (nodeCheck != null) {
      nodeCheck.cancel();
    }
    nodeCheck = needed ? host.scheduler().after(NODE_CHECK_INTERVAL_MS, this::wake) : null;
  }

  private boolean isAnyNodeUnsettled() {
    return host.directory().nodes().stream()
        .map(NodeInfo::getId)
        .anyMatch(
            node ->
                host.directory().isUp(node)
                    ? Balancer.isWarmingUp(host, node)
                    : !Repairer.isGivenUp(host, node));
  }
}
