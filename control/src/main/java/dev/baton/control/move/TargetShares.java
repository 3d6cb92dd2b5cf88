package dev.baton.control.move;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import dev.baton.core.proto.NodeInfo;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/** How the bytes of all of a move's new replicas would fall on its target's nodes. */
public final class TargetShares {
  public static final int ZONES_OF_A_LEG = 3;

  private final int nodes;
  private final Map<String, Long> zoneSizes;

  public TargetShares(List<NodeInfo> targets) {
    nodes = targets.size();
    zoneSizes = targets.stream().collect(groupingBy(NodeInfo::getZone, counting()));
  }

  public int zones() {
    return zoneSizes.size();
  }

  /** With up to three zones each takes an equal part, however few its nodes. */
  public long of(NodeInfo node, long bytes) {
    long inZone = zoneSizes.getOrDefault(node.getZone(), 1L);
    return bytes / (zones() <= ZONES_OF_A_LEG ? zones() * inZone : nodes);
  }

  /** A zone that is down keeps its share, unless there are zones to spare. */
  public long withAZoneDown(NodeInfo node, long bytes) {
    return zones() <= ZONES_OF_A_LEG
        ? of(node, bytes)
        : bytes / (nodes - Collections.max(zoneSizes.values()));
  }
}
