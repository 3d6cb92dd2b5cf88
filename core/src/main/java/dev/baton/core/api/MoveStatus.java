package dev.baton.core.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A move's progress, as counts of partitions in each phase, internal ones included.
 *
 * @param state running, paused or cancelled
 * @param confirmed false if the catalog was out of reach, so that a later move may exist
 * @param nodesDown nodes of either cluster, for which the move may be waiting
 * @param unsettled partitions that may still change cluster; none once a pause or cancel holds
 * @param gate why a running move has paused by itself, and what helps, or else empty
 * @param counts none from a node of release 0.1.0, and likewise the way back
 * @param onKafka only for a move with a Kafka of which Baton is a client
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
    int held,
    int released,
    List<Integer> nodesDown,
    int unsettled,
    String gate,
    Terms terms,
    Progress progress,
    List<Stuck> stuck,
    @Nullable MoveCounts counts,
    @Nullable WayBack wayBack,
    @Nullable OnKafka onKafka) {

  /**
   * The applications that have yet to be pointed at Baton. Each list has at most 100 names.
   *
   * @param topics those that have lately had a direct writer
   * @param groups those that have members there
   */
  public record OnKafka(List<String> topics, List<String> groups) {
    public static final int MAX_NAMES = 100;
  }

  /**
   * What the operator asked for. No topics, and zero percent or handoffs, mean no limit of theirs.
   */
  public record Terms(
      List<String> topics,
      @Nullable List<String> exclude,
      int percent,
      boolean copyFirst,
      boolean hold,
      boolean back,
      int handoffsPerSecond,
      long copyBytesPerSecond) {}

  /**
   * Rates are of the last few seconds, and bytes are summed over the nodes.
   *
   * @param secondsLeft until the target has everything, or -1 while something holds the move up
   * @param waitsFor the node and resource that pace its handoffs, or null if none does
   * @param link none for a move with Kafka, or from nodes of an earlier release
   */
  public record Progress(
      long handoffsPerSecond,
      long copyBytesPerSecond,
      long copiedBytes,
      long bytesLeft,
      long secondsLeft,
      @Nullable String waitsFor,
      @Nullable Link link) {}

  /**
   * The link between the clusters. Rates are in bytes a second, and leave out what clients send
   * over it directly.
   *
   * @param leastRoundTripMs with no queue
   * @param limit the operator's, each way, or zero
   */
  public record Link(
      int roundTripMs, int leastRoundTripMs, long toTarget, long toSource, long limit) {}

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

  /**
   * What going back would take now, and what is kept for it.
   *
   * @param partitions those that {@code move back} would return
   * @param bytesToCopy by all the nodes that they return to, or -1 if a leader has not said
   * @param heldPartitions those that have standbys, from any wave
   * @param heldBytes what the standbys that answered keep, before compression
   * @param obstacle what it would wait for, or null
   * @param lag none without standbys, from an earlier release, or where they are Kafka's
   */
  public record WayBack(
      int partitions,
      long bytesToCopy,
      int heldPartitions,
      long heldBytes,
      @Nullable String obstacle,
      @Nullable HoldLag lag) {}

  public int total() {
    return planned + shadowing + sealed + draining + held + released;
  }
}
