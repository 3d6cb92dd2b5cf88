package dev.baton.core.peer;

import dev.baton.core.model.Headroom;
import dev.baton.core.proto.NodeInfo;
import java.util.HashMap;
import java.util.Map;

/**
 * A moving average of the {@link Headroom} of each node of this cluster. One report covers a third
 * of a second, and even a node at its limit has some in which it seems to have room.
 */
public final class AverageHeadroom {
  /** Longer than a storm of reconnects, or a store's write of its buffer. */
  private static final double TIME_CONSTANT_MS = 5_000;

  private final NodeDirectory directory;
  private final Map<Integer, Double> percents = new HashMap<>();

  AverageHeadroom(NodeDirectory directory) {
    this.directory = directory;
  }

  /** Takes the nodes' latest reports to stand for the time since the last call. */
  public void sample(long elapsedMs) {
    double weight = elapsedMs / (TIME_CONSTANT_MS + elapsedMs);
    percents.keySet().removeIf(node -> !directory.isUp(node));
    for (NodeInfo node : directory.nodesOf(directory.selfInfo().getCluster())) {
      if (directory.isUp(node.getId())) {
        percents.merge(
            node.getId(),
            (double) directory.headroom(node.getId()).least(),
            (average, latest) -> average + weight * (latest - average));
      }
    }
  }

  /** The room in the node's scarcest resource, or zero if it is down. */
  public int percentOf(int node) {
    return percents.getOrDefault(node, 0.0).intValue();
  }
}
