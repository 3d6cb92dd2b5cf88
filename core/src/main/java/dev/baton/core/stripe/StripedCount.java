package dev.baton.core.stripe;

/** A node's use of something that has a limit. Forked code may change it. */
public final class StripedCount {
  /** Each stripe's change has a cache line to itself. */
  private static final int LONGS_PER_LINE = 8;

  private final Stripes stripes;
  private final PerStripe<long[]> changes;
  private long total;

  public StripedCount(Stripes stripes) {
    this.stripes = stripes;
    changes = new PerStripe<>(stripes, () -> new long[LONGS_PER_LINE], this::merge);
  }

  public void add(long amount) {
    if (stripes.isForked()) {
      changes.get()[0] += amount;
    } else {
      total += amount;
    }
  }

  /** A stripe must assume that all others have added as much as it has, or all could overdraw. */
  public long get() {
    return stripes.isForked() ? total + Math.max(changes.get()[0], 0) * stripes.count() : total;
  }

  private void merge(long[] change) {
    if (change[0] != 0) {
      total += change[0];
      change[0] = 0;
    }
  }
}
