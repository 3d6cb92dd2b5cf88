package dev.baton.core.leg;

import dev.baton.core.model.Prefetcher;
import dev.baton.core.port.Scheduler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/** Has each replica act once on all that has happened in a turn of the loop. */
final class Flusher {
  /** How long a commit point waits, at least, for an entry to travel with. */
  private static final long NEWS_DELAY_MS = 250;

  /** Each sweep takes the news of a short span, so that they do not all leave at once. */
  private static final int SWEEPS_PER_DELAY = 10;

  private final Scheduler scheduler;
  private final Queue<Replica> unflushed = new ArrayDeque<>();
  private List<Replica> withNews = new ArrayList<>();
  private final Prefetcher prefetcher = new Prefetcher();
  private final Replica[] batch = new Replica[Math.max(Prefetcher.BATCH, 1)];
  private boolean flushDue;

  Flusher(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  void flushSoon(Replica replica) {
    unflushed.add(replica);
    if (!flushDue) {
      flushDue = true;
      scheduler.soon(this::flush);
    }
  }

  void offerNewsLater(Replica replica) {
    if (withNews.isEmpty()) {
      scheduler.after(NEWS_DELAY_MS / SWEEPS_PER_DELAY, this::closeSweep);
    }
    withNews.add(replica);
  }

  private void flush() {
    while (!unflushed.isEmpty()) {
      int count = Math.min(unflushed.size(), batch.length);
      for (int i = 0; i < count; i++) {
        batch[i] = unflushed.remove();
        prefetcher.keep(batch[i].prefetchWorkingSet());
      }
      for (int i = 0; i < count && Prefetcher.BATCH > 0; i++) {
        prefetcher.keep(batch[i].prefetch(-1));
      }
      for (int i = 0; i < count; i++) {
        batch[i].flush();
      }
    }
    flushDue = false;
  }

  private void closeSweep() {
    List<Replica> sweep = withNews;
    withNews = new ArrayList<>();
    scheduler.after(NEWS_DELAY_MS, () -> sweep.forEach(Replica::offerNews));
  }
}
