package dev.baton.control.operator;

import static java.util.Objects.requireNonNull;

import dev.baton.control.lifecycle.OldestLevel;
import dev.baton.control.move.MoveScope;
import dev.baton.control.placement.Placer;
import dev.baton.control.placement.Survey;
import dev.baton.control.salvage.Inventory;
import dev.baton.control.salvage.LostRecords;
import dev.baton.control.salvage.RecoveryJumps;
import dev.baton.control.salvage.SurvivingLog;
import dev.baton.core.api.RecoveryPlan;
import dev.baton.core.api.UnheardNode;
import dev.baton.core.call.Calls;
import dev.baton.core.catalog.CatalogCopy;
import dev.baton.core.leg.Host;
import dev.baton.core.leg.Replica;
import dev.baton.core.leg.Replicas;
import dev.baton.core.model.Gather;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Requests;
import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.port.BatchSink;
import dev.baton.core.proto.CatalogChange;
import dev.baton.core.proto.Cluster;
import dev.baton.core.proto.ControlChange;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Inquiry;
import dev.baton.core.proto.Leg;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Status;
import dev.baton.core.route.RouteTable;
import dev.baton.core.state.CatalogContent;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One round of going on in place after the loss of too many disks. It keeps nothing: the caller
 * repeats it until it is done.
 *
 * <p>Every node must be up, blank if need be. So no unheard node can have a better copy, and no
 * cut-off majority can still be writing, unless at addresses that the nodes have left. Each kind of
 * partition needs the one before it, so a round takes only the first kind of which some are lost.
 *
 * <pre>
 * control       goes on from the best copy
 * the catalog   fence, compare the copies again, go on from the best
 * all others    the same, once the realm has raised itself to the oldest level
 * history       whatever no disk holds is written off
 * </pre>
 *
 * <p>The fence is a floor above every leg that the lost disks can know of, in every cluster. Say
 * that A, B and C kept a leg, and B and C handed it to B, C and D without A. If they came back on
 * their old disks, they and D would be a quorum, though A had long gone on. Control has no floor,
 * but every node of its cluster shadows it, so such a D has left that leg too.
 */
final class UncleanRecovery {
  /** Keeps a round well within the time that an admin request may take. */
  private static final int MAX_PARTITIONS = 1_000;

  private static final int MAX_FENCE_CHECKS = 20;
  private static final long FENCE_CHECK_MS = 50;

  private final Host host;
  private final Replicas replicas;
  private final NodeDirectory directory;
  private final CatalogCopy catalog;
  private final Calls calls;
  private final RecoveryRound round;
  private final Consumer<RecoveryPlan> done;
  private final Consumer<Reply> failed;

  /** Those with a control partition. What was on any other is left to {@code abandon}. */
  private List<String> clusters = List.of();

  /** The cluster that an {@link Abandonment} is about to give up, if this round is part of one. */
  private Optional<String> abandoned = Optional.empty();

  private OperatorsWord word;
  private List<String> diskless = List.of();

  /** A retired cluster that some partition has yet to leave. */
  private Optional<String> halfAbandoned = Optional.empty();

  private List<IncompleteHistory> incomplete = List.of();
  private final Set<LostRecords> givenUp = new HashSet<>();

  /** The group shards that have a quorum. */
  private List<PartitionId> coordinators = List.of();

  private Optional<CatalogChange.Builder> unrecordedLeaps = Optional.empty();

  UncleanRecovery(
      Host host,
      Replicas replicas,
      CatalogCopy catalog,
      Calls calls,
      RecoveryRound round,
      List<Integer> stopped,
      Consumer<RecoveryPlan> done,
      Consumer<Reply> failed) {
    this.host = host;
    this.replicas = replicas;
    this.directory = host.directory();
    this.catalog = catalog;
    this.calls = calls;
    this.round = round;
    this.word = new OperatorsWord(stopped, List.of());
    this.done = done;
    this.failed = failed;
  }

  /** Recovers only control and the catalog, which that cluster cannot be abandoned without. */
  void runWithout(String cluster) {
    abandoned = Optional.of(cluster);
    run();
  }

