package dev.baton.core.service;

import dev.baton.core.leg.Host;
import dev.baton.core.leg.Quorum;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.Route;
import java.util.function.ToLongFunction;

/**
 * A follower must fold whatever its leaders append. So a node that is short of room tells all
 * others each replica's share, and leaders hold their partitions to it. Zero says that there is
 * room.
 */
final class Shares {
  private Shares() {}

  /** The least share on the nodes that keep a partition, or soon will. */
  static long least(Host host, Route route, ToLongFunction<NodeState> share) {
    long least = leastOfMembers(host, new Quorum(route.getLeg()), share);
    for (int i = 0; i < route.getPlanned().getNodesCount(); i++) {
      least = Math.min(least, on(host, route.getPlanned().getNodes(i), share));
    }
    return least;
  }

  /** As {@link #least}, and on those that only still follow its log. */
  static long leastOfAll(Host host, Route route, ToLongFunction<NodeState> share) {
    return Routes.otherHolders(route).stream()
        .mapToLong(node -> on(host, node, share))
        .reduce(least(host, route, share), Math::min);
  }

  static long leastOfMembers(Host host, Quorum members, ToLongFunction<NodeState> share) {
    long least = Long.MAX_VALUE;
    for (int i = 0; i < members.size(); i++) {
      least = Math.min(least, on(host, members.node(i), share));
    }
    return least;
  }

  /** The least share that most members keep within. */
  static long ofMostMembers(Host host, Route route, ToLongFunction<NodeState> share) {
    long[] shares =
        Routes.nodes(route.getLeg()).stream()
            .mapToLong(it -> on(host, it, share))
            .sorted()
            .toArray();
    return shares[shares.length / 2];
  }

  static boolean isAnyNodeShort(Host host, ToLongFunction<NodeState> share) {
    return on(host, host.node(), share) != Long.MAX_VALUE
        || host.directory().nodes().stream()
            .anyMatch(node -> on(host, node.getId(), share) != Long.MAX_VALUE);
  }

  private static long on(Host host, int node, ToLongFunction<NodeState> share) {
    NodeState nodeState =
        node == host.node() ? host.directory().nodeState() : host.directory().nodeState(node);
    long told = nodeState == null ? 0 : share.applyAsLong(nodeState);
    return told == 0 ? Long.MAX_VALUE : told;
  }
}
