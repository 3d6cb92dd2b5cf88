package dev.baton.control.placement;

import dev.baton.core.leg.Host;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Room;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.NodeInfo;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.agrona.collections.Int2IntCounterMap;

/**
 * The window of leads that each node is taking over. Their cost is mostly the clients', who
 * reconnect, ask for Metadata and send again, so a place stays taken until they have had time to.
 *
 * <p>The window is a part of what the node leads already. So a process that has yet to compile its
 * code starts gently and doubles its load every few seconds, while one that is warm goes on at full
 * pace after any stop. It shrinks with the node's room, but never closes.
 */
public final class LeadWindows {
  /** Stock clients' backoff after a refusal. */
  static final long CLIENTS_FOLLOW_MS = 100;

  /**
   * One that takes longer waits for its giver or a laggard. It moves no clients yet, and other
   * windows count it.
   */
  private static final long LONGEST_HANDOFF_MS = 100;

  private static final double LONGEST_HOLD_MS = 2_000;

  /** What estimates take a handoff to last, its clients' part included. */
  private static final double USUAL_HANDOFF_MS = 1.3 * CLIENTS_FOLLOW_MS;

  /** The window has one place for so many leads. */
  private static final double LEADS_PER_PLACE = 32;

  /** A node that leads nothing counts as leading this part of its share. */
  private static final double FIRST_PART = 1.0 / 8;

  /** With less than this percentage of its loop or link spare, the window shrinks in proportion. */
  private static final double AMPLE_ROOM = 50;

  private static final double LEAST_PART = 0.1;

  private static final class Arrival {
    final Priority priority;
    final int weight;
    final long begunAtMs;
    long tookMs = LONGEST_HANDOFF_MS;

    Arrival(Priority priority, int weight, long begunAtMs) {
      this.priority = priority;
      this.weight = weight;
      this.begunAtMs = begunAtMs;
    }
  }

  private final Host host;
  private final Map<Integer, Map<PartitionId, Arrival>> byNode = new HashMap<>();
  private final Map<PartitionId, Arrival> unopened = new HashMap<>();
  private final Int2IntCounterMap leads = new Int2IntCounterMap(0);
  private double share;

  LeadWindows(Host host) {
    this.host = host;
  }

  /** How long nodes that lead nothing yet take to come by so many partitions, if they have room. */
  public static double secondsToTake(long partitions, int nodes) {
    double share = (double) partitions / Math.max(1, nodes);
    double ms = 0;
    for (double led = 0; led < share; led += places(led, share)) {
      ms += USUAL_HANDOFF_MS;
    }
    return ms / 1_000;
  }

  /** {@code share} is the weight that a node leads when all is even, and no move is half done. */
  void recount(Placer placer, double share) {
    this.share = share;
    leads.clear();
    for (NodeInfo node : host.directory().nodesOf(host.cluster())) {
      leads.addAndGet(node.getId(), placer.leads(node.getId()));
    }
  }

  double share() {
    return share;
  }

  boolean allows(int node, Priority priority) {
    Map<PartitionId, Arrival> arrivals = byNode.get(node);
    if (arrivals == null) {
      return true;
    }
    double size = size(node);
    long nowMs = host.scheduler().nowMs();
    arrivals.values().removeIf(it -> nowMs - it.begunAtMs >= heldMs(it, size));
    return arrivals.values().stream().noneMatch(it -> it.priority == priority)
        || arrivals.values().stream().mapToInt(it -> it.weight).sum() + 1 <= size;
  }

  void begin(Proposal proposal) {
    int weight = Routes.weight(proposal.item().route());
    var arrival = new Arrival(proposal.priority(), weight, host.scheduler().nowMs());
    PartitionId id = proposal.item().id();
    byNode.computeIfAbsent(proposal.nextLeader(), _ -> new LinkedHashMap<>()).put(id, arrival);
    unopened.put(id, arrival);
    leads.addAndGet(proposal.nextLeader(), weight);
  }

  void onOpened(PartitionId partition) {
    Arrival arrival = unopened.remove(partition);
    if (arrival != null) {
      arrival.tookMs = Math.min(arrival.tookMs, host.scheduler().nowMs() - arrival.begunAtMs);
    }
  }

  /** One that is larger than the whole window keeps it for longer, in proportion. */
  private double heldMs(Arrival arrival, double size) {
    double stretch = Math.max(1, arrival.weight / size);
    return Math.min(
        stretch * (arrival.tookMs + CLIENTS_FOLLOW_MS),
        LONGEST_HOLD_MS * host.scheduler().scale().partitions());
  }

  private double size(int node) {
    // A disk has the same work for a follower.
    Room spare = host.directory().usualRoom(node);
    double room = Math.clamp(Math.min(spare.loop(), spare.link()) / AMPLE_ROOM, LEAST_PART, 1);
    int thinning = host.scheduler().scale().partitions();
    return room * places((double) leads.get(node) * thinning, share * thinning) / thinning;
  }

  private static double places(double led, double share) {
    return Math.max(1, (led + FIRST_PART * share) / LEADS_PER_PLACE);
  }
}
