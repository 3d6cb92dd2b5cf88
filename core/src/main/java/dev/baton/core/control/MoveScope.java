package dev.baton.core.control;

import dev.baton.core.model.Routes;
import dev.baton.core.proto.Move;
import dev.baton.core.proto.Route;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Which partitions a move concerns, and how far each has got. */
public final class MoveScope {
  /** The phases of a handoff, in order. */
  public enum Phase {
    PLANNED,
    SHADOWING,
    SEALED,
    DRAINING,
    RELEASED
  }

  private static final long DEFAULT_COPY_BYTES_PER_SECOND = 100_000_000;

  private final Move move;
  private final List<Pattern> patterns;
  private final Map<String, Boolean> selected = new HashMap<>();

  public MoveScope(Move move) {
    this.move = move;
    this.patterns = move.getTopicsList().stream().map(MoveScope::glob).toList();
  }

  public Move move() {
    return move;
  }

  public static boolean takesEverythingFrom(Move move, String cluster) {
    return move.getFrom().equals(cluster)
        && move.getTopicsCount() == 0
        && move.getState() != Move.State.CANCELLED;
  }

  /** The latest move's limit also paces the copies that rebalancing makes. */
  public static long copyBytesPerSecond(Move move) {
    return move.getCopyBytesPerSecond() > 0
        ? move.getCopyBytesPerSecond()
        : DEFAULT_COPY_BYTES_PER_SECOND;
  }

  public boolean selects(Survey.Item item) {
    if (move.getId() == 0 || item.id().isControl() || item.topic().getDeleting()) {
      return false;
    }
    return patterns.isEmpty()
        || (item.id().isData()
            && selected.computeIfAbsent(
                item.topic().getName(),
                name -> patterns.stream().anyMatch(pattern -> pattern.matcher(name).matches())));
  }

  /** Until a partition has heard of the move, an earlier plan may still take it anywhere. */
  public boolean isKnownTo(Route route) {
    return route.getMoveId() >= move.getFirstId();
  }

  public Phase phase(Route route) {
    if (!isKnownTo(route)) {
      return Phase.PLANNED;
    }
    if (route.getLeg().getCluster().equals(move.getFrom())) {
      return Routes.isPlannedOn(route, move.getTo()) ? Phase.SHADOWING : Phase.PLANNED;
    }
    if (Routes.hasHistoryOn(route, move.getFrom())) {
      return route.getOpen() ? Phase.DRAINING : Phase.SEALED;
    }
    return Phase.RELEASED;
  }

  private static Pattern glob(String glob) {
    return Pattern.compile(
        Stream.of(glob.split("\\*", -1)).map(Pattern::quote).collect(Collectors.joining(".*")));
  }
}
