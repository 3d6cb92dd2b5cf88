package dev.baton.control.placement;

import dev.baton.core.leg.Host;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.port.Slices;
import dev.baton.core.proto.Leg;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Seats;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.agrona.collections.Hashing;
import org.agrona.collections.Int2IntCounterMap;
import org.agrona.collections.Int2IntHashMap;
import org.agrona.collections.IntHashSet;
import org.agrona.collections.Long2LongCounterMap;
import org.jspecify.annotations.Nullable;

/**
 * Chooses nodes of one cluster for partitions: spread over zones and hosts, then by load.
 *
 * <p>The nodes stand in a ring in which the zones take turns, and a leg's members are neighbours in
 * it. So a node replicates to a handful of peers however large the cluster is, and one send carries
 * many partitions. Among equals it takes those that share least so far. Fixed sets of three would
 * leave all of a failed node's work to two others.
 */
public final class Placer {
  public static final int DEFAULT_REPLICAS = 3;
  private static final int CONTROL_REPLICAS = 5;

  /** Where zones differ in size, the next node of another zone may be this far away. */
  private static final int REACH_IN_AN_UNEVEN_RING = 4;

  /** A node with so many more seats than a chosen one is as good, which leaves a choice. */
  private static final int SPARE_SEATS = 2;

  // What speaks against a node, beyond its seats. Each outweighs all that are below it.
  private static final long COST_OF_BEING_DRAINED = 1L << 58;
  private static final long COST_OF_SHARED_ZONE = 1L << 48;
  private static final long COST_OF_SHARED_HOST = 1L << 36;
  private static final long COST_OF_A_FULL_DISK = 1L << 35;
  private static final long COST_OF_BEING_DOWN = 1L << 34;
  private static final long COST_OF_BEING_SLOW = 1L << 33;
  private static final long COST_OF_COPYING = 1L << 32;
  private static final long COST_OF_DISTANCE = 1L << 31;

  private final String cluster;
  private final NodeDirectory directory;
  private final List<NodeInfo> nodes;
  private final Spread spread;
  private final Int2IntHashMap ringPlaces = new Int2IntHashMap(-1);
  private final Int2IntCounterMap seats = new Int2IntCounterMap(0);
  private final Int2IntCounterMap leads = new Int2IntCounterMap(0);

  private final IntHashSet spared = new IntHashSet();

  /** How many partitions each two nodes share. */
  private final Long2LongCounterMap shared = new Long2LongCounterMap(0);

  /** What a partition that is seated here adds to a node's counts. */
  private int step = 1;

  public Placer(String cluster, NodeDirectory directory) {
    this.cluster = cluster;
    this.directory = directory;
    this.nodes = staying();
    spread = new Spread(cluster, directory, nodes);
    var seenInZone = new HashMap<String, Integer>();
    var placeInZone = new HashMap<NodeInfo, Integer>();
    nodes.forEach(node -> placeInZone.put(node, seenInZone.merge(node.getZone(), 1, Integer::sum)));
    Comparator<NodeInfo> aroundRing =
        Comparator.comparingDouble(
            node -> (placeInZone.getOrDefault(node, 0) - 0.5) / spread.zoneSize(node.getZone()));
    nodes.stream()
        .sorted(aroundRing)
        .forEach(node -> ringPlaces.put(node.getId(), ringPlaces.size()));
  }

  /** A drained node takes none, since its operator may have been told that it is safe to stop. */
  public static boolean takesSeats(NodeDirectory directory, int node, PartitionId partition) {
    return directory.participant(node, partition) != null && !directory.isDraining(node);
  }

  /** It keeps partitions, but its Kafka port is closed until it has the catalog. */
  static boolean isJoining(NodeDirectory directory, int node) {
    NodeState stands = directory.nodeState(node);
    return stands != null && stands.getStage() == NodeState.Stage.ADMITTED;
  }

  /** Counts every partition, a few in each turn of the loop. */
  public void countAll(Host host, Runnable done) {
    Slices.run(host.scheduler(), List.copyOf(host.routes().all()).iterator(), this::count, done);
  }

  /** Counts a partition where it is, or where it is planned to be. */
  public void count(Route route) {
    if (Routes.isPlannedOn(route, cluster)) {
      count(
          route.getPlanned().getNodesList(),
          route.getPlanned().getNodes(0),
          1,
          Routes.weight(route));
    } else if (!route.getDeleted() && route.getLeg().getCluster().equals(cluster)) {
      count(Routes.nodes(route.getLeg()), route.getLeader(), 1, Routes.weight(route));
    }
  }

  /**
   * From now on seats are dealt out evenly, and what has been counted only says who comes first.
   * Many nodes may be creating topics at once, from the same counts. If each filled up the lightest
   * nodes, those would end as the heaviest by far.
   */
  public void dealEvenly() {
    replaceByRanks(seats);
    replaceByRanks(leads);
    step = nodes.size();
  }

  public String cluster() {
    return cluster;
  }

  /** Whether one that was made now for that cluster would choose from the same nodes. */
  public boolean isCurrentFor(String wanted) {
    return cluster.equals(wanted) && nodes.equals(staying());
  }

