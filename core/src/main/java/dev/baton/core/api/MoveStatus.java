package dev.baton.core.api;

import java.util.List;

/**
 * A move's progress, as counts of partitions in each phase, internal ones included.
 *
 * @param state running, paused or cancelled
 * @param confirmed false if the catalog was out of reach, so that a later move may exist
 * @param nodesDown nodes of either cluster, for which the move may be waiting
 * @param unsettled partitions that may still change cluster; none once a pause or cancel holds
 * @param gate why a running move has paused by itself, and what helps, or else empty
 */
public record MoveStatus(
    long id,
    String from,
    String to,
    String state,
    boolean confirmed,
    long startedMs,
    int planned,
    int shadowing,
    int sealed,
    int draining,
    int released,
    List<Integer> nodesDown,
    int unsettled,
    String gate,
    Terms terms,
    Progress progress,
    List<Stuck> stuck) {

  /**
   * What the operator asked for. No topics, and zero percent or handoffs, mean no limit of theirs.
   */
  public record Terms(
      List<String> topics,
      int percent,
      boolean copyFirst,
      int handoffsPerSecond,
      long copyBytesPerSecond) {}

  /**
   * Rates are of the last few seconds, and bytes are summed over the nodes.
   *
   * @param secondsLeft until all is released, or -1 while something holds the move up
   */
  public record Progress(
      long handoffsPerSecond,
      long copyBytesPerSecond,
      long copiedBytes,
      long bytesLeft,
      long secondsLeft) {}

  /**
   * Partitions that wait for the same thing.
   *
   * @param sinceMs when the first of them began to, in epoch milliseconds
   * @param partitions their names, up to about 1,000 in a status
   */
  public record Stuck(
      String phase,
      String cause,
      String remedy,
      long sinceMs,
      int count,
      List<String> partitions) {}

  public int total() {
    return planned + shadowing + sealed + draining + released;
  }
}
