package dev.baton.core.peer;

import dev.baton.core.model.Room;
import dev.baton.core.proto.NodeState;
import java.util.List;

/**
 * Tells a peer that is late from one that is silent, as elections would only add to an overload.
 *
 * <p>Where nothing is short, a few missed heartbeats are a failure. Otherwise the peer gets as long
 * as still lets a failover end in 3 s. After that it stays up only while another node hears it: a
 * full network drops packets, and one connection can then pause for seconds, but hardly all.
 */
final class Patience {
  private static final int BEATS_IF_SHORT = 15;

  /** The peer may be cut off from this node alone. */
  private static final int BEATS_IF_OTHERS_HEAR_IT = 45;

  private final NodeDirectory directory;

  Patience(NodeDirectory directory) {
    this.directory = directory;
  }

  /** Whether a peer whose time is up gets another beat. */
  boolean excuses(Link link) {
    int beats = link.heartbeatTimer.silentBeats() + 1;
    return (mayBeLate(link.nodeState) || Shortage.of(directory.nodeState(), Room.Resource.LINK))
        && (beats < BEATS_IF_SHORT || (beats < BEATS_IF_OTHERS_HEAR_IT && isHeardByOthers(link)));
  }

  /** The neighbours that this node hears itself. Empty while nobody needs to know. */
  List<Integer> heardNeighbours() {
    List<Link> heard =
        directory.links().stream()
            .filter(link -> directory.neighbours().contains(link.node()))
            .filter(link -> link.heartbeatTimer.isHeardLately())
            .toList();
    return heard.stream().anyMatch(link -> mayBeLate(link.nodeState))
        ? heard.stream().map(Link::node).toList()
        : List.of();
  }

  private boolean isHeardByOthers(Link silent) {
    return directory.links().stream()
        .anyMatch(
            other ->
                other.heartbeatTimer.isHeardLately()
                    && other.nodeState.getHeardList().contains(silent.node()));
  }

  private static boolean mayBeLate(NodeState node) {
    return Shortage.of(node, Room.Resource.LOOP) || Shortage.of(node, Room.Resource.LINK);
  }
}
