package dev.baton.core.peer;

import dev.baton.core.model.Headroom;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.NodeState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The one gate for everything that a node does of its own accord about slowness: an accusation,
 * dropping its clients, standing aside, a failover from a late peer, or a second copy of a commit.
 *
 * <p>Each costs the node's <em>heirs</em> work. They are the nodes that share its partitions, and
 * so take over its leaders and clients. If they are full too, the reaction makes them late and sets
 * off the next one, and the realm never recovers. So a reaction needs heirs with {@link Headroom}.
 * Without them every node keeps serving, and the Kafka ports push back.
 *
 * <p>A node knows only its own neighbours, so they stand for any peer's heirs.
 */
public final class ReactionBudget {
  /** Nodes that share their CPUs run by turns, so a full one may seem to have room for a moment. */
  private static final long MEMORY_MS = 1_000;

  /** A loop that is full, and yet runs less than this, has no CPU to give to a rescue. */
  private static final int STARVED_CPU_PERCENT = 10;

  /** A node stands out only if it is this many times as slow as most others. */
  public static final int TIMES_THE_USUAL = 4;

  private final NodeDirectory directory;
  private final Scheduler scheduler;
  private final Map<Integer, Long> fullAtMs = new HashMap<>();
  private final Map<Integer, Long> starvedAtMs = new HashMap<>();

  ReactionBudget(NodeDirectory directory, Scheduler scheduler) {
    this.directory = directory;
    this.scheduler = scheduler;
  }

  /** Whether all of the node's leaders and clients may be moved to its heirs. */
  public boolean allowsEvacuating(int node) {
    List<Integer> heirs = heirsOf(node);
    return 2 * heirs.stream().filter(this::hasBeenFull).count() < heirs.size()
        && mayInherit(node, heirs);
  }

  /**
   * The same for a node that serves nobody, so that even full heirs do better. They are given only
   * one such node's work at a time, and none if they are starved of CPU themselves.
   */
  public boolean allowsRescuing(int node) {
    List<Integer> heirs = heirsOf(node);
    return !directory.nodeState().getHeir() && mayInherit(node, heirs);
  }

  /** Whether this node's disk has stalled by itself. Storage that many share stalls for all. */
  public boolean allowsStandingAside(long stalledMs) {
    // A node that has just started has yet to time a sync.
    List<Integer> heirs =
        heirsOf(directory.self().getNode()).stream()
            .filter(heir -> stateOf(heir).getStage() == NodeState.Stage.SERVING)
            .toList();
    long alike =
        heirs.stream()
            .filter(heir -> (long) TIMES_THE_USUAL * stateOf(heir).getSyncMs() > stalledMs)
            .count();
    // A loop that is far behind hears as late of its syncs as of its peers' replies.
    return 2 * alike <= heirs.size() && stalledMs > 2L * directory.nodeState().getRoundTripMs();
  }

  /** Whether a copy that goes round the link may be faster. It is not if either end is full. */
  public boolean allowsHedging(int leader) {
    return !hasBeenFull(directory.self().getNode()) && roomOf(leader).cpu() > 0 && !isSpent();
  }

  /**
   * Whether most of this node's neighbourhood is full. A full peer that falls silent is then far
   * likelier to be late than dead.
   */
  boolean isSpent() {
    List<Integer> all = neighbourhood().toList();
    return 2 * all.stream().filter(this::hasBeenFull).count() > all.size();
  }

  /**
   * By the node's last word before any silence. Paced links keep its round trips short until a
   * burst fills its queue, and the news of longer ones then waits in that same queue.
   */
  public boolean isNearlyFull(int node) {
    return isFull(node) || !roomOf(node).hasRoom();
  }

  void onBeat() {
    long nowMs = scheduler.nowMs();
    fullAtMs.values().removeIf(atMs -> nowMs - atMs > MEMORY_MS);
    neighbourhood().filter(this::isFull).forEach(node -> fullAtMs.put(node, nowMs));
    starvedAtMs.values().removeIf(atMs -> nowMs - atMs > MEMORY_MS);
    neighbourhood().filter(this::isStarved).forEach(node -> starvedAtMs.put(node, nowMs));
  }

  private boolean mayInherit(int node, List<Integer> heirs) {
    long starved =
        heirs.stream().filter(it -> starvedAtMs.containsKey(it) || isStarved(it)).count();
    return (starved == 0 || 2 * starved < heirs.size()) && connectionsFit(node, heirs);
  }

  private boolean isStarved(int node) {
    return roomOf(node).cpu() == 0 && stateOf(node).getBusyPercent() < STARVED_CPU_PERCENT;
  }

  private boolean hasBeenFull(int node) {
    return fullAtMs.containsKey(node) || isFull(node);
  }

  private boolean isFull(int node) {
    return roomOf(node).isFull() || stateOf(node).getOutOfPackets();
  }

  /** As it last said, since a starved node's links go down and up again. */
  private Headroom roomOf(int node) {
    return Headroom.of(stateOf(node));
  }

  /** A client that a full heir refuses waits for ever, which is worse than any slow node. */
  private boolean connectionsFit(int node, List<Integer> heirs) {
    return heirs.stream().mapToInt(heir -> roomOf(heir).connections()).sum()
        >= stateOf(node).getConnectionsPercent();
  }

  private NodeState stateOf(int node) {
    return directory.lastNodeState(node);
  }

  /** This node is among them, unless it is slow or the one in question. */
  List<Integer> heirsOf(int node) {
    return neighbourhood().filter(heir -> heir != node && !directory.isSlow(heir)).toList();
  }

  private Stream<Integer> neighbourhood() {
    return Stream.concat(Stream.of(directory.self().getNode()), directory.nearPeers());
  }
}
