package dev.baton.core.peer;

import dev.baton.core.proto.NodeState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Whether most of a node's neighbourhood waits for CPU, as on a shared host or while cold JVMs
 * compile. Which of them is furthest behind then changes from second to second, and to move its
 * leaders and clients only takes more CPU from all.
 */
public final class Crowding {
  /** Such nodes run by turns, so one of them may look well for a moment. */
  private static final long MEMORY_MS = 1_000;

  private final Map<Integer, Long> waitedAtMs = new HashMap<>();
  private boolean on;

  public boolean isOn() {
    return on;
  }

  public void update(NodeDirectory directory, List<Integer> neighbourhood, long nowMs) {
    waitedAtMs.values().removeIf(atMs -> nowMs - atMs > MEMORY_MS);
    for (int node : neighbourhood) {
      NodeState stands = directory.nodeState(node);
      if (stands != null && Starvation.waitsForCpu(stands)) {
        waitedAtMs.put(node, nowMs);
      }
    }
    on = 2 * waitedAtMs.size() > neighbourhood.size();
  }
}
