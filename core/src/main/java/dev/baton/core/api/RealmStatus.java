package dev.baton.core.api;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The realm as one node sees it.
 *
 * @param node the node that answered
 * @param stage that node's stage: starting, admitted, serving, lapsed or retired
 * @param partitions the users' partitions; the other counts include internal ones
 * @param scheduled pending scheduled messages, as the live leaders last counted them
 * @param unavailable partitions with no live leader, or sealed for longer than requests are held
 * @param degraded partitions with a member that is down, not yet renewed, or short of history, or
 *     with too few members
 * @param moving partitions that are sealed or draining at full strength, which is no problem
 * @param problems the first 100 of: nodes of another past, full disks, unavailable partitions,
 *     stranded clients, degraded partitions, and disks that are filling up
 */
public record RealmStatus(
    int node,
    String stage,
    int featureLevel,
    List<ClusterStatus> clusters,
    int topics,
    int partitions,
    long scheduled,
    int unavailable,
    int degraded,
    int moving,
    List<Problem> problems) {

  public static final int MAX_PROBLEMS = 100;

  /** The same, with these problems ahead of its own. */
  public RealmStatus ledBy(List<Problem> first) {
    return new RealmStatus(
        node,
        stage,
        featureLevel,
        clusters,
        topics,
        partitions,
        scheduled,
        unavailable,
        degraded,
        moving,
        Stream.concat(first.stream(), problems.stream()).limit(MAX_PROBLEMS).toList());
  }

  /** {@code controller} is the node that leads the cluster's control partition, or zero. */
  public record ClusterStatus(
      String name, String store, boolean retired, int controller, List<NodeStatus> nodes) {}

  /**
   * {@code stage} is a node's own, or "down". {@code duty} is empty for a node in service, and
   * otherwise draining, drained, leaving or removed. {@code slow} says why its peers keep it from
   * leading, and is empty if they do not.
   */
  public record NodeStatus(
      int id,
      String zone,
      String kafka,
      String admin,
      String stage,
      int leads,
      int seats,
      String duty,
      String build,
      int maxFeatureLevel,
      String slow) {
    /** A node of release 0.1.0 leaves {@code slow} out of its answer. */
    public NodeStatus {
      slow = Objects.requireNonNullElse(slow, "");
    }
  }

  /**
   * {@code partition} may also name a node, as in "node 3". {@code remedy} says what an operator
   * can do, and is empty if Baton needs no help.
   */
  public record Problem(String partition, String cause, String remedy) {
    /** In place of a partition, for clients that are stranded. */
    public static final String CLIENTS = "clients";
  }
}
