package dev.baton.bench.report;

/**
 * The range within which the brokers' clocks lay, in ms ahead of a load host's. It includes the
 * error of the measurement.
 *
 * @param surelyMs some clock was at least this far ahead, whatever that error
 */
public record ClockOffsets(long leastMs, long surelyMs, long mostMs) {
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
