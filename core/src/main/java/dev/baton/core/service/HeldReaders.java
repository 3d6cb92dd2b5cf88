package dev.baton.core.service;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Where open transactions have lately kept a partition's {@code read_committed} consumers waiting.
 * One that keeps up with the writes needs as long to catch up as it has waited.
 */
final class HeldReaders {
  private static final long MIN_GRACE_MS = 5_000;
  private static final long MAX_GRACE_MS = 300_000;

  private record Stop(long offset, long firstSeenMs, long lastSeenMs) {
    long graceMs(long retentionMs) {
      long leastMs = Math.min(MIN_GRACE_MS, retentionMs);
      return Math.clamp(lastSeenMs - firstSeenMs, leastMs, MAX_GRACE_MS);
    }
  }

  private final Deque<Stop> stops = new ArrayDeque<>(0);

  /** Takes over what earlier leaders may have seen: a stop at the offset, that lasted so long. */
  void inherit(long offset, long heldMs, long nowMs) {
    stops.add(new Stop(offset, nowMs - heldMs, nowMs));
  }

  /** Takes a look at the partition. A long wait counts in full, however short the retention. */
  void note(long stableOffset, long endOffset, long retentionMs, long nowMs) {
    if (stableOffset < endOffset) {
      boolean isKnown = !stops.isEmpty() && stops.getLast().offset() == stableOffset;
      stops.add(new Stop(stableOffset, isKnown ? stops.removeLast().firstSeenMs() : nowMs, nowMs));
    }
    stops.removeIf(it -> nowMs - it.lastSeenMs() > it.graceMs(retentionMs));
  }

  /** The first offset that such a consumer may not have had time to read. */
  long offset() {
    return stops.isEmpty() ? Long.MAX_VALUE : stops.getFirst().offset();
  }
}
