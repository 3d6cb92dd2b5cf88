package dev.baton.control.placement;

import dev.baton.core.leg.Host;
import dev.baton.core.leg.Quorum;
import dev.baton.core.model.Routes;
import dev.baton.core.model.TopicSetting;
import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Topic;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Keeps partitions writable whose members are stopped together, or whose min.insync.replicas cannot
 * spare one that is drained or slow. Just enough of their seats go to nodes that stay, and the
 * stopping nodes wait for that. The balancer gives the seats back.
 */
public final class TemporaryMembers {
  private final Host host;
  private final HandoffQueue queue;

  public TemporaryMembers(Host host, HandoffQueue queue) {
    this.host = host;
    this.queue = queue;
  }

  /** Whether this node, which is stopping, would help the partition by staying a little longer. */
  static boolean isAwaited(NodeDirectory directory, Route route, Topic topic) {
    int self = directory.self().getNode();
    int members = route.getLeg().getMembersCount();
    List<Integer> former = Routes.formerNodes(route);
    if (former.contains(self)) {
      // After most members have been replaced, none of the rest need have the history yet.
      return former.size() > members / 2
          && former.stream().noneMatch(node -> stays(directory, route, node))
          && hasQuorumThatStays(directory, route);
    }
    int needed = needed(route, topic);
    boolean enoughStay =
        hasQuorumThatStays(directory, route) && staying(directory, route).size() >= needed;
    return Routes.member(route.getLeg(), self) != null
        && Quorum.isReached(route.getLeg(), directory::incarnation)
        && !enoughStay
        && directory.nodesOf(route.getLeg().getCluster()).stream()
                .filter(node -> stays(directory, route, node.getId()))
                .count()
            >= (hasQuorumThatStays(directory, route) ? needed : members / 2 + 1);
  }

  /** Returns whether the partition has been dealt with for this round. */
  public boolean consider(Survey.Item item, Placer placer) {
    NodeDirectory directory = host.directory();
    Route route = item.route();
    if (route.hasPlanned()
        && !route.getCopyFirst()
        && !Routes.wouldSeat(route, directory::isDraining)) {
      return false;
    }
    List<Integer> members = Routes.nodes(route.getLeg());
    IntPredicate stays = node -> stays(directory, route, node);
    if (needed(route, item.topic()) == members.size() / 2 + 1) {
      return members.stream().anyMatch(directory::isStopping) && reseat(item, placer, stays);
    }
    // With too few other nodes, a slow member is still better than a drained one.
    return (members.stream().anyMatch(directory::isSlow)
            && reseat(item, placer, stays.and(node -> !directory.isSlow(node))))
        || (members.stream().anyMatch(directory::isDraining) && reseat(item, placer, stays));
  }

  private boolean reseat(Survey.Item item, Placer placer, IntPredicate fit) {
    Route route = item.route();
    List<Integer> members = Routes.nodes(route.getLeg());
    int majority = members.size() / 2 + 1;
    int needed = needed(route, item.topic());
    List<Integer> staying = members.stream().filter(fit::test).toList();
    if (staying.size() >= needed) {
      return false;
    }
    List<Integer> chosen = placer.chooseAtAnyPrice(item, needed, staying, fit);
    if (chosen.size() < (staying.size() < majority ? majority : needed)) {
      return false;
    }
    if (queue.takes(Priority.RESCUE, item)) {
      var nodes = new LinkedHashSet<>(chosen);
      members.stream().takeWhile(_ -> nodes.size() < members.size()).forEach(nodes::add);
      int leader = chosen.contains(route.getLeader()) ? route.getLeader() : chosen.getFirst();
      queue.propose(Priority.RESCUE, item, placer.reassign(route, List.copyOf(nodes), leader));
    }
    return true;
  }

  static boolean hasQuorumThatStays(NodeDirectory directory, Route route) {
    return Quorum.isReached(
        route.getLeg(), node -> stays(directory, route, node) ? directory.incarnation(node) : null);
  }

  /** How many members must be up for the partition to take every write. */
  static int needed(Route route, Topic topic) {
    int members = route.getLeg().getMembersCount();
    return Math.clamp(TopicSetting.minInSyncReplicas(topic), members / 2 + 1, members);
  }

  private static List<Integer> staying(NodeDirectory directory, Route route) {
    return Routes.nodes(route.getLeg()).stream().filter(it -> stays(directory, route, it)).toList();
  }

  private static boolean stays(NodeDirectory directory, Route route, int node) {
    return Placer.takesSeats(directory, node, Routes.partition(route));
  }
}
