package dev.baton.core.history;

import dev.baton.core.history.HistoryRepair.Piece;
import dev.baton.core.leg.Replica;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.Leg;
import dev.baton.core.proto.Route;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Which chunks one member must check before it agrees to a release. Each copy that a release takes
 * away is first replaced by one that has been synced and checked, so good copies never get fewer.
 */
final class ReleaseChecks {
  private final int node;

  /** The latest leg that this incarnation has seen released. */
  private @Nullable Leg released;

  ReleaseChecks(int node) {
    this.node = node;
  }

  void onRoute(Route route) {
    if (!route.getUnreleased()) {
      released = route.getLeg();
    }
  }

  /** Whether a report is still to come, which begins with a flush. */
  static boolean isDue(Replica replica) {
    return replica.mayTakePart() && replica.route().getUnreleased();
  }

  boolean cover(Replica replica, Piece piece) {
    Route route = replica.route();
    return isDue(replica)
        && route.getFormerCount() > 0
        && piece.chunk().getClosed()
        && !precedesLoan(route, piece)
        && !staysBesideSuccessors(route);
  }

  /**
   * Whether this member was one before the seal too, and a new member replaces each that leaves.
   * All who answer yes judge by the same leg, so those that they count as new answer no. After two
   * seals in a row, a member could not tell what it had missed between them.
   */
  private boolean staysBesideSuccessors(Route route) {
    if (released == null || released.getNumber() != route.getLeg().getNumber() - 1) {
      return false;
    }
    List<Integer> before = Routes.nodes(released);
    long successors =
        Routes.nodes(route.getLeg()).stream().filter(it -> !before.contains(it)).count();
    return before.contains(node) && successors >= Routes.otherHolders(route).size();
  }

  /** Stand-ins never had such records, so their release takes no copy of them away. */
  private static boolean precedesLoan(Route route, Piece piece) {
    return route.hasLoan()
        && !piece.key().isScheduleLane()
        && piece.endOffset() <= route.getLoan().getFromOffset()
        && Collections.disjoint(Routes.formerNodes(route), route.getLoan().getOwnersList());
  }
}
