package dev.baton.core.history;

import dev.baton.core.history.HistoryRepair.Piece;
import dev.baton.core.leg.Replica;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.Route;
import java.util.Collections;

/**
 * Which chunks a member must check before it agrees to a release. One that stays checks too, as the
 * copy that goes may be the one that could mend its own.
 */
final class ReleaseChecks {
  private ReleaseChecks() {}

  /** Whether a report is still to come, which begins with a flush. */
  static boolean isDue(Replica replica) {
    return replica.mayTakePart() && replica.route().getUnreleased();
  }

  static boolean cover(Replica replica, Piece piece) {
    Route route = replica.route();
    return isDue(replica)
        && route.getFormerCount() > 0
        && piece.chunk().getClosed()
        && !precedesLoan(route, piece);
  }

  /** Stand-ins never had such records, so their release takes no copy of them away. */
  private static boolean precedesLoan(Route route, Piece piece) {
    return route.hasLoan()
        && !piece.key().isScheduleLane()
        && piece.endOffset() <= route.getLoan().getFromOffset()
        && Collections.disjoint(Routes.formerNodes(route), route.getLoan().getOwnersList());
  }
}
