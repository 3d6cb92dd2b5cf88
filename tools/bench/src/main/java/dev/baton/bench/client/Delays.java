package dev.baton.bench.client;

import java.time.Duration;
import java.util.random.RandomGenerator;

/**
 * Draws how long messages are to be held back.
 *
 * @param share of all messages, with a delay drawn uniformly from the range
 * @param distantShare of all messages, besides, with a delay that no run outlasts
 */
public record Delays(double share, long minMs, long maxMs, double distantShare) {
  public static final Delays NONE = new Delays(0, 1, 1, 0);

  static final long DISTANT_MS = Duration.ofDays(30).toMillis();

  /** Returns 0 for a message that is not scheduled. */
  public long drawMs(RandomGenerator random) {
    if (!isAny()) {
      return 0;
    }
    double point = random.nextDouble();
    if (point < share) {
      return random.nextLong(minMs, maxMs + 1);
    }
    return point < share + distantShare ? DISTANT_MS : 0;
  }

  boolean isAny() {
    return share + distantShare > 0;
  }
}
