package dev.baton.control.operator;

import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Seats;
import dev.baton.core.proto.Shortfall;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What to tell an operator of history that no node within reach has. */
record LostHistory(String cause, String remedy) {
  /** The remedy gives up data, so a holder that has just come back is given time to be asked. */
  private static final long ASKED_WITHIN_MS = 5_000;

  static @Nullable LostHistory of(Route route, NodeDirectory directory) {
    Shortfall shortfall = shortfallOf(route, directory.nodeState(route.getLeader()));
    if (shortfall == null) {
      return null;
    }
    List<Integer> holders =
        Stream.concat(Routes.nodes(route.getLeg()).stream(), Routes.formerNodes(route).stream())
            .sorted()
            .toList();
    if (holders.stream()
        .anyMatch(node -> directory.isUp(node) && directory.upForMs(node) < ASKED_WITHIN_MS)) {
      return null;
    }
    boolean records = shortfall.getKey() == route.getPartition();
    String others =
        PartitionId.unpack(shortfall.getKey()).isCleaned()
            ? "compacted records"
            : "scheduled messages";
    String part = records ? "records before offset " + shortfall.getEndOffset() : others;
    List<Integer> hung =
        holders.stream()
            .filter(
                node ->
                    Stream.ofNullable(directory.nodeState(node)).anyMatch(NodeState::getReadsHang))
            .toList();
    if (!hung.isEmpty()) {
      return new LostHistory(
          "no node whose disk answers has some of its " + part, "mend the disks of nodes " + hung);
    }
    List<Integer> down = holders.stream().filter(node -> !directory.isUp(node)).toList();
    String lastResort =
        route.getFormerList().stream()
            .filter(seats -> isOutOfReach(seats, route, directory))
            .map(seats -> "see what 'baton abandon " + seats.getCluster() + "' would give up")
            .findFirst()
            .orElse("see what 'baton recover' would give up");
    return new LostHistory(
        "no node that is up has some of its " + part,
        (down.isEmpty()
                ? "start one of nodes " + holders + " on a disk that has them"
                : "start nodes " + down)
            + "; if every copy is gone, "
            + lastResort);
  }

  private static @Nullable Shortfall shortfallOf(Route route, @Nullable NodeState leader) {
    if (leader == null || leader.getShortfallsCount() == 0) {
      return null;
    }
    return leader.getShortfallsList().stream()
        .filter(it -> PartitionId.unpack(it.getKey()).owner().equals(Routes.partition(route)))
        .findFirst()
        .orElse(null);
  }

  /** Whether the seats are in another cluster, of which no node is up. */
  private static boolean isOutOfReach(Seats seats, Route route, NodeDirectory directory) {
    return !seats.getCluster().equals(route.getLeg().getCluster())
        && directory.nodeStatesOf(seats.getCluster()).findAny().isEmpty();
  }
}