  void run() {
    // A retirement may be the last entry, which a node that has restarted does not know to stand.
    CatalogContent latest = latestCatalog(host.routes());
    clusters =
        catalog.content().clusters().stream()
            .filter(it -> !it.getRetired() && !latest.isRetired(it.getName()))
            .map(Cluster::getName)
            .filter(it -> !abandoned.equals(Optional.of(it)))
            .toList();
    Reply silent = verdictOnSilentClusters();
    if (clusters.isEmpty()) {
      failed.accept(HoldingsPoll.noCatalog(host.node()));
    } else if (!Replies.isOk(silent)) {
      failed.accept(silent);
    } else {
      BiConsumer<Inventory, List<LostPartition>> next =
          round.acts() ? (_, lost) -> act(lost) : (_, lost) -> answer(lost, Set.of());
      round.claim(survivors(), () -> survey(next), failed);
    }
  }

  private void survey(BiConsumer<Inventory, List<LostPartition>> next) {
    Set<Route> routesBefore = new HashSet<>(host.routes().all());
    round.survey(
        survivors(),
        _ -> Replies.OK,
        inventory -> {
          List<LostPartition> lost = plan(inventory, routesBefore);
          if (!lost.isEmpty() && inventory.agreedClockMs().isEmpty()) {
            failed.accept(HoldingsPoll.noAgreedClock());
          } else if (round.acts() && !Replies.isOk(word.verdict())) {
            failed.accept(word.verdict());
          } else {
            next.accept(inventory, lost);
          }
        },
        failed);
  }

  /** Notes all that is left to do, and gives the partitions that must be started again. */
  private List<LostPartition> plan(Inventory inventory, Set<Route> routesBefore) {
    List<String> before = clusters;
    clusters =
        clusters.stream()
            .filter(it -> inventory.best(PartitionId.control(it)).isPresent())
            .toList();
    diskless =
        Stream.concat(diskless.stream(), before.stream().filter(it -> !clusters.contains(it)))
            .toList();
    CatalogContent latest = latestCatalog(inventory.routes());
    Stream<Survey.Item> controls =
        clusters.stream().flatMap(it -> Survey.control(it, inventory.routes()).stream());
    List<Survey.Item> all =
        Stream.concat(controls, Survey.of(latest, inventory.routes()).stream())
            .filter(item -> abandoned.isEmpty() || item.id().topic() <= PartitionId.CATALOG_TOPIC)
            .map(item -> rehomed(item, inventory, latest))
            .toList();
    List<Survey.Item> items =
        all.stream().filter(item -> clusters.contains(item.route().getLeg().getCluster())).toList();
    halfAbandoned =
        all.stream()
            .filter(item -> !item.route().getDeleted())
            .map(item -> item.route().getLeg().getCluster())
            .filter(it -> latest.isRetired(it) && abandoned.isEmpty())
            .findFirst();
    unrecordedLeaps =
        RecoveryJumps.unrecorded(items.stream().map(Survey.Item::route).toList(), latest);
    incomplete =
        items.stream()
            .flatMap(item -> IncompleteHistory.of(item, inventory, routesBefore).stream())
            .toList();
    List<LostPartition> lost =
        items.stream()
            .flatMap(item -> LostPartition.of(item, inventory, directory, latest).stream())
            .sorted(Comparator.comparing(LostPartition::id))
            .toList();
    coordinators = round.coordinators(items, lost.stream().map(LostPartition::id).toList());
    word = new OperatorsWord(word.stopped(), formerProcesses(lost).toList());
    return lost;
  }

  /**
   * The members whose disks are given up, as the catalog has or had them, if they have come back at
   * other addresses. A node that is back at its own address shows that its former process has
   * ended.
   */
  private Stream<UnheardNode> formerProcesses(List<LostPartition> lost) {
    Set<Integer> replaced =
        lost.stream()
            .flatMap(it -> it.item().route().getLeg().getMembersList().stream())
            .filter(this::isOnAnotherDisk)
            .map(Member::getNode)
            .collect(Collectors.toSet());
    return Stream.concat(
            catalog.content().nodes().stream(), catalog.content().formerAddresses().stream())
        .filter(former -> replaced.contains(former.getId()))
        .flatMap(
            former ->
                FormerProcess.of(former, requireNonNull(directory.info(former.getId()))).stream())
        .distinct();
  }

  private boolean isOnAnotherDisk(Member named) {
    Member present = directory.incarnation(named.getNode());
    return present != null && present.getDisk() != named.getDisk();
  }

