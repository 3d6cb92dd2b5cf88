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
  /**
   * @param afterLongHold whether even a write that a retry harms has been held in vain
   */
  private record Verdict(long lastRefusedMs, boolean afterLongHold) {}

  private final Scheduler scheduler;
  private final Map<PartitionId, Verdict> verdicts = new HashMap<>();

  DeadPartitions(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  void onTimedOut(PartitionId partition, boolean harmedByRetry) {
    boolean afterLongHold = harmedByRetry || refuses(partition, true);
    verdicts.put(partition, new Verdict(scheduler.nowMs(), afterLongHold));
  }

  /** It has a new route, or has taken a request. */
  void onSignOfLife(PartitionId partition) {
    if (!verdicts.isEmpty()) {
      verdicts.remove(partition);
    }
  }

  /** A verdict lapses once producers pause, as nothing then tests it. */
  boolean refuses(PartitionId partition, boolean harmedByRetry) {
    long nowMs = scheduler.nowMs();
    Verdict verdict =
        verdicts.computeIfPresent(
            partition,
            (_, last) ->
                nowMs - last.lastRefusedMs() < 2 * Calls.MAX_HOLD_MS
                    ? new Verdict(nowMs, last.afterLongHold())
                    : null);
    return verdict != null && (verdict.afterLongHold() || !harmedByRetry);
  }
}
