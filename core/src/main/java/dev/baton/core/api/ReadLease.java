package dev.baton.core.api;

import dev.baton.core.model.CleanupPolicy;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.Topic;

/**
 * When a replica was last known to be up to date, and for how long it may then serve a compacted
 * topic, from its store or from any cache. A higher {@code delete.retention.ms} does not lengthen a
 * lease, as tombstones may have gone under the lower one.
 */
public record ReadLease(long atMs, long lengthMs) {
  public static final ReadLease NONE = new ReadLease(0, 0);
  public static final long MAX_MS = 60_000;
  private static final long MIN_MS = 1_000;

  public static ReadLease fromNow(Topic topic, Scheduler scheduler) {
    return new ReadLease(nowMs(scheduler), lengthUnder(CleanupPolicy.of(topic)));
  }

  public static long lengthUnder(CleanupPolicy policy) {
    return Math.clamp(policy.tombstoneMs() / 8, MIN_MS, MAX_MS);
  }

  public static boolean isNeededFor(Topic topic) {
    return topic.getWasCompacted() || CleanupPolicy.compacts(topic);
  }

  /** Whether the topic's records may be served now. */
  public boolean allows(Topic topic, Scheduler scheduler) {
    return !isNeededFor(topic)
        || nowMs(scheduler) - atMs < Math.min(lengthMs, lengthUnder(CleanupPolicy.of(topic)));
  }

  private static long nowMs(Scheduler scheduler) {
    return scheduler.nowMs() + scheduler.lostMs();
  }
}
