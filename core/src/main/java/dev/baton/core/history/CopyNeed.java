package dev.baton.core.history;

import dev.baton.core.leg.Host;
import dev.baton.core.leg.Replica;
import dev.baton.core.model.HistoryHolders;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.Route;
import java.util.stream.Stream;

/** Why a replica's history is copied, with the most pressing reason first. */
enum CopyNeed {
  /** One more fault would lose it, so the copy waits for nothing. */
  LAST_COPY,
  /** It has fewer copies than it should. */
  REPAIR,
  /** It has all its copies, and only changes place. */
  PLANNED;

  private static final long MISSED_AFTER_MS = 3_000;

  static CopyNeed of(Host host, Replica replica) {
    Route route = replica.route();
    if (!replica.mayTakePart() || host.routes().formerHoldersAreUp(route)) {
      return PLANNED;
    }
    HistoryHolders holders = host.routes().holders();
    // A node that has only just come up has yet to say what it holds.
    long liveCopies =
        Stream.concat(Routes.nodes(route.getLeg()).stream(), Routes.otherHolders(route).stream())
            .distinct()
            .filter(node -> node != host.node() && host.directory().isUp(node))
            .filter(
                node ->
                    !holders.hears(node)
                        || holders.has(route, node)
                        || (Routes.formerNodes(route).contains(node)
                            && holders.hasEarlierLegs(route, node)))
            .count();
    long stalled = Routes.formerNodes(route).stream().filter(it -> isStalled(host, it)).count();
    return liveCopies + stalled > 1 ? REPAIR : LAST_COPY;
  }

  /**
   * A full link makes the nodes beyond it seem down for moments, and a copy that waited for nothing
   * would fill it further.
   */
  private static boolean isStalled(Host host, int node) {
    return host.peers().clusterLinks().isFar(node)
        && !host.directory().isUp(node)
        && host.directory().downForMs(node) < MISSED_AFTER_MS;
  }
}
