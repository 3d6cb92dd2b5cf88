package dev.baton.core.peer;

import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.Duty;
import java.util.HashMap;
import java.util.Map;

/** Each node's duty, as this node's copy of the catalog last gave it. */
public final class Duties {
  private final Scheduler scheduler;
  private final Map<Integer, Long> returnedAtMs = new HashMap<>();
  private Map<Integer, Duty> offDuty = Map.of();

  Duties(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Returns whether anything has changed. */
  boolean set(Map<Integer, Duty> latest) {
    if (offDuty.equals(latest)) {
      return false;
    }
    offDuty.keySet().stream()
        .filter(node -> !latest.containsKey(node))
        .forEach(node -> returnedAtMs.put(node, scheduler.nowMs()));
    offDuty = new HashMap<>(latest);
    return true;
  }

  public Duty of(int node) {
    return offDuty.getOrDefault(node, Duty.IN_SERVICE);
  }

  /** Whether the node is to have no seats. */
  public boolean isLeaving(int node) {
    return of(node) == Duty.LEAVING || of(node) == Duty.REMOVED;
  }

  /** The time since the node was last undrained. */
  public long backForMs(int node) {
    Long atMs = returnedAtMs.get(node);
    return atMs == null ? Long.MAX_VALUE : scheduler.nowMs() - atMs;
  }
}
