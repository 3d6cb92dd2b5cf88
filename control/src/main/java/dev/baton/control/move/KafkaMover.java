package dev.baton.control.move;

import dev.baton.control.placement.HealthGate;
import dev.baton.control.placement.PlacementClient;
import dev.baton.control.placement.Survey;
import dev.baton.control.salvage.RecoveryJumps;
import dev.baton.core.catalog.CatalogCopy;
import dev.baton.core.leg.Host;
import dev.baton.core.model.Adoptions;
import dev.baton.core.proto.Move;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Upstream;
import dev.baton.core.proto.UpstreamChange;
import org.agrona.collections.Int2IntCounterMap;

/**
 * Tells the partitions of an adopted Kafka which side they are meant for. The importer and the
 * envoy then take them there.
 */
public final class KafkaMover {

  /** A whole wave's copies at once would leave neither side room for its first cuts. */
  private static final int COPIES_PER_LEADER = 16;

  private final Host host;
  private final CatalogCopy catalog;
  private final PlacementClient placementClient;
  private final Runnable lookAgain;
  private final FreshCopies freshCopies;
  private final ReturnPace pace;
  private final Int2IntCounterMap copies = new Int2IntCounterMap(0);

  public KafkaMover(
      Host host, CatalogCopy catalog, PlacementClient placementClient, Runnable lookAgain) {
    this.host = host;
    this.catalog = catalog;
    this.placementClient = placementClient;
    this.lookAgain = lookAgain;
    freshCopies = new FreshCopies(host, catalog, lookAgain);
    pace = new ReturnPace(host.routes()::get);
  }

  /** Begins a round, which shows it every partition before it considers any. */
  public void begin() {
    copies.clear();
  }

  public void survey(Survey.Item item) {
    Upstream upstream = item.route().getUpstream();
    if (item.route().hasUpstream()
        && isBehindKafka(upstream)
        && upstream.getFault().isEmpty()
        && (upstream.getWish().getOnBaton() || placementClient.awaits(item))) {
      copies.incrementAndGet(item.route().getLeader());
    }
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
    } else if (topic == FreshCopies.State.STARTS_AFRESH && Adoptions.canDiscard(route)) {
      change.setDiscard("another partition of its topic must be copied afresh");
    } else if (scope.move().getWithKafka()) {
      new KafkaMove(scope.move())
          .nextWish(route, scope.selects(item), topic)
          .filter(wish -> !closesWrites(route, wish) || takeTurn(item, scope.move()))
          .filter(
              wish -> !startsCopy(route, wish) || takeTurnToCopy(route.getLeader(), scope.move()))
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
    return wish.getOnBaton() && !upstream.getWish().getOnBaton() && isBehindKafka(upstream);
  }

  private static boolean isBehindKafka(Upstream upstream) {
    return upstream.getPhase() == Upstream.Phase.SHADOWING && !upstream.getCaughtUp();
  }

  /** A copy that catches up changes its route, which calls for another round. */
  private boolean takeTurnToCopy(int leader, Move move) {
    if (HealthGate.overMaxWait(move, host.directory()).isPresent()) {
      lookAgain.run();
      return false;
    }
    return copies.incrementAndGet(leader) <= COPIES_PER_LEADER;
  }

  private boolean takeTurn(Survey.Item item, Move move) {
    if (!pace.admit(item.id(), Adoptions.cutsPerSecond(move), host.scheduler().nowMs())) {
      lookAgain.run();
      return false;
    }
    return true;
  }
}
