package dev.baton.bench.report;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * The range within which the brokers' clocks lay, in ms ahead of a load host's. It includes the
 * error of the measurement.
 *
 * @param surelyMs two clocks were at least this far ahead, whatever that error
 */
public record ClockOffsets(long leastMs, long surelyMs, long mostMs) {
  /**
   * Of one reading of each clock. One wrong clock must make no message early, so proves nothing.
   */
  public static Optional<ClockOffsets> of(List<ClockOffsets> clocks) {
    long surelyMs =
        clocks.stream()
            .map(ClockOffsets::leastMs)
            .sorted(Comparator.reverseOrder())
            .skip(1)
            .findFirst()
            .orElse(0L);
    return clocks.stream()
        .reduce(ClockOffsets::and)
        .map(all -> new ClockOffsets(all.leastMs, surelyMs, all.mostMs));
  }

  public ClockOffsets and(ClockOffsets other) {
    return new ClockOffsets(
        Math.min(leastMs, other.leastMs),
        Math.max(surelyMs, other.surelyMs),
        Math.max(mostMs, other.mostMs));
  }

  /**
   * How far ahead a clock may have been, given later readings too. Those count only by the drift
   * that they prove, or an overloaded node's late answers would excuse early messages.
   */
  public long mostMsGiven(ClockOffsets later) {
    return mostMs + Math.max(0, later.surelyMs - surelyMs);
  }

  @Override
  public String toString() {
    return "%+d to %+d ms".formatted(leastMs, mostMs);
  }
}
