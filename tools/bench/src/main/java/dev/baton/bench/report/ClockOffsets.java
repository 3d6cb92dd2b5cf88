package dev.baton.bench.report;

/**
 * The range within which the brokers' clocks lay, in ms ahead of a load host's. It includes the
 * error of the measurement.
 */
public record ClockOffsets(long leastMs, long mostMs) {
  public ClockOffsets and(ClockOffsets other) {
    return new ClockOffsets(Math.min(leastMs, other.leastMs), Math.max(mostMs, other.mostMs));
  }

  @Override
  public String toString() {
    return "%+d to %+d ms".formatted(leastMs, mostMs);
  }
}
