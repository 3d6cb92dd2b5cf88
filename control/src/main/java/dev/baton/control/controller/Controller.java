package dev.baton.control.controller;

import static java.util.Objects.requireNonNull;

import dev.baton.control.move.KafkaMover;
import dev.baton.control.move.MoveScope;
import dev.baton.control.move.Mover;
import dev.baton.control.move.Standbys;
import dev.baton.control.placement.AssignmentKeeper;
import dev.baton.control.placement.Balancer;
import dev.baton.control.placement.DiskPoller;
import dev.baton.control.placement.HandoffQueue;
import dev.baton.control.placement.PlacementClient;
import dev.baton.control.placement.Placer;
import dev.baton.control.placement.Priority;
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
import dev.baton.core.model.CleanupPolicy;
import dev.baton.core.model.FeatureLevel;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Routes;
import dev.baton.core.port.Scheduler;
import dev.baton.core.port.Slices;
import dev.baton.core.proto.Duty;
import dev.baton.core.proto.Finding;
import dev.baton.core.proto.Move;
import dev.baton.core.proto.NodeCount;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.Plan;
import dev.baton.core.proto.Route;
import dev.baton.core.state.MaintenanceTable;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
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

  /** Steady changes of route, a move's or the queue's, call for a round this much less often. */
  private static final int INTERVALS_WHILE_BUSY = 8;

  /** Rounds, floors and watching every node cost what leading one in so many partitions does. */
  private static final int PARTITIONS_PER_OWN_WEIGHT = 400;

  private static final long NODE_CHECK_INTERVAL_MS = 500;

  /** What placement makes of a node, where that changes with no event. */
  private enum Standing {
    GIVEN_UP,
    DEAD,
    DOWN,
    DRAINING,
    NEW,
    WARMING_UP,
    WARM
  }

  private final Host host;
  private final Replicas replicas;
  private final CatalogCopy catalog;
  private final PlacementClient placementClient;
  private final HandoffQueue queue;
  private final Mover mover;
  private final KafkaMover kafkaMover;
  private final Repairer repairer;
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
    this.placementClient = new PlacementClient(calls, this::onWishDropped);
    this.queue = new HandoffQueue(host, placementClient, this::lookAgain);
    this.mover = new Mover(host, queue, counter);
    this.kafkaMover = new KafkaMover(host, catalog, placementClient, this::lookAgain);
    this.repairer = new Repairer(host, queue);
    this.balancer = new Balancer(host, queue);
    this.reassigner = new Reassigner(host, queue);
    this.assignments = new AssignmentKeeper(host, catalog, queue, balancer, this::lookAgain);
    this.temporaryMembers = new TemporaryMembers(host, queue);
    this.loans = new SeatLoans(host, queue);
    this.upgrade = new UpgradeWatch(host, catalog);
    this.purger = new Purger(host, catalog, calls, this::lookAgain);
    this.disks = new DiskPoller(host, this::nodesToMeasure, askForDisk, this::lookAgain);
    host.routes().onChange(this::onRouteChanged);
  }

  /** Call this when the catalog, a link or the control leader has changed. */
  public void wake() {
    queue.withdrawAll();
    if (round != null) {
      round.woken = true;
    }
    lookAgain();
  }

  private void onWishDropped(PartitionId partition) {
    queue.track(partition);
    lookAgain();
  }

  private void onRouteChanged(Route route) {
    if (!isInCharge()) {
      queue.resign();
      return;
    }
    queue.track(Routes.partition(route));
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
    if (nextRound != null && nextRoundIsLate && !isBusy()) {
      nextRound.cancel();
      nextRound = null;
    }
    scheduleRound();
  }

  private void scheduleRound() {
    if (round != null) {
      round.anotherIsDue = true;
    } else if (nextRound == null && isInCharge()) {
      nextRoundIsLate = isBusy() || !hasOwnWork;
      long delayMs = intervalMs() * (nextRoundIsLate ? INTERVALS_WHILE_BUSY : 1);
      nextRound = host.scheduler().after(delayMs, this::reconcile);
    }
  }

  /** Whether the queue has work that needs no round. */
  private boolean isBusy() {
    return !queue.isEmpty() && !queue.needsRound() && !placementClient.isFull();
  }

  private long intervalMs() {
    return Math.max(MIN_INTERVAL_MS, host.routes().all().size() / PARTITIONS_PER_INTERVAL_MS);
  }

  private boolean isInCharge() {
    Replica control = replicas.get(PartitionId.control(host.cluster()));
    return control != null
        && control.leadership() != null
        && host.directory().hasOldestLevel()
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
    queue.publishBottlenecks();
    if (isInCharge()) {
      copyBlocks();
      round = new Round();
      round.start();
    } else {
      queue.resign();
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
    private final Mover.Backlog backlog = mover.new Backlog(scope, this::isCurrent);
    private final Standbys standbys = new Standbys(host, queue, scope);
    private final List<Survey.Item> ours = new ArrayList<>();
    private final List<Standing> standings = standings();

    /** Of all that this cluster leads, has given to the move, or is to get from it. */
    private long weight;

    private boolean someStay;
    private boolean anotherIsDue;
    private boolean woken;
    private boolean restsForUpgrade;
    private boolean sparesSome;

    void start() {
      queue.withdrawAll();
      kafkaMover.begin();
      placer.burden(host.node(), host.routes().all().size() / PARTITIONS_PER_OWN_WEIGHT);
      Survey.control(host.cluster(), host.routes()).forEach(this::survey);
      Iterator<Survey.Item> items = Survey.lazily(catalog.content(), host.routes());
      Slices.run(host.scheduler(), items, this::survey, this::tendAll);
    }

    private void survey(Survey.Item item) {
      queue.track(item.id());
      placer.count(queue.expected(item));
      kafkaMover.survey(item);
      boolean isHere = item.route().getLeg().getCluster().equals(host.cluster());
      boolean isMoved = isMoving() && scope.selects(item);
      weight += isHere || isMoved ? Routes.weight(item.route()) : 0;
      backlog.add(item, placer);
      if (isOursToSteer(item)) {
        ours.add(item);
        someStay |= item.id().isData() && !item.topic().getDeleting() && !scope.selects(item);
      }
    }

    private boolean isMoving() {
      Move move = scope.move();
      return move.getState() == Move.State.RUNNING
          && !move.getWithKafka()
          && (move.getFrom().equals(host.cluster()) || move.getTo().equals(host.cluster()));
    }

    private double shareOfLeads() {
      return (double) weight / Math.max(1, host.directory().nodesOf(host.cluster()).size());
    }

    private void tendAll() {
      queue.onSurveyed(placer, shareOfLeads());
      assignments.begin();
      loans.begin(catalog.content().maintenance());
      forOurs(item -> tend(item, scope, placer, standbys), this::move);
    }

    private void move() {
      purger.advance(requireNonNull(replicas.control()).floors());
      assignments.end();
      sparesSome = Balancer.spareOverloaded(host, placer);
      if (isCurrent()) {
        mover.advance(backlog, placer, this::reassignAll);
      } else {
        lookAgain();
        end();
      }
    }

    /** A move that was paused during the round must not be taken up again. */
    private boolean isCurrent() {
      return isInCharge() && scope.move().equals(catalog.content().move());
    }

    private void reassignAll() {
      forOurs(item -> reassigner.consider(item, placer), this::beginBalancing);
    }

    private void beginBalancing() {
      if (mover.hasWork() || placementClient.isFull()) {
        lookAgain();
      }
      // An upgrade's next wave waits for a moment with no handoff, and will upset the balance.
      restsForUpgrade = upgrade.isAboutToDrain();
      if (isCurrent() && !restsForUpgrade && balancer.begin(toBalance(), shareOfLeads(), placer)) {
        balance();
      } else {
        end();
      }
    }

    private Balancer.Scope toBalance() {
      Move move = scope.move();
      boolean isEmptied =
          MoveScope.takesEverythingFrom(move, host.cluster())
              && move.getState() != Move.State.PAUSED
              && !someStay;
      if (!queue.isClearOf(Priority.REPAIR, Priority.RESCUE, Priority.LOAN)) {
        return Balancer.Scope.NOTHING_MORE;
      }
      return mover.hasWork() || isEmptied ? Balancer.Scope.EXCESS_LEADS : Balancer.Scope.EVERYTHING;
    }

    private void balance() {
      forOurs(item -> balancer.consider(item, placer), this::balanceOrEnd);
    }

    private void balanceOrEnd() {
      if (balancer.beginNextPass(placer)) {
        balance();
      } else {
        end();
      }
    }

    private void forOurs(Consumer<Survey.Item> work, Runnable next) {
      Slices.run(host.scheduler(), ours.iterator(), work, next);
    }

    private void end() {
      round = null;
      disks.afterRound(placer);
      if (woken && isCurrent()) {
        // However often it is woken, each round begins some handoffs.
        queue.send();
      }
      if (woken || !isInCharge()) {
        queue.withdrawAll();
      }
      if (anotherIsDue || !queue.isEmpty()) {
        scheduleRound();
      } else {
        // No next round will say that the wait is over.
        queue.publishBottlenecks();
      }
      watchNodes(standings, restsForUpgrade || sparesSome);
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
      Plan.Builder plan = Plan.newBuilder().setMoveId(move.getId());
      if (keepsCopy(item, scope)) {
        plan.setTarget(route.getPlanned()).setCopyFirst(true).setCopyPaused(true);
      }
      queue.note(item, plannedHere ? plan.setTarget(route.getPlanned()) : plan);
    } else if (route.getCopyPaused()
        && route.getMoveId() == move.getId()
        && !keepsCopy(item, scope)) {
      queue.note(item, Plan.newBuilder().setMoveId(move.getId()));
    } else if (plannedHere && host.directory().slowNodes().wouldLead(route.getPlanned())) {
      queue.propose(Priority.RESCUE, item, placer.seat(route.getPlanned().getNodesList()));
    } else if (!kafkaMover.consider(item, scope)
        && !loans.consider(item, placer)
        && !temporaryMembers.consider(item, placer)
        && !assignments.consider(item, placer)) {
      repairer.repair(item, placer);
      standbys.tend(item);
    }
  }

  /**
   * Whether a plan that copies first outlasts the move's change, paused until the target's
   * controller takes it up again. A pause can last for days, so it gives way to all maintenance.
   */
  private boolean keepsCopy(Survey.Item item, MoveScope scope) {
    Route route = item.route();
    MaintenanceTable maintenance = catalog.content().maintenance();
    return route.getCopyFirst()
        && Routes.isPlannedOn(route, scope.move().getTo())
        && scope.isToTake(item)
        && scope.move().getState() != Move.State.CANCELLED
        && maintenance.featureLevel() >= FeatureLevel.PAUSED_COPIES
        && !maintenance.isUpgrading()
        // No pass is made and no member is added while a partition has a plan.
        && !CleanupPolicy.compacts(item.topic())
        && item.topic().getReplicas() <= route.getLeg().getMembersCount()
        && Stream.concat(
                Routes.nodes(route.getLeg()).stream(), route.getPlanned().getNodesList().stream())
            .allMatch(node -> host.directory().duties().of(node) == Duty.IN_SERVICE);
  }

  /** No event marks when a node has been down or up, or a command silent, for long enough. */
  private void watchNodes(List<Standing> seen, boolean roundIsWanted) {
    if (nodeCheck != null) {
      nodeCheck.cancel();
      nodeCheck = null;
    }
    if (roundIsWanted
        || seen.stream().anyMatch(it -> it != Standing.GIVEN_UP && it != Standing.WARM)) {
      nodeCheck =
          host.scheduler()
              .after(
                  NODE_CHECK_INTERVAL_MS,
                  () -> {
                    if (!standings().equals(seen)) {
                      wake();
                    } else if (isInCharge()) {
                      if (roundIsWanted) {
                        lookAgain();
                      }
                      watchNodes(seen, false);
                    }
                  });
    }
  }

  private List<Standing> standings() {
    return host.directory().nodes().stream().map(node -> standingOf(node.getId())).toList();
  }

  private Standing standingOf(int node) {
    if (!host.directory().isUp(node)) {
      return Repairer.isGivenUp(host, node)
          ? Standing.GIVEN_UP
          : Repairer.isDead(host, node) ? Standing.DEAD : Standing.DOWN;
    }
    if (host.directory().isDraining(node)) {
      return Standing.DRAINING;
    }
    if (!Balancer.isSettled(host, node) || Placer.isJoining(host.directory(), node)) {
      return Standing.NEW;
    }
    return Balancer.isWarmingUp(host, node) ? Standing.WARMING_UP : Standing.WARM;
  }
}
