package dev.baton.core.api;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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
 * @param hold none unless some partition has standbys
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
    List<Problem> problems,
    @Nullable HoldLag hold) {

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
        Stream.concat(first.stream(), problems.stream()).limit(MAX_PROBLEMS).toList(),
        hold);
  }

  /**
   * One cluster, and its nodes.
   *
   * @param controller the node that leads the cluster's control partition, or zero
   * @param handoffsWaitFor what its next handoffs wait for, or empty if none waits for a node
   */
  public record ClusterStatus(
      String name,
      String store,
      boolean retired,
      int controller,
      List<NodeStatus> nodes,
      String handoffsWaitFor) {
    /** Nodes before release 0.10.0 leave {@code handoffsWaitFor} out of their answers. */
    public ClusterStatus {
      handoffsWaitFor = Objects.requireNonNullElse(handoffsWaitFor, "");
    }
  }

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
      String slow,
      Load load) {
    /** Nodes of earlier releases leave {@code slow} or {@code load} out of their answers. */
    public NodeStatus {
      slow = Objects.requireNonNullElse(slow, "");
      load = Objects.requireNonNullElse(load, Load.NONE);
    }
  }

  /**
   * How a node has coped over the last few seconds.
   *
   * @param writeWaitMs see {@link WriteDelays}
   * @param recordAgeMs likewise, and zero under a second
   * @param shortOf any of loop, disk and link
   * @param backgroundYields whether its copies and other background work are slowed
   * @param laggingSeats its replicas that are members and out of sync, though no handoff is copying
   * @param laggingCopies those that are out of sync as former members or standbys
   */
  public record Load(
      int writeWaitMs,
      int recordAgeMs,
      List<String> shortOf,
      boolean backgroundYields,
      int laggingSeats,
      int laggingCopies) {
    public static final Load NONE = new Load(0, 0, List.of(), false, 0, 0);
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
