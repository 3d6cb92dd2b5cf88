package dev.baton.storage.merge;

import dev.baton.storage.run.Extents;
import dev.baton.storage.run.RangeMap.Range;
import dev.baton.storage.run.Run;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * Estimates when runs will be removed, so that those which go together can share a pack, which is
 * then deleted and never rewritten. A wrong estimate costs only a rewrite.
 *
 * <p>Retention, whether by time or by size, moves a partition's start along as fast as records
 * come. So a run lasts for about as long as its timestamps are ahead of the start's. That takes no
 * clock and no topic's settings.
 */
final class Expiry {
  /** For a partition that has lost nothing yet. */
  static final long UNKNOWN_MS = Long.MAX_VALUE / 2;

  /** What lasts up to an eighth longer goes together. */
  private static final int TOLERANCE_DIVISOR = 8;

  private record Timed<T>(T item, long leftMs) {}

  private Expiry() {}

  static long leftMs(Run run, Extents extents) {
    Range<Run> first = extents.first(run.partition());
    if (first == null || first.from() == 0) {
      return UNKNOWN_MS;
    }
    // Producers choose the timestamps, so their difference could overflow.
    double aheadMs =
        (double) run.end().maxTimestampBefore() - (double) first.value().end().maxTimestampBefore();
    return Math.clamp((long) aheadMs, 0, UNKNOWN_MS);
  }

  /** Divides things into those that go at about the same time. Only the last group may be small. */
  static <T> List<List<T>> groups(
      List<T> items, ToLongFunction<T> leftMs, ToLongFunction<T> bytes, long minBytes) {
    // Each is asked once, as removals on another thread change the answers.
    List<Timed<T>> sorted =
        items.stream()
            .map(item -> new Timed<>(item, leftMs.applyAsLong(item)))
            .sorted(Comparator.comparingLong(Timed::leftMs))
            .toList();
    var groups = new ArrayList<List<T>>();
    long lastMs = -1;
    long groupBytes = minBytes;
    for (Timed<T> next : sorted) {
      if (next.leftMs() > lastMs && groupBytes >= minBytes) {
        groups.add(new ArrayList<>());
        lastMs = next.leftMs() + next.leftMs() / TOLERANCE_DIVISOR;
        groupBytes = 0;
      }
      groups.getLast().add(next.item());
      groupBytes += bytes.applyAsLong(next.item());
    }
    return groups;
  }
}
