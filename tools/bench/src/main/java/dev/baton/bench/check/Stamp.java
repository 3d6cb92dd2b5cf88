package dev.baton.bench.check;

/**
 * What a value says about itself.
 *
 * @param partition the index, among all the run's partitions, of the one that it was sent to
 * @param message its number among the sends to that partition, from 0
 * @param dueNanos its intended send time, on the run's clock
 * @param deliverAtEpochMs when it is scheduled for, or {@link #AT_ONCE}
 */
public record Stamp(
    int partition, int message, int producer, long dueNanos, long deliverAtEpochMs) {
  public static final long AT_ONCE = 0;

  public Stamp(int partition, int message, int producer, long dueNanos) {
    this(partition, message, producer, dueNanos, AT_ONCE);
  }

  public boolean isScheduled() {
    return deliverAtEpochMs != AT_ONCE;
  }
}
