package dev.baton.control.move;

import dev.baton.control.placement.Survey;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.model.Selection;
import dev.baton.core.proto.Leg;
import dev.baton.core.proto.Move;
import dev.baton.core.proto.Route;
import dev.baton.core.route.RouteTable;
import dev.baton.core.state.CatalogContent;
import org.jspecify.annotations.Nullable;

/** Which partitions a move concerns, and how far each has got. */
public final class MoveScope {
  /** The phases of a handoff, in order. */
  public enum Phase {
    PLANNED,
    SHADOWING,
    SEALED,
    DRAINING,
    HELD,
    RELEASED;

    /** Whether the target needs nothing more of the source. */
    public boolean isComplete() {
      return this == HELD || this == RELEASED;
    }
  }

  /** What estimates take a node to copy until it has been measured. */
  public static final long ASSUMED_COPY_BYTES_PER_SECOND = 200_000_000;

  /** Nodes copy more slowly than this whenever they have less to spare. */
  private static final long DEFAULT_COPY_BYTES_PER_SECOND = 1_000_000_000;

  private final Move move;
  private final Selection selection;
  private final @Nullable KafkaMove kafka;

  public MoveScope(Move move) {
    this.move = move;
    this.kafka = move.getWithKafka() ? new KafkaMove(move) : null;
    this.selection = new Selection(move.getTopicsList(), move.getExcludedList(), move.getPercent());
  }

  public Move move() {
    return move;
  }

  /** The move that undoes this one's wave. Going back twice does not turn it round again. */
  public static Move.Builder wayBack(Move move) {
    Move.Builder back =
        move.toBuilder().setState(Move.State.RUNNING).clearCopyFirst().clearMaxWaitMs();
    return move.getBack() ? back : back.setBack(true).setFrom(move.getTo()).setTo(move.getFrom());
  }

  /** A move back to Kafka leaves the cluster its legs, its catalog and its new topics. */
  public static boolean takesEverythingFrom(Move move, String cluster) {
    return move.getFrom().equals(cluster)
        && !move.getWithKafka()
        && Selection.isEverything(move)
        && move.getState() != Move.State.CANCELLED;
  }

  /**
   * The cluster on which new topics start: the one that everything is moving to, or else the one
   * that has the catalog. The catalog's own record goes back to the source at a cancel, even of a
   * move that has finished.
   */
  public static String home(CatalogContent catalog, RouteTable routes) {
    Route route = routes.get(PartitionId.CATALOG);
    return route == null || takesEverythingFrom(catalog.move(), catalog.move().getFrom())
        ? catalog.home()
        : route.getLeg().getCluster();
  }

  /**
   * The latest move's limit also paces the copies that rebalancing makes, but not once its source
   * has retired, since nobody can change it then.
   */
  public static long copyBytesPerSecond(CatalogContent catalog) {
    Move move = catalog.move();
    return catalog.isRetired(move.getFrom())
        ? DEFAULT_COPY_BYTES_PER_SECOND
        : copyBytesPerSecond(move);
  }

  public static long copyBytesPerSecond(Move move) {
    return move.getCopyBytesPerSecond() > 0
        ? move.getCopyBytesPerSecond()
        : DEFAULT_COPY_BYTES_PER_SECOND;
  }

  public boolean selects(Survey.Item item) {
    // A copy from Kafka that is deleted to be made afresh has yet to move.
    boolean isGone = item.topic().getDeleting() && !item.route().getUpstream().getDiscarded();
    if (move.getId() == 0 || item.id().isControl() || isGone) {
      return false;
    }
    if (kafka != null && !kafka.canTake(item)) {
      return false;
    }
    if (move.getBack() && isOnSource(item) && isOfAnotherWave(item.route())) {
      return false;
    }
    return Selection.isEverything(move) || selection.includes(item.topic().getName(), item.id());
  }

  /** Whether the move has yet to take the partition from its source. */
  public boolean isToTake(Survey.Item item) {
    return selects(item) && isOnSource(item);
  }

  /** Of the partitions that it selects, whether this one was off the source before the wave. */
  public boolean wasGoneBefore(Survey.Item item) {
    return !isOnSource(item) && isOfAnotherWave(item.route());
  }

  /** Of a move that is held. */
  public static long firstHeldWave(Move move) {
    return move.getFirstHeldWave() != 0 ? move.getFirstHeldWave() : move.getWave();
  }

  /** Whether the partition was created during any wave of the present hold. */
  boolean beganUnderHold(Survey.Item item) {
    if (!move.getHold() || !item.id().isData() || move.getWithKafka()) {
      return false;
    }
    Leg first = item.topic().getFirstLegs(item.id().index());
    // A move that began below level 4 has no wave, and neither has all that is older.
    return first.getWave() != 0
        ? first.getWave() >= firstHeldWave(move)
        : firstHeldWave(move) == 0 && first.getCluster().equals(move.getTo());
  }

  private boolean isOfAnotherWave(Route route) {
    return move.getWave() != 0 && route.getWave() != move.getWave();
  }

  public boolean isOnSource(Survey.Item item) {
    return kafka != null
        ? kafka.isOnSource(item.route())
        : item.route().getLeg().getCluster().equals(move.getFrom());
  }

  /**
   * Whether the move will not take the partition anywhere from here. A route may be old, and a plan
   * on its way, so one that stays on the source must show that it has recorded the pause or cancel.
   */
  public boolean isSettled(Route route) {
    return switch (phase(route)) {
      case PLANNED -> move.getState() != Move.State.RUNNING && route.getMoveId() >= move.getId();
      case SHADOWING, SEALED -> false;
      case DRAINING, HELD, RELEASED -> true;
    };
  }

  /** Until a partition has heard of the move, an earlier plan may still take it anywhere. */
  public boolean isKnownTo(Route route) {
    return route.getMoveId() >= move.getFirstId();
  }

  public Phase phase(Route route) {
    if (kafka != null) {
      return kafka.phase(route);
    }
    if (!isKnownTo(route)) {
      return Phase.PLANNED;
    }
    if (route.getLeg().getCluster().equals(move.getFrom())) {
      return Routes.isPlannedOn(route, move.getTo()) && !route.getCopyPaused()
          ? Phase.SHADOWING
          : Phase.PLANNED;
    }
    if (Routes.hasHistoryOn(route, move.getFrom())) {
      return route.getOpen() ? Phase.DRAINING : Phase.SEALED;
    }
    return route.getStandbys().getCluster().equals(move.getFrom()) ? Phase.HELD : Phase.RELEASED;
  }
}
