package dev.baton.kafka.fetch;

import static java.util.Objects.requireNonNull;

import dev.baton.core.model.PartitionId;
import dev.baton.core.model.PartitionMap;
import dev.baton.kafka.mirror.Mirror;
import java.util.ArrayDeque;
import java.util.Queue;

/** The {@link Tail}s of the partitions that one client loop's consumers read. */
final class Tails {
  /**
   * About half a second of a busy loop's batches. A reader that is further behind asks the store.
   */
  private static final long CACHE_BYTES = 4 << 20;

  private static final int OVERHEAD_BYTES_PER_BATCH = 128;

  /** A consumer without a session lets go of its partitions after each fetch. */
  private static final long LINGER_MS = 5_000;

  private final Mirror mirror;
  private final long maxCachedBytes;
  private final PartitionMap<Tail> tails = new PartitionMap<>();

  /** Once for each batch that it holds, oldest first. */
  private final Queue<Tail> holders = new ArrayDeque<>();

  private long cachedBytes;
  private boolean sweepDue;

  Tails(Mirror mirror) {
    this.mirror = mirror;
    maxCachedBytes = mirror.scheduler().scale().ofTraffic(CACHE_BYTES);
    mirror.watchRoutes(
        partition -> {
          Tail tail = tails.get(partition);
          if (tail != null) {
            tail.onRoute(mirror.route(partition));
          }
        });
  }

  Tail of(PartitionId partition) {
    if (!sweepDue) {
      sweepDue = true;
      mirror.scheduler().after(LINGER_MS, this::sweep);
    }
    return tails.computeIfAbsent(partition, _ -> new Tail(mirror, partition, this::onCached));
  }

  private void onCached(Tail tail, int bytes) {
    holders.add(tail);
    cachedBytes += bytes + OVERHEAD_BYTES_PER_BATCH;
    while (cachedBytes > maxCachedBytes) {
      cachedBytes -= holders.remove().evictOldest() + OVERHEAD_BYTES_PER_BATCH;
    }
  }

  private void sweep() {
    tails.removeIf(partition -> requireNonNull(tails.get(partition)).closeIfUnused());
    sweepDue = !tails.values().isEmpty();
    if (sweepDue) {
      mirror.scheduler().after(LINGER_MS, this::sweep);
    }
  }
}
