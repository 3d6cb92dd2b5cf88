package dev.baton.bench.client;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/** Draws ranks from 0, with rank k as likely as 1 / (k + 1)^exponent. Thread-safe. */
public final class Zipf {
  private static final int SLICES = 1 << 14;

  private final double[] cumulativeWeights;

  /** The first rank in each equal slice of the weight. A search of all would miss the cache. */
  private final int[] firstRanks = new int[SLICES + 1];

  public Zipf(int ranks, double exponent) {
    cumulativeWeights = new double[ranks];
    double total = 0;
    for (int rank = 0; rank < ranks; rank++) {
      total += Math.pow(rank + 1, -exponent);
      cumulativeWeights[rank] = total;
    }
    Arrays.setAll(firstRanks, slice -> search((double) slice / SLICES, 0, ranks - 1));
  }

  int draw(RandomGenerator random) {
    double share = random.nextDouble();
    int slice = (int) (share * SLICES);
    return search(share, firstRanks[slice], firstRanks[slice + 1]);
  }

  /** The lowest rank that, with all before it, has this share of the weight. */
  private int search(double share, int lowest, int highest) {
    double weight = share * cumulativeWeights[cumulativeWeights.length - 1];
    int found = Arrays.binarySearch(cumulativeWeights, lowest, highest, weight);
    return found >= 0 ? found : -found - 1;
  }
}
