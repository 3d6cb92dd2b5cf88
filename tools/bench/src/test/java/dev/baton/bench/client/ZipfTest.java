package dev.baton.bench.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ZipfTest {
  @ParameterizedTest
  @CsvSource({"1, 1", "10, 0", "100000, 1", "1000, 3"})
  void drawsWhatAWalkOverAllRanksWould(int ranks, double exponent) {
    Zipf zipf = new Zipf(ranks, exponent);
    double[] weights =
        IntStream.rangeClosed(1, ranks).mapToDouble(n -> Math.pow(n, -exponent)).toArray();
    double total = 0;
    for (double weight : weights) {
      total += weight;
    }
    for (int seed = 0; seed < 1_000; seed++) {
      double point = new SplittableRandom(seed).nextDouble() * total;
      int rank = 0;
      for (double sum = weights[0]; sum < point; sum += weights[rank]) {
        rank++;
      }
      assertThat(zipf.draw(new SplittableRandom(seed))).isEqualTo(rank);
    }
  }
}
