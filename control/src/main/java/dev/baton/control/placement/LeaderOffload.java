package dev.baton.control.placement;

import dev.baton.core.leg.Host;
import dev.baton.core.leg.Leadership;
import dev.baton.core.leg.Replica;
import dev.baton.core.leg.Replicas;
import dev.baton.core.model.Room;
import dev.baton.core.model.Routes;
import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.peer.Shortage;
import dev.baton.core.peer.SlowNodes;
import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.Route;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import org.agrona.collections.Int2IntCounterMap;

/**
 * Hands a part of this node's leads to members with room, each second that it cannot keep up. A
 * host can take half of a node's cores at any moment, and its writes wait for 3 s only a few
 * seconds later. So the node acts by itself, as in a drain, and any number of nodes may do so at
 * once. No heir is overloaded in turn, as each takes only what it has room for.
 *
 * <p>The node then says that it is overloaded, and gets no leads back until it stops. See
 * journal/shedding-leads.md.
 */
public final class LeaderOffload {
  /** A node that keeps up has single waits this long, but half of it at most as its mean. */
  private static final int LONG_WAIT_MS = 300;

  /** A request needs several turns of so late a loop, even if none is being timed. */
  private static final int LONG_LAG_MS = 75;

  /** From here on credit returns more slowly than it has lately. */
  private static final int SLOWING_BACKLOG_PERCENT = 50;

  /** Longer than a pause of the collector, and the waits that it leaves. */
  private static final long LASTING_MS = 500;

  /** Longer than a storm of reconnects, or a store's write of its buffer. */
  private static final long LONG_LASTING_MS = 3_000;

  /** The time for a part's handoffs, and for most of their clients to follow. */
  private static final long BETWEEN_PARTS_MS = 1_000;

  /** And at most twice that, as a stall of a second looks like the loss of all cores. */
  private static final double LEAST_PART = 1.0 / 3;

  /** An heir leads at most so many times its even share. */
  private static final double MOST_SHARES = 1.75;

  /** How long an heir is waited for, and the least for which the node then gets no leads. */
  private static final long OFFER_MS = 5_000;

  private static final int RELAPSE_FACTOR = 4;
  private static final long LONGEST_SPARED_MS = 80_000;

  private final Host host;
  private final NodeDirectory directory;
  private final Replicas replicas;

  /** The terms that have lately been given an heir, the earliest first. */
  private final SequencedMap<Leadership, Long> offeredAtMs = new LinkedHashMap<>();

  private long copedAtMs;
  private long nextPartMs;

  // When the node last coped, or gave leads away, and the wait then.
  private long sinceMs;
  private long waitThenMs;

  private long sparedMs;
  private long sparedUntilMs = Long.MIN_VALUE / 2;

  public LeaderOffload(Host host, Replicas replicas) {
    this.host = host;
    this.directory = host.directory();
    this.replicas = replicas;
    this.copedAtMs = host.scheduler().nowMs();
  }

  /** Takes the mean wait of writes since the last call, several times a second. */
  public void onWait(long waitMs) {
    long nowMs = host.scheduler().nowMs();
    NodeState state = directory.nodeState();
    boolean waitsLong = waitMs >= LONG_WAIT_MS || state.getLagMs() >= LONG_LAG_MS;
    // The loop need not be full: the client loops yield their cores to it, and fill up first.
    boolean isBehind =
        (waitsLong
                && (Shortage.of(state, Room.Resource.LOOP)
                    || Shortage.of(state, Room.Resource.LINK)))
            || (waitMs >= LONG_WAIT_MS && Shortage.of(state, Room.Resource.DISK));
    boolean pushesBack =
        directory.spareConnections(host.node()) == 0
            || state.getBacklogPercent() >= SLOWING_BACKLOG_PERCENT;
    if (!(isBehind || pushesBack) || !isInCharge()) {
      copedAtMs = nowMs;
      sinceMs = nowMs;
      waitThenMs = waitMs;
    }
    long forMs = nowMs - copedAtMs;
    withdrawOldOffers(nowMs);
    if (nowMs >= nextPartMs && forMs >= (isBehind ? LASTING_MS : LONG_LASTING_MS)) {
      // In each second a queue's wait grows by the part of the load that is not carried.
      double excess = (double) (waitMs - waitThenMs) / Math.max(1, nowMs - sinceMs);
      offer(LEAST_PART * (1 + Math.clamp(excess, 0, 1)), waitMs);
      sinceMs = nowMs;
      waitThenMs = waitMs;
      nextPartMs = nowMs + (isBehind ? BETWEEN_PARTS_MS : LONG_LASTING_MS);
    }
    announce(forMs >= LONG_LASTING_MS || nowMs < sparedUntilMs);
  }

  /** An heir that has not caught up by now would hold up the partition's plans. */
  private void withdrawOldOffers(long nowMs) {
    while (!offeredAtMs.isEmpty() && nowMs - offeredAtMs.firstEntry().getValue() > OFFER_MS) {
      offeredAtMs.pollFirstEntry().getKey().handOverTo(0);
    }
  }

