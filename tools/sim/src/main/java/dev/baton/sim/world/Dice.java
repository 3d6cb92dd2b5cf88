package dev.baton.sim.world;

import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** The only source of chance in a run. */
public final class Dice implements RandomGenerator {
  private final SplittableRandom source;

  public Dice(long seed) {
    source = new SplittableRandom(seed);
  }

  /** An independent stream, so that one part's draws do not shift another's. */
  public Dice fork() {
    return new Dice(nextLong());
  }

  @Override
  public long nextLong() {
    return source.nextLong();
  }

  public boolean chance(double probability) {
    return probability > 0 && nextDouble() < probability;
  }

  /** Uniform, with both ends included. */
  public int between(int low, int high) {
    return nextInt(low, high + 1);
  }

  /** Uniform in the logarithm, so that every order of magnitude gets its turn. */
  public int spread(int low, int high) {
    return (int) (low * StrictMath.pow((high + 1.0) / low, nextDouble()));
  }

  public <T> T pick(List<T> choices) {
    return choices.get(nextInt(choices.size()));
  }
}
