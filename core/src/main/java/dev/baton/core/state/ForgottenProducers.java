package dev.baton.core.state;

import dev.baton.core.proto.ProducerRange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Covers every producer that a partition has forgotten, in bounded space: as ranges of ids, each
 * with the last epoch that may have written. Past the limit the closest ranges are joined, and then
 * also cover producers that never wrote here. Those lose nothing, as they start a new epoch.
 *
 * <p>Each node issues rising ids from a block of its own, so a new id lies beyond the ranges.
 */
final class ForgottenProducers {
  static final int MAX_RANGES = 1_024;

  /**
   * Wider gaps lie between blocks. They count alike, so that the oldest blocks are joined first.
   */
  private static final long WIDE_GAP = 1 << 27;

  private static final Comparator<ProducerRange> ORDER =
      Comparator.comparingInt(ProducerRange::getEpoch).thenComparingLong(ProducerRange::getFirstId);

  private List<ProducerRange> ranges;

  ForgottenProducers(List<ProducerRange> ranges) {
    this.ranges = ranges;
  }

  static ProducerRange only(long id, int epoch) {
    return ProducerRange.newBuilder().setFirstId(id).setLastId(id).setEpoch(epoch).build();
  }

  List<ProducerRange> ranges() {
    return ranges;
  }

  boolean isEmpty() {
    return ranges.isEmpty();
  }

  boolean mayInclude(long id, int epoch) {
    for (int i = 0; i < ranges.size(); i++) {
      ProducerRange range = ranges.get(i);
      if (range.getFirstId() <= id && id <= range.getLastId() && epoch <= range.getEpoch()) {
        return true;
      }
    }
    return false;
  }

  void addAll(List<ProducerRange> more) {
    List<ProducerRange> all = Stream.concat(ranges.stream(), more.stream()).sorted(ORDER).toList();
    long[] gaps = new long[all.size()];
    long reach = 0;
    for (int i = 0; i < all.size(); i++) {
      ProducerRange range = all.get(i);
      boolean sameEpoch = i > 0 && range.getEpoch() == all.get(i - 1).getEpoch();
      // Joining epochs is the last resort: a producer starts them one by one until it is past.
      gaps[i] = sameEpoch ? Math.min(range.getFirstId() - reach, WIDE_GAP) : Long.MAX_VALUE;
      reach = sameEpoch ? Math.max(reach, range.getLastId()) : range.getLastId();
    }
    boolean[] joined = new boolean[all.size()];
    IntStream.range(1, all.size())
        .boxed()
        .sorted(Comparator.comparingLong(i -> gaps[i]))
        .limit(Math.max(all.size() - MAX_RANGES, 0))
        .forEach(i -> joined[i] = true);
    List<ProducerRange> kept = new ArrayList<>();
    for (int i = 0; i < all.size(); i++) {
      kept.add(joined[i] || gaps[i] <= 1 ? join(kept.removeLast(), all.get(i)) : all.get(i));
    }
    ranges = kept;
  }

  private static ProducerRange join(ProducerRange one, ProducerRange next) {
    return next.toBuilder()
        .setFirstId(Math.min(one.getFirstId(), next.getFirstId()))
        .setLastId(Math.max(one.getLastId(), next.getLastId()))
        .build();
  }
}
