package dev.baton.core.call;

import dev.baton.core.model.PartitionId;
import dev.baton.core.port.Scheduler;
import java.util.HashMap;
import java.util.Map;

/**
 * The partitions for which a write has lately waited in vain. Their next writes are not held, as
 * they would take the room of the healthy partitions' writes for as long as producers retry.
 */
final class DeadPartitions {
  private final Scheduler scheduler;
  private final Map<PartitionId, Long> lastRefusedMs = new HashMap<>();

  DeadPartitions(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  void onTimedOut(PartitionId partition) {
    lastRefusedMs.put(partition, scheduler.nowMs());
  }

  /** It has a new route, or has taken a request. */
  void onSignOfLife(PartitionId partition) {
    if (!lastRefusedMs.isEmpty()) {
      lastRefusedMs.remove(partition);
    }
  }

  /** A verdict lapses once producers pause, as nothing then tests it. */
  boolean refuses(PartitionId partition) {
    long nowMs = scheduler.nowMs();
    return lastRefusedMs.computeIfPresent(
            partition, (_, lastMs) -> nowMs - lastMs < 2 * Calls.MAX_HOLD_MS ? nowMs : null)
        != null;
  }
}
