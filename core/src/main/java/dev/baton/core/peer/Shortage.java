package dev.baton.core.peer;

import dev.baton.core.model.Room;
import dev.baton.core.proto.NodeState;

/**
 * Whether a node is so near its limit that lateness is to be expected, and more work would harm.
 */
public final class Shortage {
  /** A storm of reconnects doubles a loop's work at once. */
  private static final int LOOP_RESERVE = 50;

  private Shortage() {}

  /** Nodes that share a resource are short of it by turns, so a moment with room does not count. */
  public static boolean of(NodeState node, Room.Resource resource) {
    // So little room is gone in one burst, and the news of that waits in the same queue.
    int reserve = resource == Room.Resource.LOOP ? LOOP_RESERVE : Room.RESERVE;
    return Math.min(Room.of(node).spare(resource), Room.usualOf(node).spare(resource)) <= reserve
        || (resource == Room.Resource.LINK && node.getOutOfPackets());
  }
}
