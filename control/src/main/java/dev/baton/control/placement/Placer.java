package dev.baton.control.placement;

import dev.baton.core.leg.Host;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.model.TopicSetting;
import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.port.Slices;
import dev.baton.core.proto.Leg;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Seats;
import dev.baton.core.proto.Topic;
import dev.baton.core.proto.Unplaced;
import dev.baton.core.proto.Unplaced.Purpose;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.stream.Stream;
import org.agrona.collections.Int2IntCounterMap;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Chooses nodes of one cluster for partitions: spread over zones and hosts, then by load.
 *
 * <p>A node's load is its seats and its disk's share of the bytes ({@link Loads}). Neighbours in
 * the {@link Ring} come first while they have little more than the others. Among equals it takes
 * those that share least so far. Fixed sets of three would leave all of a failed node's work to two
 * others.
 *
 * <p>A seat that needs a copy goes only where that fits ({@link DiskLedger}), and else stays empty.
 */
public final class Placer {
  public static final int DEFAULT_REPLICAS = 3;
  private static final int CONTROL_REPLICAS = 5;

  /** A node with so many more seats than a chosen one is as good, which leaves a choice. */
  private static final int SPARE_SEATS = 2;

  /** The same for leads. With none, the choice falls into a cycle that leaves a node two heirs. */
  private static final int SPARE_LEADS = 1;

  /** A stranger gets a seat once the neighbours have this many more, and this part of the mean. */
  private static final int STRANGERS_SEATS = 4;

  private static final double STRANGERS_PART = 0.03;

  private static final int COST_OF_A_SEAT = 16;
  private static final long MAX_COST_OF_LOAD = 1L << 31;

  // What speaks against a node, beyond its load. Each outweighs all that are below it.
  private static final long COST_OF_BEING_DRAINED = 1L << 58;
  private static final long COST_OF_SHARED_ZONE = 1L << 48;
  private static final long COST_OF_SHARED_HOST = 1L << 36;
  private static final long COST_OF_A_FULL_DISK = 1L << 35;
  private static final long COST_OF_BEING_DOWN = 1L << 34;
  private static final long COST_OF_BEING_SLOW = 1L << 33;
  private static final long COST_OF_COPYING = 1L << 32;

  private final String cluster;
  private final NodeDirectory directory;
  private final List<NodeInfo> nodes;
  private final Spread spread;
  private final Ring ring;
  private final DiskReports reports;
  private final DiskLedger disks;
  private final Loads loads;
  private final Int2IntCounterMap leads = new Int2IntCounterMap(0);
  private final IntHashSet spared = new IntHashSet();
  private final Map<Purpose, Unplaced> unplaced = new EnumMap<>(Purpose.class);

  /** How often a node has been passed over for want of a report, and for want of room. */
  private int unreported;

  private int tooSmall;

  /** One that knows no sizes, and so goes by seats alone. */
  public Placer(String cluster, NodeDirectory directory) {
    this(cluster, directory, DiskReports.NONE, List.of());
  }

  /** The nodes that it leaves out get no seats, like those that are being decommissioned. */
  public Placer(
      String cluster, NodeDirectory directory, DiskReports reports, List<Integer> leftOut) {
    this.cluster = cluster;
    this.directory = directory;
    this.reports = reports;
    this.nodes = staying().stream().filter(node -> !leftOut.contains(node.getId())).toList();
    spread = new Spread(cluster, directory, nodes);
    ring = new Ring(nodes, spread);
    disks = new DiskLedger(cluster, nodes, reports);
    loads = new Loads(nodes, disks);
  }

  /** A drained node takes none, since its operator may have been told that it is safe to stop. */
  public static boolean takesSeats(NodeDirectory directory, int node, PartitionId partition) {
    return directory.participant(node, partition) != null && !directory.isDraining(node);
  }

  /** It keeps partitions, but its Kafka port is closed until it has the catalog. */
  public static boolean isJoining(NodeDirectory directory, int node) {
    NodeState stands = directory.nodeState(node);
    return stands != null && stands.getStage() == NodeState.Stage.ADMITTED;
  }

  /** Counts every partition, a few in each turn of the loop. */
  public void countAll(Host host, Runnable done) {
    Slices.run(host.scheduler(), List.copyOf(host.routes().all()).iterator(), this::count, done);
  }

