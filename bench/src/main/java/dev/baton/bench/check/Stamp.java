package dev.baton.bench.check;

/**
 * What a value says about itself.
 *
 * @param partition the index, among all the run's partitions, of the one that it was sent to
 * @param message its number among the sends to that partition, from 0
 * @param dueNanos its intended send time, on the run's clock
 */
public record Stamp(int partition, int message, int producer, long dueNanos) {}
