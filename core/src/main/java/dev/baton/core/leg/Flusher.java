package dev.baton.core.leg;

import dev.baton.core.port.Scheduler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;

/** Has each replica act once on all that has happened in a turn of the loop. */
final class Flusher {
  /** How long a commit point waits, at least, for an entry to travel with. */
  private static final long COMMIT_NOTICE_DELAY_MS = 250;

  /** Each sweep takes the commit indexes of a short span, so that they do not all leave at once. */
  private static final int SWEEPS_PER_DELAY = 10;

  private final Scheduler scheduler;
  private final Consumer<Runnable> soon;
  private final Queue<Replica> unflushed = new ArrayDeque<>();
  private List<Replica> withCommitIndex = new ArrayList<>();
  private boolean flushDue;

  /** Flushes run by way of {@code soon}. */
  Flusher(Scheduler scheduler, Consumer<Runnable> soon) {
    this.soon = soon;
    this.scheduler = scheduler;
  }

  void flushSoon(Replica replica) {
    unflushed.add(replica);
    if (!flushDue) {
      flushDue = true;
      soon.accept(this::flush);
    }
  }

  void offerCommitIndexLater(Replica replica) {
    if (withCommitIndex.isEmpty()) {
      scheduler.after(COMMIT_NOTICE_DELAY_MS / SWEEPS_PER_DELAY, this::closeSweep);
    }
    withCommitIndex.add(replica);
  }

  private void flush() {
    for (Replica replica = unflushed.poll(); replica != null; replica = unflushed.poll()) {
      replica.flush();
    }
    flushDue = false;
  }

  private void closeSweep() {
    List<Replica> sweep = withCommitIndex;
    withCommitIndex = new ArrayList<>();
    scheduler.after(COMMIT_NOTICE_DELAY_MS, () -> sweep.forEach(Replica::offerCommitIndex));
  }
}
