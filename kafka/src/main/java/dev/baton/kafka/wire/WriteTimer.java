package dev.baton.kafka.wire;

import dev.baton.core.api.WriteDelays;
import dev.baton.core.port.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Finds the longest wait of one client loop's writes. It looks at those that still wait several
 * times a second, so a wait shows while it lasts. For that loop only, but for {@link #take}.
 */
final class WriteTimer {
  private static final long LOOK_MS = 250;

  /** No stock producer keeps a record for longer, so an older one was stamped by its author. */
  private static final long MAX_RECORD_AGE_MS = 300_000;

  private static final long ONE_ANSWER = 1L << 40;
  private static final long NEVER = Long.MAX_VALUE;

  private final Scheduler scheduler;
  private final List<WaitingWrites> waiting = new ArrayList<>();
  private final AtomicLong longestWaitMs = new AtomicLong();
  private final AtomicLong recordAgeMs = new AtomicLong();

  /** The number of answers times {@link #ONE_ANSWER}, plus their waits, to be taken as one. */
  private final AtomicLong answered = new AtomicLong();

  private volatile long nextLookMs = NEVER;
  private boolean hasHadWrites;

  /** Spares each write a look at a second clock. */
  private long wallClockLeadMs;

  WriteTimer(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /**
   * The worst since the last call. A loop with producers that is late leaves their bytes unread, so
   * that counts as a wait too.
   */
  WriteDelays take() {
    long lateMs = scheduler.nowMs() - Math.min(nextLookMs, scheduler.nowMs());
    long longestMs = Math.max(longestWaitMs.getAndSet(0), lateMs);
    long both = answered.getAndSet(0);
    long meanMs = both < ONE_ANSWER ? lateMs : both % ONE_ANSWER / (both / ONE_ANSWER);
    return new WriteDelays(longestMs, meanMs, recordAgeMs.getAndSet(0));
  }

  long nowMs() {
    return scheduler.nowMs();
  }

  void setWaiting(WaitingWrites writes, boolean waits) {
    if (waits && writes.slot < 0) {
      writes.slot = waiting.size();
      waiting.add(writes);
      hasHadWrites = true;
      if (nextLookMs == NEVER) {
        lookLater();
      }
    } else if (!waits && writes.slot >= 0) {
      WaitingWrites last = waiting.removeLast();
      if (writes.slot < waiting.size()) {
        waiting.set(writes.slot, last);
        last.slot = writes.slot;
      }
      writes.slot = -1;
    }
  }

  /** The timestamp is that of the write's oldest batch, or -1. */
  void onAnswered(long sinceMs, long timestamp) {
    long nowMs = scheduler.nowMs();
    raise(longestWaitMs, nowMs - sinceMs);
    answered.addAndGet(ONE_ANSWER + nowMs - sinceMs);
    if (timestamp > nowMs + wallClockLeadMs - MAX_RECORD_AGE_MS) {
      raise(recordAgeMs, nowMs + wallClockLeadMs - timestamp);
    }
  }

  private void look() {
    long nowMs = scheduler.nowMs();
    long sinceMs = nextLookMs;
    for (WaitingWrites writes : waiting) {
      sinceMs = Math.min(sinceMs, writes.look(nowMs));
    }
    raise(longestWaitMs, nowMs - sinceMs);
    if (hasHadWrites) {
      hasHadWrites = !waiting.isEmpty();
      lookLater();
    } else {
      nextLookMs = NEVER;
    }
  }

  private void lookLater() {
    long nowMs = scheduler.nowMs();
    wallClockLeadMs = scheduler.wallClockMs() - nowMs;
    nextLookMs = nowMs + LOOK_MS;
    scheduler.after(LOOK_MS, this::look);
  }

  private static void raise(AtomicLong most, long value) {
    if (value > most.get()) {
      most.accumulateAndGet(value, Math::max);
    }
  }
}
