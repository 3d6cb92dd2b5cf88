package dev.baton.sim.check;

import dev.baton.sim.world.Witness;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;

/** How wrong the wall clocks have been. One wrong clock excuses nothing, so the second counts. */
public final class WrongClocks implements Witness {
  /** A leader that is behind dates records by what its peers last said, which storms delay. */
  private static final long MAX_DELAY_MS = 10_000;

  private final Map<Integer, Long> aheadMs = new HashMap<>();
  private final Map<Integer, Long> behindMs = new HashMap<>();

  private int tolerated = 1;

  /** A cluster of one node has no second clock to ask. */
  public void tolerateNone() {
    tolerated = 0;
  }

  @Override
  public void clockSet(int node, long skewMs) {
    aheadMs.merge(node, Math.max(skewMs, 0), Math::max);
    behindMs.merge(node, Math.max(-skewMs, 0), Math::max);
  }

  /** How long before it has come a time may be taken to have passed. */
  public long earlyMs() {
    return greatest(aheadMs, tolerated);
  }

  /** How long before its append a batch may be dated. */
  public long backdatedMs() {
    return Math.min(greatest(behindMs, 0), greatest(behindMs, tolerated) + MAX_DELAY_MS);
  }

  /** How long after its append a batch may be dated, which only keeps it for longer. */
  long postdatedMs() {
    return greatest(aheadMs, 0);
  }

  private static long greatest(Map<Integer, Long> skewsMs, int skipped) {
    return skewsMs.values().stream()
        .sorted(Comparator.reverseOrder())
        .skip(skipped)
        .findFirst()
        .orElse(0L);
  }
}
