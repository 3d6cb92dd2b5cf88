package dev.baton.control.placement;

import dev.baton.core.leg.Host;
import dev.baton.core.model.Room;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.NodeState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.agrona.collections.Int2IntCounterMap;

/**
 * How much of an overloaded node's leading the others may take. All of it would overload them in
 * turn, so they take a part, as far as they have room, and its effect is awaited before the next.
 */
public final class LeaderOffload {
  /** Clients take about two seconds to follow their partitions. */
  private static final long BETWEEN_PARTS_MS = 3_000;

  /** The balancer would otherwise hand everything straight back. */
  private static final long SPARED_MS = 60_000;

  private static final int LEAST_PART_PERCENT = 12;

  /**
   * How much more room a taker must have had than the giver, on average. Each handoff costs clients
   * a reconnect and a wait, and between nodes at about the same limit it gains nothing.
   */
  private static final int CLEAR_GAP_PERCENT = 25;

  private final Host host;
  private final Map<Integer, Long> relievedAtMs = new HashMap<>();
  private final Set<Integer> overloaded = new HashSet<>();

  /** Those that had no room for more leaders or their clients as the round began. */
  private final Set<Integer> full = new HashSet<>();

  // The weight that each node has given or taken of this part.
  private final Int2IntCounterMap given = new Int2IntCounterMap(0);
  private final Int2IntCounterMap taken = new Int2IntCounterMap(0);
  private long nextPartMs;

  public LeaderOffload(Host host) {
    this.host = host;
  }

  /** The placer is told whom to spare. */
  public void beginRound(Placer placer) {
    long nowMs = host.scheduler().nowMs();
    relievedAtMs
        .entrySet()
        .removeIf(it -> nowMs - it.getValue() > SPARED_MS && !isStillBusy(it.getKey()));
    full.clear();
    overloaded.clear();
    for (NodeInfo node : host.directory().nodesOf(host.cluster())) {
      int loop = host.directory().usualRoom(node.getId()).loop();
      if (host.directory().isUp(node.getId())
          && Math.min(loop, host.directory().spareConnections(node.getId())) <= Room.RESERVE) {
        full.add(node.getId());
      }
      if (isOverloaded(node.getId())) {
        overloaded.add(node.getId());
      }
    }
    overloaded.forEach(placer::spare);
    relievedAtMs.keySet().forEach(placer::spare);
    full.stream()
        .filter(node -> host.directory().spareConnections(node) <= Room.RESERVE)
        .forEach(placer::spare);
    if (nowMs >= nextPartMs) {
      nextPartMs = nowMs + BETWEEN_PARTS_MS;
      given.clear();
      taken.clear();
    }
  }

  public boolean isNeeded() {
    return !overloaded.isEmpty();
  }

  /** Whether things will change as time passes. */
  public boolean isUnderWay() {
    return !full.isEmpty() || !overloaded.isEmpty() || !relievedAtMs.isEmpty();
  }

  /** Whether the node is to be given no more for now. */
  boolean spares(int node) {
    return overloaded.contains(node) || relievedAtMs.containsKey(node) || full.contains(node);
  }

  boolean isOverloaded(int node) {
    NodeState nodeState = host.directory().nodeState(node);
    return nodeState != null && nodeState.getOverloaded();
  }

  /** All that the giver leads is taken to fill one node. */
  boolean allows(int giver, int taker, int weight, Placer placer) {
    long load = (long) placer.leads(giver) + given.get(giver);
    int roomPercent =
        Math.min(host.directory().room(taker).least(), averageRoom(taker)) - Room.RESERVE;
    return averageRoom(taker) - averageRoom(giver) >= CLEAR_GAP_PERCENT
        && given.get(giver) * 100L < load * partPercent(giver, taker)
        && (taken.get(taker) + weight) * 100L <= load * roomPercent;
  }

  /**
   * A giver that waits for a CPU, and gets less of one than its heir needs for the same work, can
   * keep only that share. Its writes would wait for many parts before they had come to it.
   */
  private int partPercent(int giver, int taker) {
    NodeState from = host.directory().nodeState(giver);
    NodeState to = host.directory().nodeState(taker);
    if (from == null || to == null || Room.of(from).loop() > 0) {
      return LEAST_PART_PERCENT;
    }
    return Math.max(
        LEAST_PART_PERCENT, 100 - 100 * (from.getBusyPercent() + 1) / (to.getBusyPercent() + 1));
  }

  private boolean isStillBusy(int node) {
    return host.directory().isUp(node) && averageRoom(node) <= Room.RESERVE;
  }

  private int averageRoom(int node) {
    return Math.min(
        host.directory().usualRoom(node).least(), host.directory().spareConnections(node));
  }

  void count(int giver, int taker, int weight) {
    relievedAtMs.put(giver, host.scheduler().nowMs());
    given.addAndGet(giver, weight);
    taken.addAndGet(taker, weight);
  }
}
