package dev.baton.core.peer;

import dev.baton.core.flow.SpareRate;
import dev.baton.core.proto.NodeState;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * The queue on one way between this node and some of one cluster, for a {@link SpareRate} to yield
 * to. TCP shares a link by connections, so clients would get only what the nodes' many leave. Their
 * waits show at no node, but the queue shows in the links' round trips.
 *
 * @param percent at 100 the way is short
 * @param feedbackMs how long a change of the rate takes to show in the queue
 */
public record WayQueue(int percent, long feedbackMs) {
  private static final double LEAST_BYTES_PER_SECOND = 20_000;

  /** Like a new TCP connection, a rate starts with about this much in each round trip. */
  private static final double FIRST_WINDOW_BYTES = 30_000;

  /** A queue has to stand, and a heartbeat has to pass it. */
  private static final long FEEDBACK_MS = 200;

  /**
   * A late loop adds far less than its lateness to the shortest recent trip. Taking all of it off
   * would hide a full link whenever nodes are short of CPU.
   */
  private static final int MOST_PERCENT_AT_DISTANT_ENDS = 20;

  public static SpareRate newRate(long roundTripMs) {
    return new SpareRate(
        LEAST_BYTES_PER_SECOND,
        FIRST_WINDOW_BYTES * 1000 / Math.max(roundTripMs, 1),
        roundTripMs >= ClusterLink.DISTANT_MS);
  }

  /**
   * The median over the links that have fresh round trips. With none to go by, a rate that is in
   * use neither rises nor falls.
   *
   * @param inbound whether it is the way from the peers, or the way to them
   */
  public static WayQueue of(
      NodeDirectory directory, Stream<Link> links, boolean inbound, boolean isInUse, long nowMs) {
    List<Link> fresh = links.filter(link -> link.up && link.delay.isFresh(nowMs)).toList();
    long percent =
        fresh.isEmpty() && isInUse
            ? 99
            : median(fresh.stream(), link -> percentOf(directory, link, inbound));
    return new WayQueue(
        (int) percent, FEEDBACK_MS + 2 * median(fresh.stream(), link -> link.delay.roundTripMs()));
  }

  /** Zero if there is no link. */
  static long median(Stream<Link> links, ToLongFunction<Link> figure) {
    long[] sorted = links.mapToLong(figure).sorted().toArray();
    return sorted.length == 0 ? 0 : sorted[sorted.length / 2];
  }

  /**
   * Each end yields by itself to the queues of its own loop and network connection. Between regions
   * half the queue is the limit: a sender that shapes its own traffic keeps a full link's queue
   * that short, and TCP is slow to regain its share of a long path.
   */
  private static int percentOf(NodeDirectory directory, Link link, boolean inbound) {
    int fromPeer = link.delay.percentFromPeer();
    int onTheWay = inbound ? fromPeer : link.delay.percent() - fromPeer;
    int atTheEnds = percentAt(directory.nodeState()) + percentAt(link.nodeState);
    if (link.delay.roundTripMs() < ClusterLink.DISTANT_MS) {
      return Math.max(0, onTheWay - atTheEnds);
    }
    return 2 * Math.max(0, onTheWay - Math.min(atTheEnds, MOST_PERCENT_AT_DISTANT_ENDS));
  }

  private static int percentAt(NodeState end) {
    return end.getQueues().getLinkPercent() + LinkDelay.percentOfLoop(end);
  }
}
