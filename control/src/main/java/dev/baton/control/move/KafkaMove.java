package dev.baton.control.move;

import dev.baton.control.move.MoveScope.Phase;
import dev.baton.control.placement.Survey;
import dev.baton.core.model.Adoptions;
import dev.baton.core.proto.Move;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Upstream;
import java.util.Optional;

/**
 * What a move from or to an adopted Kafka means for a partition. Its leg is on Baton throughout, so
 * its side and phase are read from its route's upstream.
 */
public record KafkaMove(Move move) {
  public boolean isToBaton() {
    return move.getFrom().equals(Adoptions.KAFKA);
  }

  /** Kafka has deleted its copy of a released partition. */
  boolean canTake(Survey.Item item) {
    return !item.topic().getKafkaId().isEmpty() && (isToBaton() || !isReleased(item.route()));
  }

  boolean isOnSource(Route route) {
    return isAdopted(route) != isToBaton();
  }

  Phase phase(Route route) {
    Upstream upstream = route.getUpstream();
    if (isReleased(route)) {
      return Phase.RELEASED;
    }
    if (upstream.getWish().getMoveId() < move.getFirstId()) {
      return Phase.PLANNED;
    }
    // A fronted copy is made afresh only after a move to Kafka, which so cannot wait for that.
    if (upstream.getPhase() == Upstream.Phase.BROKEN && (isToBaton() || !upstream.getFronted())) {
      return Phase.SHADOWING;
    }
    if (upstream.getPhase() == Upstream.Phase.PROVED
        || upstream.getPhase() == Upstream.Phase.RETURNED) {
      return Phase.SEALED;
    }
    if (upstream.getWish().getOnBaton() != isAdopted(route)) {
      return Phase.SHADOWING;
    }
    if (isOnSource(route)) {
      return Phase.PLANNED;
    }
    if (move.getHold() || splitsTopics()) {
      return Phase.HELD;
    }
    return isToBaton() ? Phase.DRAINING : Phase.RELEASED;
  }

  /** A topic is released only whole, so such a move does not wait for that. */
  public boolean splitsTopics() {
    return isToBaton() && (move.getPercent() > 0 || move.getState() == Move.State.CANCELLED);
  }

  /**
   * A partition that is not to move stays on its side, unless its topic must be copied afresh. Only
   * a move to Kafka gives up a broken copy, which may have records that Kafka lacks.
   */
  Optional<Upstream.Wish> nextWish(Route route, boolean selected, FreshCopies.State topic) {
    Upstream.Wish last = route.getUpstream().getWish();
    if (isReleased(route) || route.getMoveId() > move.getId()) {
      return Optional.empty();
    }
    boolean isNews = last.getMoveId() < move.getId();
    boolean moves = selected && move.getState() == Move.State.RUNNING;
    boolean isBroken = route.getUpstream().getPhase() == Upstream.Phase.BROKEN;
    boolean stays = (isNews && !isBroken) ? isAdopted(route) : last.getOnBaton();
    boolean onBaton =
        (moves ? isToBaton() : stays) && (isBroken || topic != FreshCopies.State.STARTS_AFRESH);
    // Kafka's copies go only once every member has all history.
    boolean released =
        onBaton
            && last.getOnBaton()
            && isAdopted(route)
            && !move.getHold()
            && topic == FreshCopies.State.ARRIVED
            && !route.getUnreleased();
    if (onBaton == last.getOnBaton() && !released && !(isNews && selected)) {
      return Optional.empty();
    }
    return Optional.of(
        Upstream.Wish.newBuilder()
            .setOnBaton(onBaton)
            .setMoveId(move.getId())
            .setWave(moves && isOnSource(route) ? move.getWave() : last.getWave())
            .setReleased(released)
            .build());
  }

  public static boolean isReleased(Route route) {
    return !Adoptions.isUnreleased(route);
  }

  private static boolean isAdopted(Route route) {
    return !route.hasUpstream() || route.getUpstream().getPhase() == Upstream.Phase.ADOPTED;
  }
}