  private List<NodeInfo> staying() {
    return directory.nodesOf(cluster).stream()
        .filter(node -> !directory.duties().isLeaving(node.getId()))
        .toList();
  }

  /** How many members a partition gets here, given the replication factor that was asked for. */
  public int replicas(PartitionId partition, int asked) {
    boolean shared = partition.isControl() || partition.equals(PartitionId.CATALOG);
    return shared && nodes.size() >= CONTROL_REPLICAS
        ? CONTROL_REPLICAS
        : Math.min(Math.max(asked, DEFAULT_REPLICAS), nodes.size());
  }

  /**
   * Adds nodes to those kept, up to a count, or fewer if too few are fit.
   *
   * @param preferred nodes that already hold the partition's history
   */
  public List<Integer> choose(
      int count, List<Integer> kept, Collection<Integer> preferred, IntPredicate fit) {
    return choose(count, spread.membersPerZone(count), kept, preferred, fit);
  }

  /**
   * The members for a partition that comes from another cluster, or none if too few nodes can take
   * it. The catalog makes do with three, and is repaired to five when more are up.
   */
  public List<Integer> chooseForMove(Survey.Item item) {
    Route route = item.route();
    IntPredicate fit = node -> takesSeats(directory, node, item.id());
    int wanted = replicas(item.id(), item.topic().getReplicas());
    int least = item.id().isData() ? wanted : Math.min(wanted, DEFAULT_REPLICAS);
    List<Integer> holders =
        Stream.concat(
                Routes.otherHolders(route).stream(), route.getPlanned().getNodesList().stream())
            .toList();
    for (int count : List.of(wanted, least)) {
      // Standbys were kept so that nothing need be copied, which comes before a better placement.
      List<Integer> standbys =
          route.getStandbys().getNodesList().stream()
              .filter(node -> route.getStandbys().getCluster().equals(cluster) && fit.test(node))
              .limit(count)
              .toList();
      List<Integer> chosen = choose(count, standbys, holders, fit);
      if (chosen.size() == count) {
        return chosen;
      }
    }
    return List.of();
  }

  /** As {@link #choose}, but it would rather crowd a zone than leave a seat empty. */
  List<Integer> chooseInAnyZone(
      int count, List<Integer> kept, Collection<Integer> preferred, IntPredicate fit) {
    return choose(count, count, kept, preferred, fit);
  }

  private List<Integer> choose(
      int count, int perZone, List<Integer> kept, Collection<Integer> preferred, IntPredicate fit) {
    var chosen =
        new ArrayList<>(nodes.stream().filter(node -> kept.contains(node.getId())).toList());
    var ids = new ArrayList<>(kept);
    // Neighbours in a row give a node the fewest peers that can share its work: four, with three
    // replicas. Each further peer would cost it a send in every turn of its loop.
    int reach = Math.max(count - 1, spread.areZonesEven() ? 0 : REACH_IN_AN_UNEVEN_RING);
    while (ids.size() < count) {
      NodeInfo best = best(chosen, ids, reach, perZone, preferred, fit);
      if (best == null) {
        break;
      }
      chosen.add(best);
      ids.add(best.getId());
    }
    return ids;
  }

  /** Puts first the node that leads least, and counts the partition on all of them. */
  public Seats seat(List<Integer> chosen) {
    return seat(
        chosen,
        Collections.min(
            chosen,
            Comparator.comparing((Integer node) -> !directory.isUp(node))
                .thenComparing(node -> isJoining(directory, node))
                .thenComparing(directory::isSlow)
                .thenComparing(directory::isDraining)
                .thenComparing(node -> spared.contains((int) node))
                .thenComparingInt(this::leads)));
  }

  public Seats seat(List<Integer> chosen, int leader) {
    var ordered = new LinkedHashSet<>(chosen);
    ordered.addFirst(leader);
    count(ordered, leader, step, 1);
    return Seats.newBuilder().setCluster(cluster).addAllNodes(ordered).build();
  }

  /**
   * The first leg of a new partition, or null if too few nodes are up to start it. A node that is
   * down is named with no incarnation, and a renewal names it properly once it is back. A drained
   * one is named only if its zone has no other, and counts as down.
   */
  public @Nullable Leg firstLeg(int count, IntFunction<@Nullable Member> incarnation) {
    List<Integer> chosen = choose(count, List.of(), List.of(), _ -> true);
    long staying =
        chosen.stream()
            .filter(it -> incarnation.apply(it) != null && !directory.isDraining(it))
            .count();
    if (staying <= count / 2) {
      return null;
    }
    return firstLeg(seat(chosen), incarnation);
  }

  public static Leg firstLeg(Seats seats, IntFunction<@Nullable Member> incarnation) {
    Leg.Builder leg = Leg.newBuilder().setNumber(1).setCluster(seats.getCluster());
    for (int node : seats.getNodesList()) {
      Member member = incarnation.apply(node);
      leg.addMembers(member != null ? member : Member.newBuilder().setNode(node).build());
    }
    return leg.build();
  }

