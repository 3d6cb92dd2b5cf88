package dev.baton.control.maintenance;

import dev.baton.core.model.Room;
import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.proto.NodeState;
import java.util.Optional;
import java.util.function.Predicate;

/** Whether a cluster is too busy to spare the nodes that an upgrade would stop. */
final class ClusterLoad {
  /** A third of what is promised, as a drain adds to it. */
  private static final int LONGEST_WAIT_MS = 1_000;

  private static final int STALLED_SYNC_MS = 3_000;

  private ClusterLoad() {}

  /** Why it may be, if so. Older builds time only writes that succeed, and there may be none. */
  static Optional<String> overload(NodeDirectory directory, String cluster) {
    return isCommon(
            directory,
            cluster,
            it -> Math.max(it.getWriteWaitMs(), it.getSyncMs()) > LONGEST_WAIT_MS)
        ? Optional.of(
            "writes on over a third of %s's nodes wait longer than the limit of %d ms"
                .formatted(cluster, LONGEST_WAIT_MS))
        : Optional.empty();
  }

  /** Whether work queues on over a third of its nodes. */
  static boolean lacksRoom(NodeDirectory directory, String cluster) {
    return isCommon(directory, cluster, ClusterLoad::queuesWork);
  }

  /** A sync takes all that has come, so a slow one is no queue unless the backlog grows too. */
  private static boolean queuesWork(NodeState state) {
    return state.getOutOfPackets()
        || state.getSyncMs() >= STALLED_SYNC_MS
        || state.getBacklogPercent() > 0
        || Math.min(Room.usualOf(state).loop(), Room.usualOf(state).link()) < Room.RESERVE;
  }

  private static boolean isCommon(
      NodeDirectory directory, String cluster, Predicate<NodeState> such) {
    return 3 * directory.nodeStatesOf(cluster).filter(such).count()
        > directory.nodesOf(cluster).size();
  }
}
