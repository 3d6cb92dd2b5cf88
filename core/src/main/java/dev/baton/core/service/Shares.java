package dev.baton.core.service;

import dev.baton.core.leg.Host;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Standing;
import java.util.function.ToLongFunction;

/**
 * A follower must fold whatever its leaders append. So a node that is short of room tells all
 * others each replica's share, and leaders hold their partitions to it. Zero says that there is
 * room.
 */
final class Shares {
  private Shares() {}

  /** The least share on the nodes that keep a partition, or soon will. */
  static long least(Host host, Route route, ToLongFunction<Standing> share) {
    long least = Long.MAX_VALUE;
    for (Member member : route.getLeg().getMembersList()) {
      least = Math.min(least, on(host, member.getNode(), share));
    }
    for (int i = 0; i < route.getPlanned().getNodesCount(); i++) {
      least = Math.min(least, on(host, route.getPlanned().getNodes(i), share));
    }
    return least;
  }

  private static long on(Host host, int node, ToLongFunction<Standing> share) {
    Standing standing =
        node == host.node() ? host.directory().standing() : host.directory().standing(node);
    long told = standing == null ? 0 : share.applyAsLong(standing);
    return told == 0 ? Long.MAX_VALUE : told;
  }
}
