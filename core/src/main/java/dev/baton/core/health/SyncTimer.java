package dev.baton.core.health;

import dev.baton.core.port.Journal;
import dev.baton.core.port.Scheduler;

/** How long this node's disk makes an entry or a read wait. */
final class SyncTimer {
  /** Close to the backlog at which the journal withholds its acknowledgements. */
  private static final double STUCK_BACKLOG = 0.9;

  /** Pushing back at the Kafka ports mends a store that is merely overloaded within this time. */
  private static final long STUCK_AFTER_MS = 2_000;

  private final Journal journal;
  private final Scheduler scheduler;
  private final ReadTimer reads;
  private long position;
  private long wroteAtMs;
  private long syncingSinceMs = Long.MAX_VALUE;
  private long lastSyncMs;
  private long keptUpAtMs;

  SyncTimer(Journal journal, Scheduler scheduler, ReadTimer reads) {
    this.reads = reads;
    this.journal = journal;
    this.scheduler = scheduler;
  }

  /**
   * Times a sync, if the journal has grown since the last call. Returns whether it has, or a read
   * hangs.
   */
  boolean sample(long forgetAfterMs) {
    long nowMs = scheduler.nowMs();
    keptUpAtMs = journal.backlog() < STUCK_BACKLOG ? nowMs : keptUpAtMs;
    if (position == journal.position()) {
      lastSyncMs = nowMs - wroteAtMs > forgetAfterMs ? 0 : lastSyncMs;
      return reads.hungMs() > 0;
    }
    position = journal.position();
    wroteAtMs = nowMs;
    if (syncingSinceMs == Long.MAX_VALUE) {
      syncingSinceMs = nowMs;
      journal.whenDurable(
          () -> {
            lastSyncMs = scheduler.nowMs() - syncingSinceMs;
            syncingSinceMs = Long.MAX_VALUE;
          });
    }
    return true;
  }

  /** The last sync's time, or the age of the one under way, so that a stall shows at once. */
  int syncMs() {
    return (int) Math.max(lastSyncMs, scheduler.nowMs() - syncingSinceMs);
  }

  /**
   * The same, or else for how long the store has been stuck or a read has hung. A backlog as such
   * is no fault.
   */
  int waitMs() {
    long stuckMs = journal.backlog() < STUCK_BACKLOG ? 0 : scheduler.nowMs() - keptUpAtMs;
    return Math.max(
        Math.max(syncMs(), reads.hungMs()), stuckMs < STUCK_AFTER_MS ? 0 : (int) stuckMs);
  }
}
