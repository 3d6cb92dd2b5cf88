package dev.baton.bench.client;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/** Draws ranks from 0, with rank k as likely as 1 / (k + 1)^exponent. Thread-safe. */
public final class Zipf {
  private final double[] cumulativeWeights;

  public Zipf(int ranks, double exponent) {
    cumulativeWeights = new double[ranks];
    double total = 0;
    for (int rank = 0; rank < ranks; rank++) {
      total += Math.pow(rank + 1, -exponent);
      cumulativeWeights[rank] = total;
    }
  }

  int draw(RandomGenerator random) {
    double point = random.nextDouble(cumulativeWeights[cumulativeWeights.length - 1]);
    int found = Arrays.binarySearch(cumulativeWeights, point);
    return found >= 0 ? found : -found - 1;
  }
}
