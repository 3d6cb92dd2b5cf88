package dev.baton.control.placement;

import dev.baton.core.model.Headroom;
import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.proto.Move;
import dev.baton.core.proto.NodeState;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/** How long live writes may wait before a move or an upgrade adds no more to their work. */
public final class WaitLimit {
  /** A third of what is promised, as the handoffs that are under way still add to it. */
  private static final int DEFAULT_MS = 1_000;

  private static final int STALLED_SYNC_MS = 3_000;

  private static final Comparator<Wait> BY_LENGTH = Comparator.comparingInt(Wait::ms);
  private static final Wait NONE = new Wait("", 0);

  /** How long writes have lately waited on some nodes. */
  public record Wait(String nodes, int ms) {
    Optional<String> over(int limitMs) {
      return ms > limitMs
          ? Optional.of(
              "writes on %s wait longer than the limit of %d ms".formatted(nodes, limitMs))
          : Optional.empty();
    }
  }

  private WaitLimit() {}

  public static int limitMs(Move move) {
    return move.getMaxWaitMs() > 0 ? move.getMaxWaitMs() : DEFAULT_MS;
  }

  /**
   * The wait that counts against that limit. An operator's holds for every node. The default leaves
   * out a few sick nodes, whose handoffs are their cure. It does not bar the way back, which may be
   * the escape from an overload.
   */
  public static Wait waitOf(NodeDirectory directory, Move move) {
    Stream<String> clusters = Stream.of(move.getFrom(), move.getTo());
    Stream<Wait> waits =
        move.getMaxWaitMs() > 0
            ? clusters.flatMap(cluster -> waitsOn(directory, cluster, NodeState::getWriteWaitMs))
            : clusters.filter(_ -> !move.getBack()).map(cluster -> commonWait(directory, cluster));
    return waits.max(BY_LENGTH).orElse(NONE);
  }

  /** Why a cluster may be unable to spare a node now, if so. */
  public static Optional<String> overload(NodeDirectory directory, String cluster) {
    return commonWait(directory, cluster).over(DEFAULT_MS);
  }

  /** Whether work queues on over a third of a cluster's nodes. */
  public static boolean lacksRoom(NodeDirectory directory, String cluster) {
    return 3 * directory.nodeStatesOf(cluster).filter(WaitLimit::queuesWork).count()
        > directory.nodesOf(cluster).size();
  }

  /** A sync takes all that has come, so a slow one is no queue unless the backlog grows too. */
  private static boolean queuesWork(NodeState state) {
    return state.getOutOfPackets()
        || state.getSyncMs() >= STALLED_SYNC_MS
        || !Headroom.of(state.toBuilder().clearSyncMs().build()).hasRoom();
  }

  private static Wait commonWait(NodeDirectory directory, String cluster) {
    // Only writes that succeed are timed, and on the slowest disks none may.
    List<Wait> longestFirst =
        waitsOn(directory, cluster, it -> Math.max(it.getWriteWaitMs(), it.getSyncMs()))
            .sorted(BY_LENGTH.reversed())
            .toList();
    return longestFirst.isEmpty()
        ? NONE
        : new Wait(
            "over a third of " + cluster + "'s nodes",
            longestFirst.get(longestFirst.size() / 3).ms());
  }

  private static Stream<Wait> waitsOn(
      NodeDirectory directory, String cluster, ToIntFunction<NodeState> waitMs) {
    return directory.nodesOf(cluster).stream()
        .map(
            node -> {
              NodeState state = directory.nodeState(node.getId());
              return new Wait("node " + node.getId(), state == null ? 0 : waitMs.applyAsInt(state));
            });
  }
}
