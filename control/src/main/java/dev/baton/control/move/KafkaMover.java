package dev.baton.control.move;

import dev.baton.control.placement.PlacementClient;
import dev.baton.control.placement.Survey;
import dev.baton.core.catalog.CatalogCopy;
import dev.baton.core.leg.Host;
import dev.baton.core.model.Adoptions;
import dev.baton.core.proto.Move;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Upstream;
import dev.baton.core.proto.UpstreamChange;

/**
 * Tells the partitions of an adopted Kafka which side they are meant for. The importer and the
 * envoy then take them there.
 */
public final class KafkaMover {
  private static final long BURST_MS = 200;

  private final Host host;
  private final CatalogCopy catalog;
  private final PlacementClient placementClient;
  private final Runnable lookAgain;
  private double nextReturnMs = Double.NEGATIVE_INFINITY;

  public KafkaMover(
      Host host, CatalogCopy catalog, PlacementClient placementClient, Runnable lookAgain) {
    this.host = host;
    this.catalog = catalog;
    this.placementClient = placementClient;
    this.lookAgain = lookAgain;
  }

  /** Returns whether the partition has been sent something. */
  public boolean consider(Survey.Item item, MoveScope scope) {
    Route route = item.route();
    if (!route.hasUpstream()) {
      return false;
    }
    UpstreamChange.Builder change = UpstreamChange.newBuilder();
    if (catalog.adoptedKafka().getRetired() && KafkaMove.isReleased(route)) {
      change.getDetachBuilder().setEpoch(route.getLeaderEpoch());
    } else if (scope.move().getWithKafka()) {
      new KafkaMove(scope.move())
          .nextWish(route, scope.selects(item))
          .filter(wish -> !closesWrites(route, wish) || takeTurn(scope.move()))
          .ifPresent(change::setWish);
    }
    boolean hasNews = change.hasDetach() || change.hasWish();
    if (hasNews) {
      placementClient.changeUpstream(item, change.build());
    }
    return hasNews;
  }

  /** The envoy paces the cuts, but a partition goes back as soon as it is told to. */
  private static boolean closesWrites(Route route, Upstream.Wish wish) {
    return !wish.getOnBaton() && route.getUpstream().getPhase() == Upstream.Phase.ADOPTED;
  }

  private boolean takeTurn(Move move) {
    long nowMs = host.scheduler().nowMs();
    if (nextReturnMs > nowMs) {
      lookAgain.run();
      return false;
    }
    nextReturnMs =
        Math.max(nextReturnMs, (double) nowMs - BURST_MS) + 1000.0 / Adoptions.cutsPerSecond(move);
    return true;
  }
}