  /** Counts a partition where it is, or where it is planned to be. */
  public void count(Route route) {
    disks.count(route, 1);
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
    loads.dealEvenly();
    Loads.replaceByRanks(nodes, leads);
  }

  /** Notes a partition that a move has yet to bring here. */
  public void expect(Survey.Item item) {
    loads.expect(replicas(item.id(), item.topic().getReplicas()), bytes(item));
  }

  /** Whether the size of any of them is known. If none is, it awaits reports. */
  public boolean isMeasured(Collection<Survey.Item> items) {
    List<Survey.Item> data = items.stream().filter(item -> item.id().isData()).toList();
    boolean awaits =
        !data.isEmpty()
            && data.stream()
                .allMatch(it -> reports.awaitsSizeOf(directory, it.id(), it.route().getLeader()));
    unreported += awaits ? 1 : 0;
    return !awaits;
  }

  /** Whether some partition was left as it is because a size or a disk is not known yet. */
  public boolean awaitsReports() {
    return unreported > 0;
  }

  /** Whether a partition of a move has been passed over, for lack of a report or of room. */
  public boolean hasLeftAnyBehind() {
    return awaitsReports() || unplaced.containsKey(Purpose.MOVE);
  }

  /** For each purpose, the largest partition that found no room. */
  public List<Unplaced> unplaced() {
    return List.copyOf(unplaced.values());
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
   * Whether this cluster has fewer nodes than a partition has members, or needs for its writes. The
   * catalog takes five members where it can, and is as safe as the rest with three.
   */
  public boolean isTooSmallFor(Survey.Item item) {
    Topic topic = item.topic();
    int needed =
        Math.max(
            item.route().getLeg().getMembersCount(),
            Math.min(TopicSetting.minInSyncReplicas(topic), topic.getReplicas()));
    return topic.getFirstLegsCount() > 0
        && nodes.size() < Math.min(needed, Math.max(topic.getReplicas(), DEFAULT_REPLICAS));
  }

  /**
   * Adds nodes to those kept, up to a count, or fewer if too few are fit.
   *
   * @param preferred nodes that already hold the partition's history
   */
  public List<Integer> choose(
      int count, List<Integer> kept, Collection<Integer> preferred, IntPredicate fit) {
    return choose(count, spread.membersPerZone(count), kept, preferred, fit, 0);
  }

  /** The same among the nodes that have room for the partition. It notes if too few have. */
  List<Integer> chooseWithRoom(
      Survey.Item item,
      Purpose purpose,
      int count,
      List<Integer> kept,
      Collection<Integer> preferred,
      IntPredicate fit) {
    int unreportedBefore = unreported;
    int tooSmallBefore = tooSmall;
    List<Integer> chosen =
        choose(
            count,
            spread.membersPerZone(count),
            kept,
            preferred,
            fit.and(node -> hasRoom(node, item)),
            bytes(item));
    if (chosen.size() < count
        && unreported == unreportedBefore
        && tooSmall > tooSmallBefore
        && choose(count, kept, preferred, fit).size() > chosen.size()) {
      unplaced.merge(
          purpose,
          Unplaced.newBuilder()
              .setPurpose(purpose)
              .setPartition(item.name())
              .setBytes(reports.size(item.id()).withGrowth())
              .build(),
          BinaryOperator.maxBy(Comparator.comparingLong(Unplaced::getBytes)));
    }
    return chosen;
  }

  /** Whether the node can keep all of the partition. Internal ones live in a disk's reserve. */
  @SuppressWarnings("ReferenceEquality")
  boolean hasRoom(int node, Survey.Item item) {
    Route route = item.route();
    if (!item.id().isData()
        || reports == DiskReports.NONE
        || Routes.member(route.getLeg(), node) != null) {
      return true;
    }
    if (awaitsReportsOn(node, item)) {
      unreported++;
      return false;
    }
    boolean isCounted = Routes.names(route, node);
    boolean hasRoom =
        !HealthGate.isDiskLow(directory, node)
            && (isCounted ? disks.holdsAll(node) : disks.fits(node, reports.size(item.id())));
    tooSmall += hasRoom ? 0 : 1;
    return hasRoom;
  }

  /** Whether the node is known to have no room for the partition. */
  boolean lacksRoom(int node, Survey.Item item) {
    return !awaitsReportsOn(node, item) && !hasRoom(node, item);
  }

  private boolean awaitsReportsOn(int node, Survey.Item item) {
    return reports.awaitsDiskOf(directory, node)
        || reports.awaitsSizeOf(directory, item.id(), item.route().getLeader());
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
      List<Integer> chosen = chooseWithRoom(item, Purpose.MOVE, count, standbys, holders, fit);
      if (chosen.size() == count) {
        return chosen;
      }
    }
    return List.of();
  }

