package dev.baton.control.placement;

import dev.baton.core.leg.Host;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.NodeState;
import java.util.HashMap;
import java.util.Map;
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

  private static final int PARTS = 8;
  private static final int FULL_PERCENT = 85;

  private final Host host;
  private final Map<Integer, Long> overloadedAtMs = new HashMap<>();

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
    overloadedAtMs.values().removeIf(atMs -> nowMs - atMs > SPARED_MS);
    for (NodeInfo node : host.directory().nodesOf(host.cluster())) {
      if (isOverloaded(node.getId())) {
        overloadedAtMs.put(node.getId(), nowMs);
      }
    }
    overloadedAtMs.keySet().forEach(placer::spare);
    if (nowMs >= nextPartMs) {
      nextPartMs = nowMs + BETWEEN_PARTS_MS;
      given.clear();
      taken.clear();
    }
  }

  public boolean isNeeded() {
    return overloadedAtMs.keySet().stream().anyMatch(this::isOverloaded);
  }

  /** Whether things will change as time passes. */
  public boolean isUnderWay() {
    long nowMs = host.scheduler().nowMs();
    return overloadedAtMs.values().stream().anyMatch(atMs -> nowMs - atMs <= SPARED_MS);
  }

  /** Whether the node is to be given no more for now. */
  boolean spares(int node) {
    return overloadedAtMs.containsKey(node);
  }

  boolean isOverloaded(int node) {
    NodeState nodeState = host.directory().nodeState(node);
    return nodeState != null && nodeState.getOverloaded();
  }

  /** All that the giver leads is taken to fill one loop. */
  boolean allows(int giver, int taker, int weight, Placer placer) {
    NodeState heir = host.directory().nodeState(taker);
    long load = (long) placer.leads(giver) + given.get(giver);
    return heir != null
        && given.get(giver) * (long) PARTS < load
        && (taken.get(taker) + weight) * 100L <= load * (FULL_PERCENT - heir.getBusyPercent());
  }

  void count(int giver, int taker, int weight) {
    given.addAndGet(giver, weight);
    taken.addAndGet(taker, weight);
  }
}
