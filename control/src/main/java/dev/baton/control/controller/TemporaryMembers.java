package dev.baton.control.controller;

import dev.baton.core.leg.Host;
import dev.baton.core.leg.Quorum;
import dev.baton.core.model.Routes;
import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.port.Observer;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.Route;
import java.util.LinkedHashSet;
import java.util.List;

/**
 * Keeps a quorum for partitions whose members are stopped together. Just enough of their seats go
 * to nodes that stay, and the stopping nodes wait for that. The balancer gives the seats back.
 */
final class TemporaryMembers {
  /** As many in a second as a repair replaces. */
  private static final int MS_PER_HANDOFF = 2;

  private final Host host;
  private final PlacementClient placementClient;
  private long stepsLeft = 1;

  TemporaryMembers(Host host, PlacementClient placementClient) {
    this.host = host;
    this.placementClient = placementClient;
  }

  /** Whether this node, which is stopping, would help the partition by staying a little longer. */
  static boolean isAwaited(NodeDirectory directory, Route route) {
    int self = directory.self().getNode();
    int members = route.getLeg().getMembersCount();
    List<Integer> former = Routes.formerNodes(route);
    if (former.contains(self)) {
      // After most members have been replaced, none of the rest need have the history yet.
      return former.size() > members / 2
          && former.stream().noneMatch(node -> stays(directory, route, node))
          && hasQuorumThatStays(directory, route);
    }
    return Routes.member(route.getLeg(), self) != null
        && Quorum.isReached(route.getLeg(), directory::incarnation)
        && !hasQuorumThatStays(directory, route)
        && directory.nodesOf(route.getLeg().getCluster()).stream()
                .filter(node -> mayStandIn(directory, route, node.getId()))
                .count()
            > members / 2;
  }

  /** Begins a round, of which there is one in each such interval. */
  void begin(long intervalMs) {
    stepsLeft = intervalMs / MS_PER_HANDOFF;
  }

  /** Whether handoffs may be left for the next round. */
  boolean isSpent() {
    return stepsLeft <= 0;
  }

  /** Returns whether the partition has been dealt with for this round. */
  boolean consider(Survey.Item item, Placer placer) {
    NodeDirectory directory = host.directory();
    Route route = item.route();
    List<Integer> members = Routes.nodes(route.getLeg());
    if (members.stream().noneMatch(directory::isStopping)
        || (route.hasPlanned() && !route.getCopyFirst())) {
      return false;
    }
    int majority = members.size() / 2 + 1;
    List<Integer> staying = members.stream().filter(node -> stays(directory, route, node)).toList();
    if (staying.size() >= majority) {
      return false;
    }
    List<Integer> chosen =
        placer.chooseInAnyZone(
            majority,
            staying,
            Routes.formerNodes(route),
            node -> mayStandIn(directory, route, node));
    if (chosen.size() < majority) {
      return false;
    }
    if (!isSpent()) {
      stepsLeft--;
      var nodes = new LinkedHashSet<>(chosen);
      members.stream().takeWhile(_ -> nodes.size() < members.size()).forEach(nodes::add);
      int leader = chosen.contains(route.getLeader()) ? route.getLeader() : chosen.getFirst();
      host.observer().on(Observer.Event.RESEATED, item.id());
      placementClient.plan(
          item, route.getMoveId(), placer.reassign(route, List.copyOf(nodes), leader));
    }
    return true;
  }

  private static boolean hasQuorumThatStays(NodeDirectory directory, Route route) {
    return Quorum.isReached(
        route.getLeg(), node -> stays(directory, route, node) ? directory.incarnation(node) : null);
  }

  private static boolean mayStandIn(NodeDirectory directory, Route route, int node) {
    return stays(directory, route, node) && !directory.duties().isLeaving(node);
  }

  private static boolean stays(NodeDirectory directory, Route route, int node) {
    Member present = directory.participant(node, Routes.partition(route));
    return present != null && !directory.isStopping(node);
  }
}