  /**
   * As {@link #choose}, for seats without which writes would stop. It would rather crowd a zone, or
   * take a node that cannot copy all the history, than leave one empty.
   */
  List<Integer> chooseAtAnyPrice(
      Survey.Item item, int count, List<Integer> kept, IntPredicate fit) {
    List<Integer> holders = Routes.formerNodes(item.route());
    IntPredicate roomy = fit.and(node -> hasRoom(node, item));
    List<Integer> chosen = choose(count, count, kept, holders, roomy, bytes(item));
    return choose(count, count, chosen, holders, fit, bytes(item));
  }

  private List<Integer> choose(
      int count,
      int perZone,
      List<Integer> kept,
      Collection<Integer> preferred,
      IntPredicate fit,
      long bytes) {
    var choice = new Choice(count, perZone, kept, preferred, fit, bytes);
    while (choice.ids.size() < count) {
      NodeInfo best = choice.best();
      if (best == null) {
        break;
      }
      choice.add(best);
    }
    return choice.ids;
  }

  /**
   * Puts first a node that leads about the least, and counts the partition on all of them. Of such
   * nodes it takes the one that the others follow least, so that each has many heirs.
   */
  public Seats seat(List<Integer> chosen) {
    int evenUpTo =
        chosen.stream().mapToInt(this::leads).min().orElse(0) + SPARE_LEADS * loads.step();
    return seat(
        chosen,
        Collections.min(
            chosen,
            Comparator.comparing((Integer node) -> !directory.isUp(node))
                .thenComparing(node -> isJoining(directory, node))
                .thenComparing(directory::isSlow)
                .thenComparing(directory::isDraining)
                .thenComparing(node -> HealthGate.isDiskLow(directory, node))
                .thenComparing(node -> spared.contains((int) node))
                .thenComparingInt(node -> Math.max(leads(node), evenUpTo))
                .thenComparingLong(node -> ring.followedBy(chosen, node))
                .thenComparingInt(this::leads)));
  }

