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
    return liveCopies > 1 ? REPAIR : LAST_COPY;
  }
}
