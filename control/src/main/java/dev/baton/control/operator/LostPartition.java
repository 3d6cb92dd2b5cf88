package dev.baton.control.operator;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import dev.baton.control.placement.Placer;
import dev.baton.control.placement.Survey;
import dev.baton.control.salvage.Inventory;
import dev.baton.control.salvage.RecoveredState;
import dev.baton.control.salvage.RecoveryJumps;
import dev.baton.core.api.RecoveryPlan;
import dev.baton.core.leg.Quorum;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.proto.Holdings.Copy;
import dev.baton.core.proto.Inquiry;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Seats;
import dev.baton.core.state.CatalogContent;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;

/**
 * A partition that cannot go on by itself, though every node is up.
 *
 * @param best the best copy, or else one without entries on a node that can start it empty
 * @param strayNode one whose records have outlived its journal and go further, or zero
 * @param leg the number of the leg in which it will go on
 * @param timeS that of its leap
 * @param transactions see {@link TransactionLosses#describe}
 */
record LostPartition(
    Survey.Item item,
    Copy best,
    int strayNode,
    List<Integer> holders,
    long leg,
    long timeS,
    boolean fewUntimedLeaps,
    String transactions) {
  static Optional<LostPartition> of(
      Survey.Item item, Inventory inventory, NodeDirectory directory, CatalogContent catalog) {
    Route route = item.route();
    long floor = inventory.floors(item.id()).max().orElse(0);
    Copy best = inventory.best(item.id()).orElse(null);
    boolean sealIsLost =
        best == null
            ? route.getVersion() > 0
            : best.getRoute().getLeg().getNumber() < route.getLeg().getNumber()
                && !Quorum.isUp(best.getRoute().getLeg(), directory);
    if (route.getDeleted()
        || (Quorum.isUp(route.getLeg(), directory)
            && !sealIsLost
            && !RecoveredState.isFenced(route, floor))) {
      return Optional.empty();
    }
    if (best == null || best.getLast().getIndex() == 0) {
      best = inventory.bestStray(route).orElse(best);
    }
    if (best == null) {
      int node = directory.keepersOf(route.getLeg().getCluster()).getFirst().getId();
      best = Copy.newBuilder().setNode(node).setRoute(route).build();
    }
    long end = best.getCommittedOffset();
    Optional<Integer> strayNode =
        inventory.bestStray(route).filter(it -> it.getCommittedOffset() > end).map(Copy::getNode);
    return Optional.of(
        new LostPartition(
            item,
            best,
            strayNode.orElse(0),
            inventory.holders(item.id()),
            Math.max(floor, RecoveryJumps.highestLeg(route, catalog)) + RecoveryJumps.LEG,
            RecoveryJumps.timeS(route, catalog, inventory.agreedClockMs().orElse(0)),
            RecoveryJumps.hasFewUntimed(catalog),
            TransactionLosses.describe(
                item.id(), best.getLast().getIndex() > 0 ? best : null, inventory)));
  }

  PartitionId id() {
    return item.id();
  }

  LostPartition into(long fencedLeg) {
    return new LostPartition(
        item, best, strayNode, holders, fencedLeg, timeS, fewUntimedLeaps, transactions);
  }

  /**
   * It stays on its members. The best copy's node leads first if it is one, and else teaches. There
   * is no order while no node can take it.
   */
  Optional<Inquiry.Recover.Builder> order(Placer placer, NodeDirectory directory) {
    List<Integer> kept =
        Routes.nodes(item.route().getLeg()).stream().filter(directory::isUp).toList();
    int count = placer.replicas(id(), item.topic().getReplicas());
    List<Integer> nodes = placer.choose(count, kept, holders, directory::isUp);
    if (nodes.isEmpty()) {
      return Optional.empty();
    }
    Seats seats =
        placer.seat(nodes, nodes.contains(best.getNode()) ? best.getNode() : nodes.getFirst());
    var order =
        Inquiry.Recover.newBuilder()
            .setLost(item.route())
            .setCopy(best)
            .setStrayNode(strayNode)
            .setLeapTimeS(timeS)
            .setFewUntimedLeaps(fewUntimedLeaps)
            .setNext(Placer.firstLeg(seats, directory::incarnation).toBuilder().setNumber(leg));
    // Every node shadows control and the catalog, whatever their routes say.
    boolean shared = id().isControl() || id().equals(PartitionId.CATALOG);
    directory.nodes().stream()
        .filter(
            node -> node.getId() == best.getNode() || (!shared && holders.contains(node.getId())))
        .filter(node -> !nodes.contains(node.getId()))
        .collect(groupingBy(NodeInfo::getCluster, TreeMap::new, mapping(NodeInfo::getId, toList())))
        .forEach((cluster, ids) -> order.addFormerBuilder().setCluster(cluster).addAllNodes(ids));
    return Optional.of(order);
  }

  private boolean hasOnlyStrays() {
    return best.getLast().getIndex() == 0 && best.getCommittedOffset() > 0;
  }

  RecoveryPlan.Partition describe(boolean recovered) {
    boolean hasCopy = best.getLast().getIndex() > 0 || hasOnlyStrays();
    String rest =
        hasOnlyStrays()
            ? "all commits, deletions and scheduled messages, and earlier records that cannot be read"
            : "the latest commits, deletions and scheduled messages";
    long end = best.getCommittedOffset();
    String atRisk =
        switch (id().topic()) {
          case PartitionId.CONTROL_TOPIC -> "the latest blocks and unblocks of users";
          case PartitionId.CATALOG_TOPIC -> "the latest changes of topics, users and ACLs";
          case PartitionId.GROUPS_TOPIC ->
              hasCopy ? "its groups' latest changes" : "its groups' members";
          default -> hasCopy ? "offsets from " + end + " on, and " + rest : "all of it";
        };
    return new RecoveryPlan.Partition(
        item.name(),
        hasCopy ? best.getNode() : 0,
        id().isData() ? end : -1,
        id().isData() ? RecoveryJumps.resumeOffset(end, leg, timeS, fewUntimedLeaps) : -1,
        atRisk + transactions,
        recovered);
  }
}
