package dev.baton.kafka.wire;

import dev.baton.core.model.Prefetcher;

/** A task that can load what it will need beforehand, with others. See {@link Prefetcher}. */
public interface Prefetched extends Runnable {
  long prefetch();

  static long prefetch(Runnable task) {
    return task instanceof Prefetched prefetched ? prefetched.prefetch() : 0;
  }
}
