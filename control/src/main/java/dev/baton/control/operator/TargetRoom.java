package dev.baton.control.operator;

import dev.baton.control.move.TargetShares;
import dev.baton.core.api.MovePlan.Check;
import dev.baton.core.api.MovePlan.Result;
import dev.baton.core.model.DiskSpace;
import dev.baton.core.model.Sizes;
import dev.baton.core.proto.NodeCount;
import dev.baton.core.proto.NodeInfo;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Whether a move's bytes would fit its target, if they could be divided at will. It needs no sizes
 * of partitions, which the last release does not give.
 */
final class TargetRoom {
  private final String cluster;
  private final List<NodeInfo> targets;
  private final Map<Integer, NodeCount> counts;
  private final TargetShares shares;
  private final long replicaBytes;

  TargetRoom(String cluster, List<NodeInfo> targets, Map<Integer, NodeCount> counts) {
    this(
        cluster,
        targets,
        counts,
        counts.values().stream().mapToLong(NodeCount::getUnsentReplicaBytes).sum());
  }

  TargetRoom(
      String cluster, List<NodeInfo> targets, Map<Integer, NodeCount> counts, long replicaBytes) {
    this.cluster = cluster;
    this.targets = targets;
    this.counts = counts;
    long meanRoom =
        (long)
            targets.stream()
                .flatMap(it -> roomOn(it).stream())
                .mapToDouble(it -> it)
                .average()
                .orElse(0);
    shares = new TargetShares(targets, node -> Math.max(1, roomOn(node).orElse(meanRoom)));
    this.replicaBytes = replicaBytes;
  }

  int zones() {
    return shares.zones();
  }

  long replicaBytes() {
    return replicaBytes;
  }

  long busiestNodesBytes() {
    return targets.stream().mapToLong(this::shareOf).max().orElse(0);
  }

  /** Blocked if some node lacks room for its share, and a warning if it would with a zone down. */
  Check check() {
    List<NodeInfo> measured = targets.stream().filter(node -> roomOn(node).isPresent()).toList();
    if (measured.isEmpty()) {
      return new Check("disk", Result.WARNING, "no node of " + cluster + " gave its room");
    }
    NodeInfo tightest = measured.getFirst();
    for (NodeInfo node : measured) {
      long room = roomOn(node).orElseThrow();
      if (shareOf(node) > room) {
        return new Check("disk", Result.BLOCKED, need(node, shareOf(node), ""));
      }
      if (room - shareWithAZoneDown(node)
          < roomOn(tightest).orElseThrow() - shareWithAZoneDown(tightest)) {
        tightest = node;
      }
    }
    long bytes = shareWithAZoneDown(tightest);
    return new Check(
        "disk",
        bytes > roomOn(tightest).orElseThrow() ? Result.WARNING : Result.OK,
        need(tightest, bytes, " with a zone down"));
  }

  /** Why a placement that gives each node so many bytes would not fit, if it would not. */
  Optional<String> misfit(Map<Integer, Long> bytesByNode) {
    return targets.stream()
        .flatMap(
            node -> {
              long bytes = bytesByNode.getOrDefault(node.getId(), 0L);
              return roomOn(node)
                  .filter(room -> bytes > room)
                  .map(_ -> need(node, bytes, ""))
                  .stream();
            })
        .findFirst();
  }

  private String need(NodeInfo node, long bytes, String when) {
    return "node %s needs %s%s, and has room for %s"
        .formatted(node.getId(), Sizes.text(bytes), when, Sizes.text(roomOn(node).orElseThrow()));
  }

  private Optional<Long> roomOn(NodeInfo node) {
    return Optional.ofNullable(counts.get(node.getId()))
        .filter(count -> count.getDiskBytes() > 0)
        .map(
            count ->
                Math.max(
                    0,
                    new DiskSpace(count.getDiskFreeBytes(), count.getDiskBytes()).bytesForCopies()
                        - count.getMissingBytes()));
  }

  private long shareOf(NodeInfo node) {
    return shares.of(node, replicaBytes);
  }

  private long shareWithAZoneDown(NodeInfo node) {
    return shares.withAZoneDown(node, replicaBytes);
  }
}
