package dev.baton.bench.load;

import static dev.baton.bench.load.Load.require;
import static dev.baton.bench.load.Load.requireRange;

import dev.baton.bench.client.Delays;

/**
 * Messages that ask, by the header {@code baton-deliver-at}, to be delivered later.
 *
 * @param percent of all messages, with a delay drawn uniformly from the range
 * @param distantPercent of all messages, besides, that are for a month ahead and must never appear
 * @param clockSkewMs how far a broker's clock may be ahead of this host's
 */
public record Scheduling(
    double percent, int minDelayMs, int maxDelayMs, double distantPercent, int clockSkewMs) {
  public static final Scheduling NONE = new Scheduling(0, 1_000, 10_000, 0, 0);

  private static final int MAX_DELAY_MS = 86_400_000;

  public Scheduling {
    require(
        percent >= 0 && distantPercent >= 0 && percent + distantPercent <= 100,
        "scheduled and distant messages must together be from 0 to 100 percent");
    requireRange("the shortest delay in ms", minDelayMs, 1, MAX_DELAY_MS);
    requireRange("the longest delay in ms", maxDelayMs, minDelayMs, MAX_DELAY_MS);
    requireRange("the clock skew in ms", clockSkewMs, 0, MAX_DELAY_MS);
    require(
        percent == 0 || clockSkewMs < minDelayMs,
        "a clock skew of %d ms would hide early messages unless the shortest delay is longer"
            .formatted(clockSkewMs));
  }

  /** The same, allowing for at least so much skew. */
  public Scheduling allowing(long skewMs) {
    return new Scheduling(
        percent,
        minDelayMs,
        maxDelayMs,
        distantPercent,
        Math.clamp(skewMs, clockSkewMs, MAX_DELAY_MS));
  }

  Delays delays() {
    return new Delays(percent / 100, minDelayMs, maxDelayMs, distantPercent / 100);
  }
}
