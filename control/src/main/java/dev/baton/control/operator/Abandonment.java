package dev.baton.control.operator;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import dev.baton.control.lifecycle.OldestLevel;
import dev.baton.control.move.MoveScope;
import dev.baton.control.placement.Survey;
import dev.baton.control.salvage.Inventory;
import dev.baton.control.salvage.LostRecords;
import dev.baton.control.salvage.RecoveryJumps;
import dev.baton.control.salvage.Stranding;
import dev.baton.core.api.Losses;
import dev.baton.core.api.Losses.Kind;
import dev.baton.core.api.Operator.AbandonRequest;
import dev.baton.core.api.RecoveryPlan;
import dev.baton.core.call.Calls;
import dev.baton.core.catalog.CatalogCopy;
import dev.baton.core.leg.Host;
import dev.baton.core.leg.Replicas;
import dev.baton.core.model.FeatureLevel;
import dev.baton.core.model.Gather;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.CatalogChange;
import dev.baton.core.proto.Cluster;
import dev.baton.core.proto.Holdings;
import dev.baton.core.proto.Holdings.Copy;
import dev.baton.core.proto.Inquiry;
import dev.baton.core.proto.Move;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Status;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * One round of doing without a lost cluster. It needs no catalog, which may be among the losses,
 * and keeps nothing: the caller repeats it until nothing is left.
 */
final class Abandonment {
  private static final Comparator<Copy> BEST_FIRST =
      Comparator.comparingLong(Copy::getIndex).reversed().thenComparingInt(Copy::getNode);

  /** A cluster that has been silent for less may well be restarting. */
  private static final long LOST_AFTER_MS = 10_000;

  private final Host host;
  private final Replicas replicas;
  private final CatalogCopy catalog;
  private final Calls calls;
  private final RecoveryRound round;
  private final String lost;
  private final boolean acts;
  private final List<String> heirs;
  private final List<Losses.Loss> losses = new ArrayList<>();
  private final OperatorsWord word;

  private String heir = "";

  /** The round ends with its orders, as the next one would void them. */
  private final Gather orders = new Gather();

  Abandonment(
      Host host,
      Replicas replicas,
      CatalogCopy catalog,
      Calls calls,
      RecoveryRound round,
      AbandonRequest request) {
    this.replicas = replicas;
    this.host = host;
    this.catalog = catalog;
    this.calls = calls;
    this.round = round;
    this.lost = request.cluster();
    this.acts = round.acts();
    this.heirs =
        catalog.content().clusters().stream()
            .filter(cluster -> !cluster.getRetired() && !cluster.getName().equals(lost))
            .map(Cluster::getName)
            .filter(cluster -> nodesOf(cluster).findAny().isPresent())
            .toList();
    this.word = OperatorsWord.about(host.directory().keepersOf(lost).stream(), request.stopped());
  }

  void run(Consumer<Losses> done, Consumer<Reply> failed) {
    List<Integer> survivors = survivors();
    Runnable survey =
        () -> round.survey(survivors, this::veto, it -> goOn(it, done, failed), failed);
    if (catalog.content().clusters().isEmpty()) {
      failed.accept(HoldingsPoll.noCatalog(host.node()));
    } else if (catalog.content().clusters().stream().noneMatch(it -> it.getName().equals(lost))) {
      failed.accept(Replies.refused("no cluster is named " + lost));
    } else if (heirs.isEmpty()) {
      failed.accept(Replies.refused("no other cluster could go on without " + lost));
    } else {
      round.claim(survivors, survey, failed);
    }
  }

  private void goOn(Inventory inventory, Consumer<Losses> done, Consumer<Reply> failed) {
    List<Integer> absent = round.withoutCatalog(survivors());
    if (survivorsNeedRecovery(inventory)) {
      Consumer<RecoveryPlan> listed = plan -> done.accept(lossesOf(plan));
      new UncleanRecovery(
              host, replicas, catalog, calls, round.next(), word.stopped(), listed, failed)
          .runWithout(lost);
    } else if (absent.isEmpty()) {
      abortUndecided(inventory, aborted -> giveUp(inventory, aborted, done, failed));
    } else {
      failed.accept(HoldingsPoll.waitFor(absent));
    }
  }

