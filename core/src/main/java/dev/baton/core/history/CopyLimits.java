package dev.baton.core.history;

import dev.baton.core.proto.Route;

/** What an operator has asked of copies. History that is down to its last copy ignores it. */
public interface CopyLimits {
  /** For all of this node's copies together. */
  long bytesPerSecond();

  /** Whether the partition is on its way to this cluster, in a move that is paused. */
  boolean isPaused(Route route);
}
