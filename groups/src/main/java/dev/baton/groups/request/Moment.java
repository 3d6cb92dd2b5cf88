package dev.baton.groups.request;

/**
 * A point in one process's life, by its monotonic clock. Connections that open in the same
 * millisecond are told apart by the numbers that the port gives them in turn.
 */
public record Moment(long ms, long number) {
  public static final Moment EARLIEST = new Moment(Long.MIN_VALUE, 0);

  /** After every connection that opens in that millisecond. */
  public static Moment endOf(long ms) {
    return new Moment(ms, Long.MAX_VALUE);
  }

  public boolean isBefore(Moment other) {
    return ms == other.ms ? number < other.number : ms < other.ms;
  }

  public Moment orLater(Moment other) {
    return isBefore(other) ? other : this;
  }
}
