package dev.baton.core.model;

import dev.baton.core.proto.ProducerRange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Covers any set of producers in bounded space, as ranges of ids, each with the last epoch that may
 * have written. Past the limit the closest ranges are joined, and then cover other producers too.
 * Each node issues rising ids from a block of its own, so a new id mostly lies beyond them.
 */
public final class ProducerRanges {
  /** For the producers of a deleted topic, which go into its routes and the catalog. */
  public static final int FEW = 16;

  /**
   * Wider gaps lie between blocks. They count alike, so that the oldest blocks are joined first.
   */
  private static final long WIDE_GAP = 1 << 27;

  private static final Comparator<ProducerRange> ORDER =
      Comparator.comparingInt(ProducerRange::getEpoch).thenComparingLong(ProducerRange::getFirstId);

  private ProducerRanges() {}

  public static ProducerRange only(long id, int epoch) {
    return ProducerRange.newBuilder().setFirstId(id).setLastId(id).setEpoch(epoch).build();
  }

  public static boolean cover(List<ProducerRange> ranges, long id, int epoch) {
    for (int i = 0; i < ranges.size(); i++) {
      ProducerRange range = ranges.get(i);
      if (range.getFirstId() <= id && id <= range.getLastId() && epoch <= range.getEpoch()) {
        return true;
      }
    }
    return false;
  }

  public static List<ProducerRange> union(
      List<ProducerRange> some, List<ProducerRange> more, int maxRanges) {
    List<ProducerRange> all = Stream.concat(some.stream(), more.stream()).sorted(ORDER).toList();
    long[] gaps = new long[all.size()];
    long reach = 0;
    for (int i = 0; i < all.size(); i++) {
      ProducerRange range = all.get(i);
      boolean sameEpoch = i > 0 && range.getEpoch() == all.get(i - 1).getEpoch();
      // Joining epochs is the last resort: a refused producer starts them one by one until it is
      // past.
      gaps[i] = sameEpoch ? Math.min(range.getFirstId() - reach, WIDE_GAP) : Long.MAX_VALUE;
      reach = sameEpoch ? Math.max(reach, range.getLastId()) : range.getLastId();
    }
    boolean[] joined = new boolean[all.size()];
    IntStream.range(1, all.size())
        .boxed()
        .sorted(Comparator.comparingLong(i -> gaps[i]))
        .limit(Math.max(all.size() - maxRanges, 0))
        .forEach(i -> joined[i] = true);
    List<ProducerRange> kept = new ArrayList<>();
    for (int i = 0; i < all.size(); i++) {
      kept.add(joined[i] || gaps[i] <= 1 ? join(kept.removeLast(), all.get(i)) : all.get(i));
    }
    return kept;
  }

  private static ProducerRange join(ProducerRange one, ProducerRange next) {
    return next.toBuilder()
        .setFirstId(Math.min(one.getFirstId(), next.getFirstId()))
        .setLastId(Math.max(one.getLastId(), next.getLastId()))
        .build();
  }
}