  /** A node that is weak only under load looks well once it leads little, so relapses count. */
  private void stayOverloaded(long nowMs) {
    if (nowMs >= sparedUntilMs) {
      boolean isRelapse = nowMs < sparedUntilMs + LONGEST_SPARED_MS;
      sparedMs = isRelapse ? Math.min(RELAPSE_FACTOR * sparedMs, LONGEST_SPARED_MS) : OFFER_MS;
    }
    sparedUntilMs = nowMs + sparedMs;
    announce(true);
  }

  /** Whether the node is to be given no more leads for now. */
  static boolean spares(NodeDirectory directory, int node) {
    NodeState state = directory.nodeState(node);
    return state != null
        && (state.getOverloaded()
            || Math.min(directory.usualRoom(node).loop(), directory.spareConnections(node))
                <= Room.RESERVE);
  }

  private boolean isInCharge() {
    return !directory.isSlow(host.node())
        && directory.nodeState().getDrain() == NodeState.Drain.UNDRAINED
        && directory.nearPeers().anyMatch(directory::isUp);
  }

  /** Group shards stay, since their members would have to find them again. */
  private void offer(double part, long waitMs) {
    var percents = new Int2IntCounterMap(0);
    directory.nearPeers().forEach(node -> percents.addAndGet(node, percentFor(node, waitMs)));
    // In a storm or a cold start all are behind, and the first to recover would get everything.
    if (2L * percents.size() < directory.nearPeers().count()) {
      return;
    }
    long nowMs = host.scheduler().nowMs();
    List<Replica> led =
        replicas.all().stream()
            .filter(it -> it.id().isData() && it.leadership() != null)
            .filter(it -> !offeredAtMs.containsKey(it.leadership()))
            .toList();
    long load = led.stream().mapToLong(it -> Routes.weight(it.route())).sum();
    var taken = new Int2IntCounterMap(0);
    Map<Integer, Double> allowed = allowances();
    long seen = 0;
    long given = 0;
    for (Replica replica : led) {
      int weight = Routes.weight(replica.route());
      seen += weight;
      Leadership term = replica.leadership();
      // Taken evenly from the list, or whole topics would go.
      if (term == null || given >= part * seen) {
        continue;
      }
      List<Integer> members = Routes.nodes(replica.route().getLeg());
      Optional<Integer> heir =
          members.stream()
              .filter(node -> 100L * (taken.get(node) + weight) <= load * percents.get(node))
              .filter(node -> taken.get(node) + weight <= allowed.getOrDefault(node, 0.0))
              .filter(node -> members.stream().noneMatch(it -> directory.isCut(node, it)))
              .min(
                  Comparator.comparingDouble(node -> (taken.get(node) + 1.0) / percents.get(node)));
      if (heir.isPresent()) {
        taken.addAndGet(heir.get(), weight);
        given += weight;
        offeredAtMs.put(term, nowMs);
        stayOverloaded(nowMs);
        term.handOverTo(heir.get());
      }
    }
  }

  /**
   * How much more each peer may lead of the partitions that it shares with this node. A full
   * network queues where no node sees it, so one that says it has room may have none.
   */
  private Map<Integer, Double> allowances() {
    var allowed = new HashMap<Integer, Double>();
    for (Replica replica : replicas.all()) {
      Route route = replica.route();
      List<Integer> members = Routes.nodes(route.getLeg());
      if (members.contains(host.node())) {
        double weight = Routes.weight(route);
        members.forEach(
            it -> allowed.merge(it, MOST_SHARES * weight / members.size(), Double::sum));
        allowed.merge(route.getLeader(), -weight, Double::sum);
      }
    }
    return allowed;
  }

  /** How much of this node's leading an heir has room for. All of it is taken to fill one node. */
  private int percentFor(int heir, long ownWaitMs) {
    NodeState state = directory.nodeState(heir);
    // That is the heir's longest wait, which is several times its mean.
    if (state == null
        || state.getStage() != NodeState.Stage.SERVING
        || state.getWriteWaitMs() >= 2 * Math.max(LONG_WAIT_MS, ownWaitMs)
        || !Balancer.isInGoodStanding(host, heir)) {
      return 0;
    }
    // Its disk has the same work for a follower, so a busy one matters only if writes wait for it.
    boolean mindsDisk = (long) SlowNodes.TIMES_THE_OTHERS * state.getWriteWaitMs() > ownWaitMs;
    int room = Math.min(spare(Room.of(state), mindsDisk), spare(Room.usualOf(state), mindsDisk));
    return Math.max(0, Math.min(room, directory.spareConnections(heir)) - Room.RESERVE);
  }

  private static int spare(Room room, boolean mindsDisk) {
    return mindsDisk ? room.least() : Math.min(room.loop(), room.link());
  }

  private void announce(boolean overloaded) {
    if (overloaded != directory.nodeState().getOverloaded()) {
      directory.setNodeState(directory.nodeState().toBuilder().setOverloaded(overloaded));
      host.peers().announceNodeState();
      if (overloaded) {
        host.observer()
            .warn("this node is overloaded, so others will lead what they have room for");
      }
    }
  }
}