  /** Seats a partition that comes from another cluster, with the weight that it has there. */
  public Seats seatNewcomer(Route route, List<Integer> chosen) {
    Seats seated = seat(chosen);
    burden(seated.getNodes(0), Routes.weight(route) - 1);
    return seated;
  }

  /** The node is to lead a partition that is seated here only if no other member can. */
  void spare(int node) {
    spared.add(node);
  }

  /** Counts other work as the leading of so many light partitions. */
  public void burden(int node, int weight) {
    leads.addAndGet(node, weight);
  }

  /** Seats a partition that was counted on its present members. */
  Seats reassign(Route route, List<Integer> chosen, int leader) {
    count(Routes.nodes(route.getLeg()), route.getLeader(), -1, Routes.weight(route));
    burden(leader, Routes.weight(route) - 1);
    return seat(chosen, leader);
  }

  Spread spread() {
    return spread;
  }

  int seats(int node) {
    return seats.get(node);
  }

  /** The weight of all that the node leads. */
  int leads(int node) {
    return leads.get(node);
  }

  List<Integer> lightestOfEachZone(IntPredicate fit) {
    var lightest = new TreeMap<String, Integer>();
    nodes.stream()
        .filter(node -> fit.test(node.getId()))
        .forEach(
            node ->
                lightest.merge(
                    node.getZone(), node.getId(), (a, b) -> seats(a) <= seats(b) ? a : b));
    return List.copyOf(lightest.values());
  }

  /** This runs for every seat of every partition, so it rules most nodes out by load alone. */
  private @Nullable NodeInfo best(
      List<NodeInfo> chosen,
      List<Integer> ids,
      int reach,
      int perZone,
      Collection<Integer> preferred,
      IntPredicate fit) {
    int[] places = ids.stream().mapToInt(id -> ringPlaces.get((int) id)).toArray();
    IntHashSet holders = new IntHashSet();
    holders.addAll(preferred);
    NodeInfo best = null;
    long bestCost = Long.MAX_VALUE;
    long bestTie = 0;
    long evenUpTo =
        ids.stream()
            .mapToLong(id -> seats(id) / step + (spread.areZonesEven() ? SPARE_SEATS : 0))
            .min()
            .orElse(0);
    for (NodeInfo node : nodes) {
      int id = node.getId();
      long cost =
          Math.max(seats.get(id) / step, evenUpTo)
              + (distance(places, id) <= reach ? 0 : COST_OF_DISTANCE)
              + (holders.contains(id) ? 0 : COST_OF_COPYING);
      if (cost > bestCost) {
        continue;
      }
      long tie = (sharedWith(ids, id) << Integer.SIZE) + seats.get(id);
      if (cost == bestCost && tie >= bestTie) {
        continue;
      }
      int inZone = Spread.sharing(chosen, node, NodeInfo::getZone);
      cost +=
          inZone * COST_OF_SHARED_ZONE
              + Spread.sharing(chosen, node, NodeInfo::getHost) * COST_OF_SHARED_HOST
              + (!holders.contains(id) && HealthGate.isDiskLow(directory, id)
                  ? COST_OF_A_FULL_DISK
                  : 0)
              + (!holders.contains(id) && directory.isDraining(id) ? COST_OF_BEING_DRAINED : 0)
              + (directory.isSlow(id) ? COST_OF_BEING_SLOW : 0)
              + (directory.isUp(id) && !directory.isStopping(id) ? 0 : COST_OF_BEING_DOWN);
      boolean better = cost < bestCost || (cost == bestCost && tie < bestTie);
      if (better && inZone < perZone && !ids.contains(id) && fit.test(id)) {
        best = node;
        bestCost = cost;
        bestTie = tie;
      }
    }
    return best;
  }

  private long sharedWith(List<Integer> others, int node) {
    long sum = 0;
    for (int other : others) {
      sum += shared.get(pair(other, node));
    }
    return sum;
  }

  private static long pair(int a, int b) {
    return Hashing.compoundKey(Math.min(a, b), Math.max(a, b));
  }

  /** The steps round the ring to the furthest of the places. */
  private int distance(int[] places, int node) {
    int furthest = 0;
    for (int place : places) {
      int steps = Math.abs(place - ringPlaces.get(node));
      furthest = Math.max(furthest, Math.min(steps, nodes.size() - steps));
    }
    return furthest;
  }

  private void replaceByRanks(Int2IntCounterMap counts) {
    List<Integer> ascending =
        nodes.stream().map(NodeInfo::getId).sorted(Comparator.comparingInt(counts::get)).toList();
    counts.clear();
    for (int rank = 0; rank < ascending.size(); rank++) {
      counts.addAndGet(ascending.get(rank), rank);
    }
  }

  private void count(Collection<Integer> members, int leader, int change, int weight) {
    for (int node : members) {
      seats.addAndGet(node, change);
      for (int other : members) {
        if (node < other) {
          shared.addAndGet(pair(node, other), Integer.signum(change));
        }
      }
    }
    leads.addAndGet(leader, change * weight);
  }
}