  /** As after a restore. {@code recover} cannot come first, since it waits for the lost cluster. */
  private boolean survivorsNeedRecovery(Inventory inventory) {
    return Stream.concat(
            heirs.stream().flatMap(it -> Survey.control(it, inventory.routes()).stream()),
            Survey.of(catalog.content(), inventory.routes()).stream()
                .filter(it -> it.id().equals(PartitionId.CATALOG) && !isStranded(it, inventory)))
        .filter(it -> inventory.best(it.id()).isPresent())
        .anyMatch(it -> awaitsRecovery(it, inventory));
  }

  private boolean awaitsRecovery(Survey.Item item, Inventory inventory) {
    return heirs.contains(item.route().getLeg().getCluster())
        && LostPartition.of(item, inventory, host.directory(), catalog.content()).isPresent();
  }

  private Losses lossesOf(RecoveryPlan plan) {
    plan.partitions()
        .forEach(it -> losses.add(Losses.Loss.of(it.partition(), Kind.LATEST_WRITES, it.atRisk())));
    String rest =
        "all that only %s has, which is listed once these are recovered. Run 'baton recover' afterwards"
            .formatted(lost);
    losses.add(Losses.Loss.of(Losses.UNKNOWN_PARTITIONS, Kind.EVERYTHING, rest));
    return new Losses(
        lost,
        false,
        plan.raisesFeatureLevel(),
        losses,
        Stream.concat(word.needed().stream(), plan.mustBeStopped().stream()).toList());
  }

  private Reply veto(List<Holdings> holdings) {
    List<Integer> alive = nodesOf(lost).filter(node -> isAlive(node, holdings)).toList();
    if (!alive.isEmpty()) {
      return Replies.refused(
          lost
              + " is not lost: nodes "
              + alive
              + " are up. Leave them so: 'baton recover' keeps what they hold."
              + " If none has kept its disk, stop them");
    } else if (nodesOf(lost).anyMatch(node -> host.directory().downForMs(node) < LOST_AFTER_MS)) {
      return Replies.of(Status.NOT_YET, lost + " has only just fallen silent");
    }
    return acts ? word.verdict() : Replies.OK;
  }

  private boolean isAlive(int node, List<Holdings> holdings) {
    return host.directory().isUp(node)
        || holdings.stream()
            .flatMap(held -> held.getReachableList().stream())
            .anyMatch(member -> member.getNode() == node);
  }

  private void abortUndecided(Inventory inventory, Consumer<Boolean> done) {
    if (!host.directory().hasOldestLevel()) {
      // No coordinator runs yet. The level rises once there is a catalog, and the lost have
      // retired.
      done.accept(false);
      return;
    }
    List<Survey.Item> items = acts ? Survey.of(catalog.content(), inventory.routes()) : List.of();
    List<PartitionId> stranded =
        items.stream().filter(it -> isStranded(it, inventory)).map(Survey.Item::id).toList();
    Stream<PartitionId> shortened =
        items.stream()
            .filter(it -> Routes.hasHistoryOn(it.route(), lost))
            .filter(
                it ->
                    IncompleteHistory.ofMoved(it, inventory, bestFirst(it, inventory), false)
                        .isPresent())
            .map(Survey.Item::id);
    Stream<PartitionId> stopped =
        items.stream().filter(it -> awaitsRecovery(it, inventory)).map(Survey.Item::id);
    round.abortUndecided(
        round.coordinators(items, Stream.concat(stranded.stream(), stopped).toList()),
        Stream.concat(stranded.stream(), shortened).toList(),
        done);
  }

