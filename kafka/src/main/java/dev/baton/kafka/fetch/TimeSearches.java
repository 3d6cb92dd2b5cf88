package dev.baton.kafka.fetch;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;

/**
 * One client loop's searches of the log by time. A few run at once, so that they share the node's
 * room for reads with fetches. They go in order, as requests that took turns would all time out.
 */
final class TimeSearches {
  private static final int MAX_RUNNING = 16;

  private final Executor loop;
  private final Queue<Runnable> waiting = new ArrayDeque<>();
  private int running;

  TimeSearches(Executor loop) {
    this.loop = loop;
  }

  /** The search must lead to one call of {@link #ended}. */
  void add(Runnable search) {
    waiting.add(search);
    startNext();
  }

  void ended() {
    running--;
    startNext();
  }

  private void startNext() {
    if (running < MAX_RUNNING && !waiting.isEmpty()) {
      running++;
      loop.execute(waiting.remove());
    }
  }
}
