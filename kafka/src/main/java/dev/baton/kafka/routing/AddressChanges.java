package dev.baton.kafka.routing;

import dev.baton.core.proto.NodeInfo;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Which nodes have come back at other addresses, so that clients may still know the old ones. */
final class AddressChanges {
  /** Twice the default {@code metadata.max.age.ms}. */
  private static final long REMEMBERED_MS = 600_000;

  private final Map<Integer, NodeInfo> lastSeen = new HashMap<>();
  private final Map<Integer, Long> changedAtMs = new HashMap<>();

  void onServing(List<NodeInfo> nodes, long nowMs) {
    for (NodeInfo node : nodes) {
      NodeInfo last = lastSeen.put(node.getId(), node);
      if (last != null
          && !(last.getKafkaAddress().equals(node.getKafkaAddress())
              && last.getListenersList().equals(node.getListenersList()))) {
        changedAtMs.put(node.getId(), nowMs);
      }
    }
  }

  boolean isRecent(int node, long nowMs) {
    Long atMs = changedAtMs.get(node);
    return atMs != null && nowMs - atMs < REMEMBERED_MS;
  }
}