  /**
   * @param aborted false while a transaction may yet commit without writes that would be given up.
   *     Only the catalog goes on then, as the coordinators may be waiting for it
   */
  private void giveUp(
      Inventory inventory, boolean aborted, Consumer<Losses> done, Consumer<Reply> failed) {
    List<Survey.Item> items = Survey.of(catalog.content(), inventory.routes());
    boolean retired = catalog.content().isRetired(lost);
    heir = heir(heirs, catalog.content().home(), items);
    Move move = catalog.content().move();
    boolean keepsMove = !retired && !holdsLevelBack() && wouldEnd(move, heirs, items);
    if (inventory.agreedClockMs().isEmpty()
        && items.stream().anyMatch(it -> isStranded(it, inventory))) {
      failed.accept(HoldingsPoll.noAgreedClock());
      return;
    }
    for (Survey.Item item : items) {

      boolean now = acts && (aborted || item.id().equals(PartitionId.CATALOG));
      List<Copy> held = bestFirst(item, inventory);
      Optional<Route> lostRoute = Stranding.lostRoute(lost, item.route(), held);
      boolean stranded = lostRoute.isPresent();
      // With no leader nothing can be written off, and recover will list it again.
      boolean isLeftToRecovery = retired && !stranded && awaitsRecovery(item, inventory);
      Optional<IncompleteHistory> incomplete =
          !isLeftToRecovery && (stranded || Routes.hasHistoryOn(item.route(), lost))
              ? IncompleteHistory.ofMoved(item, inventory, held, stranded)
              : Optional.empty();
      if (!item.route().getDeleted() && stranded) {
        List<Copy> copies = held.stream().filter(Stranding::holdsAnything).toList();
        List<Integer> heirNodes = nodesOf(heir).toList();
        salvage(
            StrandedPartition.of(
                item, lostRoute.get(), copies, inventory, catalog.content(), heirNodes),
            now,
            incomplete.flatMap(it -> it.only(records -> !records.isScheduled())).isPresent());
      }
      incomplete.ifPresent(history -> writeOff(history, now));
    }
    boolean hasLevel = host.directory().hasOldestLevel();
    if (acts
        && !hasLevel
        && (retired || keepsMove)
        && catalog.content().maintenance().isUpgrading()) {
      failed.accept(Replies.refused(OldestLevel.whyAwaited(catalog.content().maintenance())));
      return;
    }
    if (keepsMove && losses.isEmpty() && !canRetireAsItIs(items)) {
      failed.accept(
          Replies.refused(
              "retiring %s would end the move from %s to %s: finish and release that move first"
                  .formatted(lost, move.getFrom(), move.getTo())));
      return;
    }
    if (acts && keepsMove && losses.isEmpty()) {
      var retire =
          CatalogChange.Retire.newBuilder()
              .setCluster(lost)
              .setCheckedVersion(catalog.content().version());
      catalog.change(CatalogChange.newBuilder().setRetire(retire), _ -> {});
    } else if (acts && !retired && !keepsMove) {
      var abandon =
          CatalogChange.Abandon.newBuilder()
              .setCluster(lost)
              .setHeir(heir)
              .setAtMs(host.scheduler().wallClockMs());
      catalog.change(CatalogChange.newBuilder().setAbandon(abandon), _ -> {});
    }
    Optional<CatalogChange.Builder> unrecorded =
        RecoveryJumps.unrecorded(
            items.stream().map(Survey.Item::route).toList(), catalog.content());
    if (acts && losses.isEmpty()) {
      unrecorded.ifPresent(change -> catalog.change(change, _ -> {}));
    }
    if (!retired && nodesOf(lost).noneMatch(inventory::wasHeardServing)) {
      noteWhatMayBeForgotten();
    }

    boolean abandoned = retired && losses.isEmpty() && unrecorded.isEmpty();
    orders.then(() -> done.accept(new Losses(lost, abandoned, !hasLevel, losses, word.needed())));
  }

  /**
   * Nodes on unmarked snapshots have no trace of a later move. Only the lost cluster could have
   * told them that they went back, and it has not met them since they started.
   */
  private void noteWhatMayBeForgotten() {
    String detail =
        "if these nodes are on snapshots, all that moved to %s since: none has heard it since its own start"
            .formatted(lost);
    losses.add(Losses.Loss.of(Losses.UNKNOWN_PARTITIONS, Kind.EVERYTHING, detail));
  }

  /** Where what has no copy starts again. A cluster that a move has emptied may be about to go. */
  static String heir(List<String> heirs, String home, List<Survey.Item> items) {
    if (heirs.contains(home)) {
      return home;
    }
    Map<String, Long> kept =
        items.stream().collect(groupingBy(it -> it.route().getLeg().getCluster(), counting()));
    return Collections.max(heirs, Comparator.comparing(it -> kept.getOrDefault(it, 0L)));
  }

