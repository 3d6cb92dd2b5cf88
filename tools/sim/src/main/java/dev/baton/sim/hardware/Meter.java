package dev.baton.sim.hardware;

/** Counts the time in which one resource is busy. */
public final class Meter {
  /**
   * What it has counted.
   *
   * @param busy from 0 to 1. Work counts when it is queued or ends, so one reading may pass 1
   */
  public record Reading(Meter meter, double busy, Amounts spent) {
    @Override
    public String toString() {
      return "%s %d%% (%s)".formatted(meter, Math.round(100 * Math.min(busy, 1)), spent);
    }
  }

  private final String owner;
  private final String resource;
  private Amounts busyMicros = new Amounts();

  Meter(String owner, String resource) {
    this.owner = owner;
    this.resource = resource;
  }

  public String resource() {
    return resource;
  }

  /** Gives what has been counted in the time since the last reading. */
  public Reading read(long elapsedMicros) {
    var reading = new Reading(this, busyMicros.total() / elapsedMicros, busyMicros);
    busyMicros = new Amounts();
    return reading;
  }

  void count(Amounts purposes, double micros) {
    busyMicros.add(purposes, micros);
  }

  @Override
  public String toString() {
    return owner + " " + resource;
  }
}
