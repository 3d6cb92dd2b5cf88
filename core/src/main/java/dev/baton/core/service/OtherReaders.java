package dev.baton.core.service;

import dev.baton.core.model.StaleReads;
import dev.baton.core.port.Scheduler;

/** Until when other nodes may serve a partition's consumers without asking its leader. */
final class OtherReaders {
  private final Scheduler scheduler;
  private long untilMs;

  /** At the start of a term. The leases that earlier leaders gave end no later than they do. */
  OtherReaders(Scheduler scheduler) {
    this.scheduler = scheduler;
    this.untilMs = scheduler.nowMs() + StaleReads.FORMER_LEADER_MS;
  }

  void onLeaseAsked() {
    untilMs = Math.max(untilMs, scheduler.nowMs() + StaleReads.FOLLOWER_MS);
  }

  /** Runs the action once no node serves from a state that is older than the leader's is now. */
  void outlast(Runnable action) {
    long leftMs = untilMs - scheduler.nowMs();
    if (leftMs > 0) {
      scheduler.after(leftMs, action);
    } else {
      action.run();
    }
  }
}