  /**
   * The catalog has one move, which an abandonment replaces. What was lost goes on all the same, as
   * that move may be waiting for it.
   */
  static boolean wouldEnd(Move move, List<String> heirs, List<Survey.Item> items) {
    if (move.getId() == 0
        || Stream.of(move.getFrom(), move.getTo()).anyMatch(it -> !heirs.contains(it))) {
      return false;
    }
    var scope = new MoveScope(move);
    boolean cancelled = move.getState() == Move.State.CANCELLED;
    return items.stream()
        .filter(scope::selects)
        .anyMatch(
            item ->
                (move.getHold() && item.route().hasStandbys())
                    || (!cancelled && scope.isOnSource(item))
                    || (!scope.isOnSource(item)
                        && Routes.hasHistoryOn(item.route(), move.getFrom())
                        && canBeReleased(item.route(), heirs)));
  }

  /** One with history on the lost cluster drains until that has retired, so it cannot go first. */
  private static boolean canBeReleased(Route route, List<String> heirs) {
    return route.getFormerList().stream().allMatch(it -> heirs.contains(it.getCluster()));
  }

  /** An ordinary retirement keeps the move, but sets it running, and voids no plan. */
  private boolean canRetireAsItIs(List<Survey.Item> items) {
    return catalog.content().move().getState() == Move.State.RUNNING
        && !catalog.content().home().equals(lost)
        && items.stream().map(Survey.Item::route).noneMatch(it -> reliesOn(it, lost));
  }

  /** History there does not count: it has been written off, and is released by the retirement. */
  static boolean reliesOn(Route route, String lost) {
    return Routes.isPlannedOn(route, lost) || route.getStandbys().getCluster().equals(lost);
  }

  private static List<Copy> bestFirst(Survey.Item item, Inventory inventory) {
    return inventory.copies(item.id()).stream().sorted(BEST_FIRST).toList();
  }

  private boolean isStranded(Survey.Item item, Inventory inventory) {
    return !item.route().getDeleted()
        && Stranding.lostRoute(lost, item.route(), bestFirst(item, inventory)).isPresent();
  }

  /**
   * Nodes that were lost before their upgrade never enlist again, and count until they retire. No
   * move could end meanwhile.
   */
  private boolean holdsLevelBack() {
    return !host.directory().hasOldestLevel()
        && catalog.content().maintenance().activeNodesOf(lost).stream()
            .anyMatch(node -> node.getMaxFeatureLevel() < FeatureLevel.OLDEST);
  }

  private void salvage(StrandedPartition partition, boolean now, boolean lacksEarlier) {
    losses.add(partition.describe(now, lacksEarlier));
    if (now) {
      String cluster = requireNonNull(host.directory().info(partition.chosen())).getCluster();
      Inquiry.Salvage.Builder order =
          partition.order(round.placer(cluster), host.directory()).setRound(round.id());
      round.restart(
          partition.item().id(),
          Inquiry.newBuilder().setSalvage(order),
          partition.erasers(order, survivors()),
          partition.chosen(),
          orders.part(_ -> {}));
    }
  }

  private void writeOff(IncompleteHistory history, boolean now) {
    Survey.Item item = history.item();
    List<LostRecords> gone = history.records();
    if (!gone.stream().allMatch(LostRecords::isScheduled)) {
      note(
          item,
          Kind.HISTORY,
          "loses "
              + LostRecords.describe(gone)
              + WriteOffs.reservation(history.needsSearch())
              + history.transactions());
    }
    if (gone.stream().anyMatch(LostRecords::isScheduled)) {
      note(item, Kind.HISTORY, "loses some of its pending scheduled messages");
    }

    if (now && history.certain()) {
      round.writeOff(
          history, orders.part(outcome -> noteWriteOff(item, outcome, history.needsSearch())));
    }
  }

  private void noteWriteOff(Survey.Item item, WriteOffs.Outcome outcome, boolean wasInDoubt) {
    if (wasInDoubt && !outcome.givenUp().stream().allMatch(LostRecords::isScheduled)) {
      note(item, Kind.HISTORY, "has lost " + LostRecords.describe(List.copyOf(outcome.givenUp())));
    }
    outcome.obstacles().stream()
        .findFirst()
        .ifPresent(cause -> note(item, Kind.HISTORY, "waits for " + cause));
  }

  private void note(Survey.Item item, Kind kind, String detail) {
    losses.add(Losses.Loss.of(item.name(), kind, detail));
  }

  private List<Integer> survivors() {
    return heirs.stream().flatMap(this::nodesOf).toList();
  }

  private Stream<Integer> nodesOf(String cluster) {
    return host.directory().keepersOf(cluster).stream().map(NodeInfo::getId);
  }
}
