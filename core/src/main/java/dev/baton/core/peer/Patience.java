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
 *
 * <p>No quorum spans clusters, so a peer in another region gets longer, by its distance.
 */
final class Patience {
  private static final int BEATS_IF_SHORT = 15;

  /** The peer may be cut off from this node alone. */
  private static final int BEATS_IF_OTHERS_HEAR_IT = 45;

  /**
   * On a long path, TCP takes about so many round trips to repair a packet that is lost twice, and
   * to regain its window.
   */
  private static final int ROUND_TRIPS_OF_A_LOSS = 8;

  private final NodeDirectory directory;
  private final ClusterLinks clusterLinks;

  Patience(NodeDirectory directory, ClusterLinks clusterLinks) {
    this.clusterLinks = clusterLinks;
    this.directory = directory;
  }

  /** Whether a peer whose time is up gets another beat. */
  boolean excuses(Link link) {
    long beats = link.heartbeatTimer.silentBeats() + 1L;
    boolean isShort =
        mayBeLate(link.nodeState) || Shortage.of(directory.nodeState(), Room.Resource.LINK);
    ClusterLink across = clusterLinks.with(link);
    if (across != null && across.isDistant()) {
      beats -= Math.ceilDiv(ROUND_TRIPS_OF_A_LOSS * across.leastRoundTripMs(), Peers.HEARTBEAT_MS);
      if (beats < HeartbeatTimer.SILENT_BEATS) {
        return true;
      }
      isShort |= link.delay.percent() >= 100;
    }
    return isShort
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
