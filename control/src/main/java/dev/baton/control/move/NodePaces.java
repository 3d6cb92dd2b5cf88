package dev.baton.control.move;

import dev.baton.control.placement.Placer;
import dev.baton.core.model.Headroom;
import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.proto.Move;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.NodeState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToDoubleFunction;

/**
 * Makes a move yield to live traffic, node by node. A congested node slows only the handoffs that
 * touch it: those of the partitions that it leads on the source, or that would seat it on the
 * target.
 */
final class NodePaces {
  /**
   * A node is congested while its writes wait more than twice as long as the realm's did at the
   * move's start. That mark stays within these bounds, as a realm may be idle or swamped then.
   */
  private static final double MIN_EASY_WAIT_MS = 150;

  private static final double MAX_EASY_WAIT_MS = 500;

  /** The handoffs that each congested node may yet take part in. Other nodes have no limit. */
  private Map<Integer, Double> allowances = Map.of();

  /** The handoffs a second that each of them is allowed. */
  private final Map<Integer, Double> paces = new HashMap<>();

  private long pacedMoveId;
  private long refilledAtMs;
  private double easyWaitMs;
  private double share = 1;

  /** {@code perSecond} is the pace of the whole move, if no node holds it back. */
  void refill(NodeDirectory directory, Move move, long nowMs, double perSecond) {
    List<Integer> sources = nodesOf(directory, move.getFrom());
    List<Integer> targets = nodesOf(directory, move.getTo());
    if (pacedMoveId != move.getFirstId()) {
      pacedMoveId = move.getFirstId();
      refilledAtMs = nowMs;
      int usualMs = middleWaitMs(directory, sources);
      easyWaitMs = Math.clamp(2.0 * usualMs, MIN_EASY_WAIT_MS, MAX_EASY_WAIT_MS);
    }
    IntToDoubleFunction ofSource = node -> shareOfSource(directory, node);
    // The congested sources divide the whole pace, so that a few still get their relief in time.
    long congested = sources.stream().filter(node -> ofSource.applyAsDouble(node) < 1).count();
    double eachSource = perSecond / Math.max(congested, 1);
    double eachTarget =
        perSecond * Math.min(1.0, (double) Placer.DEFAULT_REPLICAS / targets.size());
    var refilled = new HashMap<Integer, Double>();
    long elapsedMs = nowMs - refilledAtMs;
    paces.clear();
    share =
        Math.min(
            refill(sources, ofSource, eachSource, elapsedMs, refilled),
            refill(
                targets, node -> shareOfTarget(directory, node), eachTarget, elapsedMs, refilled));
    allowances = refilled;
    refilledAtMs = nowMs;
  }

  /** The part of the whole pace that the more congested cluster allows, on average. */
  double share() {
    return share;
  }

  boolean allows(int node) {
    return allowances.getOrDefault(node, 1.0) >= 1;
  }

  boolean isCongested(int node) {
    return paces.containsKey(node);
  }

  /** How long the node's present pace would hold back so many handoffs. */
  double secondsFor(int handoffs, int node) {
    return handoffs / paces.getOrDefault(node, Double.POSITIVE_INFINITY);
  }

  void spend(int node) {
    allowances.computeIfPresent(node, (_, left) -> left - 1);
  }

  /** A slow source must leave in any case, and its handoffs are its cure. */
  private double shareOfSource(NodeDirectory directory, int node) {
    return directory.isSlow(node) ? 1 : MovePace.shareAt(waitMsOf(directory, node), easyWaitMs);
  }

  /** A target that leads little has few writes whose waits would show that it has no room. */
  private double shareOfTarget(NodeDirectory directory, int node) {
    if (!directory.isUp(node)) {
      return 1;
    }
    double room = (double) directory.headroom(node).least() / Headroom.RESERVE;
    return Math.clamp(
        room, MovePace.SLOWEST_SHARE, MovePace.shareAt(waitMsOf(directory, node), easyWaitMs));
  }

  /** Returns the nodes' mean share. */
  private double refill(
      List<Integer> nodes,
      IntToDoubleFunction shareOf,
      double perSecond,
      long elapsedMs,
      Map<Integer, Double> into) {
    double sum = 0;
    for (int node : nodes) {
      double own = shareOf.applyAsDouble(node);
      sum += own;
      if (own < 1) {
        paces.put(node, perSecond * own);
        into.put(
            node,
            MovePace.refilled(allowances.getOrDefault(node, 0.0), perSecond * own, elapsedMs));
      }
    }
    return nodes.isEmpty() ? 1 : sum / nodes.size();
  }

  private static int middleWaitMs(NodeDirectory directory, List<Integer> nodes) {
    int[] waits = nodes.stream().mapToInt(node -> waitMsOf(directory, node)).sorted().toArray();
    return waits.length == 0 ? 0 : waits[waits.length / 2];
  }

  private static int waitMsOf(NodeDirectory directory, int node) {
    NodeState state = directory.nodeState(node);
    return state == null ? 0 : state.getWriteWaitMs();
  }

  private static List<Integer> nodesOf(NodeDirectory directory, String cluster) {
    return directory.nodesOf(cluster).stream().map(NodeInfo::getId).toList();
  }
}
