package dev.baton.core.api;

import java.util.Collection;
import java.util.Comparator;

/** How groups and topics use the partitions that one node leads. */
public record Usage(int partitions, Collection<Lag> groups, Collection<Topic> topics) {
  /**
   * How far a group's commits are behind.
   *
   * @param retentionUsed how near its oldest unread record is to deletion, from 0 until, at 1, it
   *     has gone
   * @param partition where the group is worst off
   */
  public record Lag(String group, long records, double retentionUsed, String partition) {
    /** Those in danger of losing records, and then by records. */
    public static final Comparator<Lag> WORST_LAST =
        Comparator.comparingDouble((Lag lag) -> lag.retentionUsed < 0.5 ? 0 : lag.retentionUsed)
            .thenComparingLong(Lag::records);
  }

  /**
   * Bytes are those of batches as they were sent, in one replica.
   *
   * @param writtenBytes a count that only rises while the node runs
   */
  public record Topic(String name, long bytes, long writtenBytes) {}
}
