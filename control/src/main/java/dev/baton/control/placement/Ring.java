package dev.baton.control.placement;

import dev.baton.core.proto.NodeInfo;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import org.agrona.collections.Hashing;
import org.agrona.collections.Int2IntHashMap;
import org.agrona.collections.Long2LongCounterMap;

/**
 * Which nodes of a cluster should share partitions, and which do.
 *
 * <p>The nodes stand in a ring in which the zones take turns, and a leg's members are neighbours in
 * it where their loads allow. So a node replicates to a handful of peers however large the cluster
 * is, and one send carries many partitions.
 */
final class Ring {
  /**
   * With eight peers, each inherits about an eighth of a dead node's leads. Further ones would gain
   * little, and each costs packets. See journal/heirs-and-drains.md.
   */
  private static final int PEERS_ON_EACH_SIDE = 4;

  private final int zones;
  private final Int2IntHashMap places = new Int2IntHashMap(-1);

  /** How many partitions each two nodes share. */
  private final Long2LongCounterMap shared = new Long2LongCounterMap(0);

  /** How many of a leader's partitions each other node follows. */
  private final Long2LongCounterMap followed = new Long2LongCounterMap(0);

  Ring(List<NodeInfo> nodes, Spread spread) {
    zones = spread.zones();
    var seenInZone = new HashMap<String, Integer>();
    var placeInZone = new HashMap<NodeInfo, Integer>();
    nodes.forEach(node -> placeInZone.put(node, seenInZone.merge(node.getZone(), 1, Integer::sum)));
    Comparator<NodeInfo> aroundRing =
        Comparator.comparingDouble(
            node -> (placeInZone.getOrDefault(node, 0) - 0.5) / spread.zoneSize(node.getZone()));
    nodes.stream().sorted(aroundRing).forEach(node -> places.put(node.getId(), places.size()));
  }

  /** Whether the node is a neighbour of all the others, for a leg with so many members. */
  boolean isNear(int[] others, int node, int members) {
    // Where each member has a zone to itself, the nodes of its own zone take up places in between.
    int ofOwnZone = zones >= members && zones > 1 ? (PEERS_ON_EACH_SIDE - 1) / (zones - 1) : 0;
    int reach = Math.max(members - 1, PEERS_ON_EACH_SIDE + ofOwnZone);
    int place = places.get(node);
    for (int other : others) {
      int steps = Math.abs(places.get(other) - place);
      if (Math.min(steps, places.size() - steps) > reach) {
        return false;
      }
    }
    return true;
  }

  boolean isPeerOfAll(int[] others, int node) {
    for (int other : others) {
      if (shared.get(pair(other, node)) <= 0) {
        return false;
      }
    }
    return true;
  }

  long sharedWith(int[] others, int node) {
    long sum = 0;
    for (int other : others) {
      sum += shared.get(pair(other, node));
    }
    return sum;
  }

  void count(Collection<Integer> members, int change) {
    for (int node : members) {
      for (int other : members) {
        if (node < other) {
          shared.addAndGet(pair(node, other), change);
        }
      }
    }
  }

  /** How many of the leader's partitions these nodes follow, of which they would inherit half. */
  long followedBy(List<Integer> nodes, int leader) {
    long sum = 0;
    for (int node : nodes) {
      sum += followed.get(Hashing.compoundKey(leader, node));
    }
    return sum;
  }

  void countLead(Collection<Integer> members, int leader, int change) {
    for (int node : members) {
      if (node != leader) {
        followed.addAndGet(Hashing.compoundKey(leader, node), change);
      }
    }
  }

  private static long pair(int a, int b) {
    return Hashing.compoundKey(Math.min(a, b), Math.max(a, b));
  }
}
