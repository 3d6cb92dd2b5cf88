package dev.baton.core.compaction;

import dev.baton.core.model.Routes;
import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.proto.Route;
import dev.baton.core.state.CleanedChunks;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The nodes that delete a pass's inputs at a swap, and so must have its offer first. */
final class Holders {
  private Holders() {}

  static Stream<Integer> of(Route route) {
    return Stream.concat(
        Routes.nodes(route.getLeg()).stream(), route.getStandbys().getNodesList().stream());
  }

  /**
   * Those that a swap must still wait for. It needs every member, and in a hold most standbys, so
   * that the source stays whole if the target is lost.
   */
  static List<Integer> awaited(Route route, Predicate<Integer> isReady) {
    List<Integer> standbys = route.getStandbys().getNodesList();
    boolean enoughStandbys = standbys.stream().filter(isReady).count() > standbys.size() / 2;
    return of(route)
        .filter(node -> !isReady.test(node) && !(enoughStandbys && standbys.contains(node)))
        .toList();
  }

  /** What keeps a pass from running, in words, if anything does. */
  static @Nullable String obstacle(Route route, NodeDirectory directory) {
    List<Integer> down = awaited(route, directory::isUp);
    if (down.stream().anyMatch(node -> Routes.isStandby(route, node))) {
      return "nodes %s are out of reach, and the held copy on %s must stay whole until 'baton move release'"
          .formatted(down, route.getStandbys().getCluster());
    }
    if (!down.isEmpty()) {
      return "nodes " + down + " are down";
    }
    return CleanedChunks.allowsPass(route) ? null : "its history is being copied to other nodes";
  }
}
