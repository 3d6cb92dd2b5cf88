package dev.baton.core.api;

import java.util.List;

/**
 * A move's progress, as counts of partitions in each phase, internal ones included.
 *
 * @param state running, paused or cancelled
 * @param confirmed false if the catalog was out of reach, so that a later move may exist
 * @param nodesDown nodes of either cluster, for which the move may be waiting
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
    List<Integer> nodesDown) {

  public int total() {
    return planned + shadowing + sealed + draining + released;
  }
}
