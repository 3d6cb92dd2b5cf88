package dev.baton.core.leg;

import dev.baton.core.model.Routes;
import dev.baton.core.proto.Route;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells quickly whether a replica's route names a node. Every reset of a link asks every replica,
 * and all of a node's links may be reset in one turn, which must end before its heartbeats are
 * missed.
 */
final class NamedNodes {
  private @Nullable Route summarised;

  /** A bit for each node of that route, by its id modulo 64. */
  private long bits;

  @SuppressWarnings("ReferenceEquality") // Comparing their fields is the work to be saved.
  boolean include(Route route, int node) {
    if (route != summarised) {
      summarised = route;
      bits =
          Stream.of(
                  Routes.nodes(route.getLeg()),
                  route.getPlanned().getNodesList(),
                  Routes.otherHolders(route))
              .flatMap(List::stream)
              .mapToLong(id -> 1L << id)
              .reduce(0, (a, b) -> a | b);
    }
    return (bits & 1L << node) != 0 && Routes.names(route, node);
  }
}
