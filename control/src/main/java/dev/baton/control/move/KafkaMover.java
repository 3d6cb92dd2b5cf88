package dev.baton.control.move;

import dev.baton.control.placement.PlacementClient;
import dev.baton.control.placement.Survey;
import dev.baton.control.placement.WaitLimit;
import dev.baton.control.salvage.RecoveryJumps;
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

  private final Host host;
  private final CatalogCopy catalog;
  private final PlacementClient placementClient;
  private final Runnable lookAgain;
  private final FreshCopies freshCopies;
  private final ReturnPace pace;
  private final MovePace copyPace = new MovePace();
  private long copyPaceAtMs = Long.MIN_VALUE;

  public KafkaMover(
      Host host, CatalogCopy catalog, PlacementClient placementClient, Runnable lookAgain) {
    this.host = host;
    this.catalog = catalog;
    this.placementClient = placementClient;
    this.lookAgain = lookAgain;
    freshCopies = new FreshCopies(host, catalog, lookAgain);
    pace = new ReturnPace(host.routes()::get);
  }

  /** Returns whether the partition has been sent something. */
  public boolean consider(Survey.Item item, MoveScope scope) {
    Route route = item.route();
    if (!route.hasUpstream()) {
      return false;
    }
    UpstreamChange.Builder change = UpstreamChange.newBuilder();
    FreshCopies.State topic = freshCopies.review(item.topic(), scope);
    if (catalog.adoptedKafka().getAbandoned()) {
      long nowMs = host.scheduler().wallClockMs();
      long timeS = RecoveryJumps.timeS(route, catalog.content(), nowMs);
      change
          .getAbandonBuilder()
          .setAtMs(nowMs)
          .setEpoch(Math.toIntExact(timeS))
          .setResumeOffset(
              RecoveryJumps.resumeOffset(
                  0,
                  route.getLeg().getNumber(),
                  timeS,
                  RecoveryJumps.hasFewUntimed(catalog.content())));
    } else if (catalog.adoptedKafka().getRetired() && KafkaMove.isReleased(route)) {
      change.getDetachBuilder().setEpoch(route.getLeaderEpoch());
    } else if (topic == FreshCopies.State.STARTS_AFRESH && FreshCopies.canDiscard(route)) {
      change.setDiscard("another partition of its topic must be copied afresh");
    } else if (scope.move().getWithKafka()) {
      new KafkaMove(scope.move())
          .nextWish(route, scope.selects(item), topic)
          .filter(wish -> !closesWrites(route, wish) || takeTurn(item, scope.move()))
          .filter(wish -> !startsCopy(route, wish) || takeTurnToCopy(item, scope.move()))
          .ifPresent(change::setWish);
    }
    boolean hasNews = change.getStepCase() != UpstreamChange.StepCase.STEP_NOT_SET;
    if (hasNews) {
      placementClient.changeUpstream(item, change.build());
    }
    return hasNews;
  }

  /** The envoy paces the cuts, but a partition goes back as soon as it is told to. */
  private static boolean closesWrites(Route route, Upstream.Wish wish) {
    return !wish.getOnBaton() && route.getUpstream().getPhase() == Upstream.Phase.ADOPTED;
  }

  private static boolean startsCopy(Route route, Upstream.Wish wish) {
    Upstream upstream = route.getUpstream();
    return wish.getOnBaton()
        && !upstream.getWish().getOnBaton()
        && upstream.getPhase() == Upstream.Phase.SHADOWING
        && !upstream.getCaughtUp();
  }

  /** A whole wave's copies at once would leave neither side room for its first cuts. */
  private boolean takeTurnToCopy(Survey.Item item, Move move) {
    long nowMs = host.scheduler().nowMs();
    if (nowMs != copyPaceAtMs) {
      copyPaceAtMs = nowMs;
      int nodes = host.directory().nodesOf(host.cluster()).size();
      copyPace.refill(move, nodes, nowMs, WaitLimit.waitOf(host.directory(), move).ms(), 1);
    }
    if (!copyPace.allows()) {
      lookAgain.run();
      return false;
    }
    copyPace.spend(item.id(), host.routes().all().size());
    return true;
  }

  private boolean takeTurn(Survey.Item item, Move move) {
    if (!pace.admit(item.id(), Adoptions.cutsPerSecond(move), host.scheduler().nowMs())) {
      lookAgain.run();
      return false;
    }
    return true;
  }
}