  public Seats seat(List<Integer> chosen, int leader) {
    var ordered = new LinkedHashSet<>(chosen);
    ordered.addFirst(leader);
    count(ordered, leader, loads.step(), 1);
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

  /** The same on given nodes, or null unless each is of this cluster and takes seats. */
  public @Nullable Leg firstLegOn(List<Integer> chosen, IntFunction<@Nullable Member> incarnation) {
    long fit =
        nodes.stream()
            .map(NodeInfo::getId)
            .filter(
                it ->
                    chosen.contains(it)
                        && incarnation.apply(it) != null
                        && !directory.isDraining(it))
            .count();
    return fit < chosen.size() ? null : firstLeg(seat(chosen, chosen.getFirst()), incarnation);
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
    return withBytes(route, seated);
  }

  /** Keeps room for a partition that a move will bring later, or with -1 gives it back. */
  void reserve(Survey.Item item, List<Integer> chosen, int change) {
    loads.count(chosen, change);
    ring.count(chosen, change);
    disks.count(chosen, reports.size(item.id()), change);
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
    return withBytes(route, seat(chosen, leader));
  }

  Spread spread() {
    return spread;
  }

  DiskReports reports() {
    return reports;
  }

  DiskLedger disks() {
    return disks;
  }

  Loads loads() {
    return loads;
  }

  long bytes(Survey.Item item) {
    return reports.size(item.id()).bytes();
  }

  int seats(int node) {
    return loads.seats(node);
  }

  /** The weight of all that the node leads. */
  int leads(int node) {
    return leads.get(node);
  }

  /** Of each zone's fit nodes, the one that has least by that measure. */
  List<Integer> leastOfEachZone(IntPredicate fit, IntToDoubleFunction measure) {
    var least = new TreeMap<String, Integer>();
    BinaryOperator<Integer> lesser =
        BinaryOperator.minBy(Comparator.comparingDouble(measure::applyAsDouble));
    nodes.stream()
        .filter(node -> fit.test(node.getId()))
        .forEach(node -> least.merge(node.getZone(), node.getId(), lesser));
    return List.copyOf(least.values());
  }

  private Seats withBytes(Route counted, Seats planned) {
    if (reports.size(Routes.partition(counted)).bytes() > 0) {
      disks.count(counted, -1);
      disks.count(counted.toBuilder().setPlanned(planned).build(), 1);
    }
    return planned;
  }

  private void count(Collection<Integer> members, int leader, int change, int weight) {
    loads.count(members, change);
    ring.count(members, Integer.signum(change));
    ring.countLead(members, leader, Integer.signum(change));
    leads.addAndGet(leader, change * weight);
  }

  /** One partition's members, as they are chosen one by one. */
  private final class Choice {
    final List<Integer> ids;
    private final List<NodeInfo> chosen;
    private final int count;
    private final int perZone;
    private final IntHashSet holders = new IntHashSet();
    private final IntPredicate fit;
    private final long bytes;
    private final long costOfAStranger;

    /** Nodes with up to this load count as equal. A new leg's first member sets it. */
    private long evenUpTo;

    Choice(
        int count,
        int perZone,
        List<Integer> kept,
        Collection<Integer> preferred,
        IntPredicate fit,
        long bytes) {
      this.count = count;
      this.perZone = perZone;
      this.fit = fit;
      this.bytes = bytes;
      ids = new ArrayList<>(kept);
      chosen = new ArrayList<>(nodes.stream().filter(node -> kept.contains(node.getId())).toList());
      holders.addAll(preferred);
      costOfAStranger = costOf(loads.margin(STRANGERS_SEATS, STRANGERS_PART, bytes));
    }

    void add(NodeInfo node) {
      if (ids.isEmpty()) {
        double spare = spread.areZonesEven() ? loads.margin(SPARE_SEATS, 0, bytes) : 0;
        evenUpTo = costOf(loads.ofTaker(node.getId(), bytes) + spare);
      }
      chosen.add(node);
      ids.add(node.getId());
    }

    /** This runs for every seat of every partition, so it rules most nodes out by load alone. */
    @Nullable NodeInfo best() {
      int[] others = ids.stream().mapToInt(id -> id).toArray();
      NodeInfo best = null;
      long bestCost = Long.MAX_VALUE;
      long bestTie = 0;
      for (NodeInfo node : nodes) {
        int id = node.getId();
        boolean isNear = ring.isNear(others, id, count);
        long cost =
            Math.max(costOf(loads.ofTaker(id, bytes)), evenUpTo)
                + (isNear ? 0 : costOfAStranger / 2)
                + (holders.contains(id) ? 0 : COST_OF_COPYING);
        if (cost > bestCost) {
          continue;
        }
        cost += isNear || ring.isPeerOfAll(others, id) ? 0 : costOfAStranger / 2;
        long tie = (ring.sharedWith(others, id) << Integer.SIZE) + seats(id);
        if (cost > bestCost || (cost == bestCost && tie >= bestTie)) {
          continue;
        }
        int inZone = Spread.sharing(chosen, node, NodeInfo::getZone);
        cost += inZone * COST_OF_SHARED_ZONE + drawbacks(node);
        boolean better = cost < bestCost || (cost == bestCost && tie < bestTie);
        if (better && inZone < perZone && !ids.contains(id) && fit.test(id)) {
          best = node;
          bestCost = cost;
          bestTie = tie;
        }
      }
      return best;
    }

    private long drawbacks(NodeInfo node) {
      int id = node.getId();
      return Spread.sharing(chosen, node, NodeInfo::getHost) * COST_OF_SHARED_HOST
          + (!holders.contains(id) && HealthGate.isDiskLow(directory, id) ? COST_OF_A_FULL_DISK : 0)
          + (!holders.contains(id) && directory.isDraining(id) ? COST_OF_BEING_DRAINED : 0)
          + (directory.isSlow(id) ? COST_OF_BEING_SLOW : 0)
          + (directory.isUp(id) && !directory.isStopping(id) ? 0 : COST_OF_BEING_DOWN);
    }

    private static long costOf(double seats) {
      return Math.min(Math.round(seats * COST_OF_A_SEAT), MAX_COST_OF_LOAD);
    }
  }
}