  /**
   * If every node has forgotten where a partition went, its route still names a cluster that has
   * since retired. It goes on where new topics start.
   */
  private static Survey.Item rehomed(Survey.Item item, Inventory inventory, CatalogContent latest) {
    Leg leg = item.route().getLeg();
    if (!latest.isRetired(leg.getCluster()) || !inventory.copies(item.id()).isEmpty()) {
      return item;
    }
    String home = MoveScope.home(latest, inventory.routes());
    Route route =
        item.route().toBuilder().setLeg(leg.toBuilder().clearMembers().setCluster(home)).build();
    return new Survey.Item(item.id(), item.topic(), route);
  }

  /** The catalog as it would be if it were recovered from this node's copy. */
  private CatalogContent latestCatalog(RouteTable routes) {
    Replica copy = replicas.get(PartitionId.CATALOG);
    return copy == null
        ? catalog.content()
        : (CatalogContent)
            SurvivingLog.of(copy)
                .withoutOverruled(requireNonNull(routes.get(PartitionId.CATALOG)))
                .fold(BatchSink.NONE)
                .content();
  }

  private void act(List<LostPartition> lost) {
    int first = lost.isEmpty() ? PartitionId.FIRST_USER_TOPIC : lost.getFirst().id().topic();
    List<LostPartition> due =
        lost.stream()
            .filter(it -> it.id().topic() == first || first > PartitionId.CATALOG_TOPIC)
            .limit(MAX_PARTITIONS)
            .toList();
    if (first == PartitionId.CONTROL_TOPIC) {
      goOn(due, lost);
    } else if (!round.withoutCatalog(survivors()).isEmpty()) {
      answer(lost, Set.of());
    } else if (first != PartitionId.CATALOG_TOPIC
        && abandoned.isEmpty()
        && !directory.hasOldestLevel()) {
      notYet(OldestLevel.whyAwaited(catalog.content().maintenance()));
    } else if (lost.isEmpty()) {
      List<PartitionId> shortened =
          incomplete.stream().filter(IncompleteHistory::certain).map(it -> it.item().id()).toList();
      afterAborts(shortened, this::writeOff);
    } else {
      fence(due);
    }
  }

  private void writeOff() {
    var orders = new Gather();
    var obstacles = new ArrayList<String>();
    unrecordedLeaps.ifPresent(change -> catalog.change(change, orders.part(_ -> {})));
    incomplete.stream()
        .filter(IncompleteHistory::certain)
        .limit(MAX_PARTITIONS)
        .forEach(
            history ->
                round.writeOff(
                    history,
                    orders.part(
                        outcome -> {
                          givenUp.addAll(outcome.givenUp());
                          obstacles.addAll(outcome.obstacles());
                        })));
    orders.then(
        () -> {
          new RecoveryRecord(host, calls, catalog).write(describeIncomplete(true).toList());
          if (obstacles.isEmpty() || !givenUp.isEmpty()) {
            answer(List.of(), Set.of());
          } else {
            notYet(obstacles.getFirst());
          }
        });
  }

  private Stream<RecoveryPlan.Partition> describeIncomplete(boolean writtenOff) {
    return incomplete.stream()
        .flatMap(it -> it.only(chunk -> givenUp.contains(chunk) == writtenOff).stream())
        .map(it -> it.describe(writtenOff));
  }

  private void fence(List<LostPartition> due) {
    var floors = new Gather();
    Map<PartitionId, Long> legs = new HashMap<>();
    for (LostPartition lost : due) {
      legs.put(lost.id(), lost.leg());
      var floor =
          ControlChange.Floor.newBuilder().setPartition(lost.id().packed()).setLeg(lost.leg());
      var raise =
          Entry.newBuilder().setControlChange(ControlChange.newBuilder().setRaiseFloor(floor));
      clusters.forEach(
          it -> calls.call(PartitionId.control(it), Requests.write(raise), floors.part(_ -> {})));
    }
    floors.then(() -> awaitFences(legs, MAX_FENCE_CHECKS));
  }

