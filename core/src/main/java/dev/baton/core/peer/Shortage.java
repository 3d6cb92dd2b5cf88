package dev.baton.core.peer;

import dev.baton.core.model.Room;
import dev.baton.core.proto.NodeState;

/**
 * Whether a node is so near its limit that lateness is to be expected, and more work would harm.
 */
public final class Shortage {
  /** So little room is gone in one burst, and the news of that waits in the same queue. */
  private static final int NEARLY_SHORT_PERCENT = 15;

  private Shortage() {}

  /** Nodes that share a resource are short of it by turns, so a moment with room does not count. */
  public static boolean of(NodeState node, Room.Resource resource) {
    return Math.min(Room.of(node).spare(resource), Room.usualOf(node).spare(resource))
            <= NEARLY_SHORT_PERCENT
        || (resource == Room.Resource.LINK && node.getOutOfPackets());
  }
}
