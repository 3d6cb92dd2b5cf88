package dev.baton.control.operator;

import dev.baton.control.inquiry.Census;
import dev.baton.control.inquiry.Census.Account;
import dev.baton.control.inquiry.Inquiries;
import dev.baton.core.api.RealmStatus.Problem;
import dev.baton.core.catalog.CatalogCopy;
import dev.baton.core.leg.Host;
import dev.baton.core.model.Adoptions;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.Route;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Finds out whether every held partition can do without its standbys, or an adopted Kafka. */
record HeldHealth(Host host, CatalogCopy catalog, Inquiries inquiries) {
  void firstProblem(Consumer<Optional<Problem>> done) {
    Census.take(
        host,
        catalog::content,
        inquiries,
        List.of(),
        census ->
            new StatusReport(host, catalog)
                .build(
                    item -> isHeld(item.route()),
                    status ->
                        done.accept(
                            status.problems().stream().findFirst().or(() -> firstDoubt(census)))));
  }

  private static boolean isHeld(Route route) {
    return route.hasStandbys() || Adoptions.isOnBothSides(route);
  }

  private static Optional<Problem> firstDoubt(Census census) {
    return census.accounts().stream().flatMap(it -> doubt(census, it).stream()).findFirst();
  }

  /** A route that no leader has confirmed may be from before the partition was held. */
  private static Optional<Problem> doubt(Census census, Account account) {
    Route route = account.item().route();
    String name = account.item().name();
    if (account.leader() == null) {
      return Optional.of(new Problem(name, "it has no leader that answers", ""));
    }
    return Routes.nodes(route.getLeg()).stream()
        .filter(node -> isHeld(route) && census.linked(route.getLeader(), node) == null)
        .findFirst()
        .map(node -> new Problem(name, "its leader has no link with node " + node, ""));
  }
}