  /** The copies are final only once every running node keeps to the new floor. */
  private void awaitFences(Map<PartitionId, Long> legs, int checksLeft) {
    survey(
        (inventory, lost) -> {
          List<LostPartition> due =
              lost.stream()
                  .filter(it -> legs.containsKey(it.id()))
                  .map(it -> it.into(requireNonNull(legs.get(it.id()))))
                  .toList();
          List<LostPartition> fenced =
              due.stream()
                  .filter(it -> inventory.floors(it.id()).allMatch(floor -> floor == it.leg()))
                  .toList();
          if (fenced.size() < due.size() && checksLeft > 0) {
            host.scheduler().after(FENCE_CHECK_MS, () -> awaitFences(legs, checksLeft - 1));
          } else {
            afterAborts(fenced.stream().map(LostPartition::id).toList(), () -> goOn(fenced, lost));
          }
        });
  }

  private void afterAborts(List<PartitionId> due, Runnable next) {
    round.abortUndecided(
        coordinators,
        due,
        aborted -> {
          if (aborted) {
            next.run();
          } else {
            notYet(
                "a group shard has yet to abort the transactions in lost partitions; see baton status");
          }
        });
  }

  private void goOn(List<LostPartition> due, List<LostPartition> lost) {
    var orders = new Gather();
    var recovered = new LinkedHashMap<PartitionId, LostPartition>();
    for (LostPartition partition : due) {
      Placer placer = round.placer(partition.item().route().getLeg().getCluster());
      Optional<Inquiry.Recover.Builder> order = partition.order(placer, directory);
      if (order.isEmpty()) {
        continue;
      }
      round.restart(
          partition.id(),
          Inquiry.newBuilder().setRecover(order.get().setRound(round.id())),
          /* erasers= */ List.of(),
          partition.best().getNode(),
          orders.part(
              restarted -> {
                if (restarted) {
                  recovered.put(partition.id(), partition);
                }
              }));
    }
    orders.then(
        () -> {
          new RecoveryRecord(host, calls, catalog)
              .write(recovered.values().stream().map(it -> it.describe(true)).toList());
          answer(
              lost.stream().map(it -> recovered.getOrDefault(it.id(), it)).toList(),
              recovered.keySet());
        });
  }

  private void answer(List<LostPartition> lost, Set<PartitionId> recovered) {
    if (lost.isEmpty() && incomplete.isEmpty() && !diskless.isEmpty()) {
      failed.accept(
          Replies.refused(
              "no disk of cluster %1$s is left: stop its nodes, and run 'baton abandon %1$s'"
                  .formatted(diskless.getFirst())));
      return;
    }
    if (lost.isEmpty() && incomplete.isEmpty() && halfAbandoned.isPresent()) {
      failed.accept(
          Replies.refused(
              "partitions are left on the retired cluster %1$s: run 'baton abandon %1$s'"
                  .formatted(halfAbandoned.get())));
      return;
    }
    boolean serving =
        nodes()
            .map(node -> directory.nodeState(node.getId()))
            .allMatch(it -> it != null && it.getStage() == NodeState.Stage.SERVING);
    done.accept(
        new RecoveryPlan(
            lost.isEmpty() && incomplete.isEmpty() && unrecordedLeaps.isEmpty() && serving,
            !directory.hasOldestLevel(),
            Stream.concat(
                    lost.stream().map(it -> it.describe(recovered.contains(it.id()))),
                    Stream.concat(describeIncomplete(true), describeIncomplete(false)))
                .toList(),
            word.needed()));
  }

  private List<Integer> survivors() {
    return nodes().map(NodeInfo::getId).toList();
  }

  private Reply verdictOnSilentClusters() {
    for (String cluster : clusters) {
      List<Integer> nodes = directory.keepersOf(cluster).stream().map(NodeInfo::getId).toList();
      if (!nodes.isEmpty() && nodes.stream().noneMatch(directory::isUp)) {
        String way =
            ". If %1$s is gone for good, first run 'baton abandon %1$s'".formatted(cluster);
        return Replies.of(Status.NOT_YET, HoldingsPoll.waitFor(nodes).getReason() + way);
      }
    }
    return Replies.OK;
  }

  private Stream<NodeInfo> nodes() {
    return clusters.stream().flatMap(cluster -> directory.keepersOf(cluster).stream());
  }

  private void notYet(String reason) {
    failed.accept(Replies.of(Status.NOT_YET, reason));
  }
}
