package dev.baton.bench.light;

import dev.baton.bench.timing.Trail;

/** How far a member has got in a partition that it owns. */
final class Position {
  /** Until the group's commit has been fetched, or the log's start after a reset. */
  static final long UNKNOWN = -1;

  final Route route;
  final Trail trail = new Trail();
  long next = UNKNOWN;
  long committed = UNKNOWN;

  Position(Route route) {
    this.route = route;
  }
}
