package dev.baton.control.salvage;

import dev.baton.core.leg.Host;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.Holdings;
import dev.baton.core.proto.Holdings.Copy;
import dev.baton.core.proto.Route;
import dev.baton.core.route.RouteTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** All that the nodes hold, as they said in one poll. */
public final class Inventory {
  /** By Raft's rule, so the best has every entry that any of the others knows to have committed. */
  private static final Comparator<Copy> BEST_LAST =
      Comparator.<Copy>comparingLong(copy -> copy.getLast().getLeg())
          .thenComparingLong(copy -> copy.getLast().getTerm())
          .thenComparingLong(copy -> copy.getLast().getIndex())
          .thenComparingLong(Copy::getIndex)
          .thenComparing(copy -> Routes.member(copy.getRoute().getLeg(), copy.getNode()) != null);

  private static final long MAX_SKEW_MS = 60_000;

  private final Map<Integer, Holdings> holdings;
  private final RouteTable routes;
  private final Map<PartitionId, List<Copy>> copies = new HashMap<>();
  private final Map<PartitionId, Long> departures = new HashMap<>();
  private final Map<PartitionId, Set<String>> openByShard = new HashMap<>();
  private boolean hasTransactions;

  /**
   * A partition with no leader has nobody to announce its route, so the poll finds it. The node's
   * own table must not learn it: it would drop a replica that the route does not name, though that
   * may be the last copy.
   *
   * @param holdings by node
   */
  public Inventory(Map<Integer, Holdings> holdings, Host host) {
    this.holdings = holdings;
    routes = new RouteTable(host.directory(), host.peers(), host.scheduler());
    host.routes().all().forEach(routes::offer);
    for (Holdings held : holdings.values()) {
      for (Route left : held.getDepartedList()) {
        routes.offer(left);
        departures.merge(Routes.partition(left), left.getVersion(), Math::max);
      }
      for (Copy copy : held.getCopiesList()) {
        routes.offer(copy.getRoute());
        copies.computeIfAbsent(Routes.partition(copy.getRoute()), _ -> new ArrayList<>()).add(copy);
        hasTransactions |= copy.hasTransactions();
        for (String id : copy.getTransactions().getOpenList()) {
          openByShard.computeIfAbsent(PartitionId.shardOf(id), _ -> new TreeSet<>()).add(id);
        }
      }
    }
  }

  /** The latest that any node knows. */
  public RouteTable routes() {
    return routes;
  }

  /** The latest version at which the partition left some node, or zero. */
  public long departedAt(PartitionId partition) {
    return departures.getOrDefault(partition, 0L);
  }

  /**
   * The records that go furthest of those that have outlived their logs, as a copy without entries.
   */
  public Optional<Copy> bestStray(Route route) {
    return holdings.entrySet().stream()
        .map(
            it ->
                Copy.newBuilder()
                    .setNode(it.getKey())
                    .setRoute(route)
                    .setCommittedOffset(
                        it.getValue().getStrayEndsOrDefault(route.getPartition(), 0))
                    .build())
        .filter(it -> it.getCommittedOffset() > 0)
        .max(Comparator.comparingLong(Copy::getCommittedOffset));
  }

  /** Whether a node that the route names has strays, and has yet to learn which of them count. */
  public boolean awaitsStrays(Route route) {
    List<Integer> informed =
        copies(Routes.partition(route)).stream()
            .filter(it -> it.getRoute().getLeg().getNumber() >= route.getLeg().getNumber())
            .map(Copy::getNode)
            .toList();
    return holdings.entrySet().stream()
        .filter(it -> it.getValue().containsStrayEnds(route.getPartition()))
        .anyMatch(it -> Routes.names(route, it.getKey()) && !informed.contains(it.getKey()));
  }

  /** The nodes whose stores have records of it that no log there lists. */
  public List<Integer> withStrays(PartitionId partition) {
    return holdings.entrySet().stream()
        .filter(it -> it.getValue().containsStrayEnds(partition.packed()))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** The nodes that have a copy of it, or strays. */
  public List<Integer> holders(PartitionId partition) {
    return Stream.concat(
            copies(partition).stream().map(Copy::getNode), withStrays(partition).stream())
        .distinct()
        .toList();
  }

  /** Whether some node has heard this one serve, and has kept running since. */
  public boolean wasHeardServing(int node) {
    return holdings.values().stream().anyMatch(it -> it.getHeardServingList().contains(node));
  }

  /** Whether a transaction has touched any partition. */
  public boolean hasTransactions() {
    return hasTransactions;
  }

  /** Those of a shard's transactional ids that some copy of a data partition has open. */
  public Set<String> openTransactionsOf(PartitionId shard) {
    return openByShard.getOrDefault(shard, Set.of());
  }

  public List<Copy> copies(PartitionId partition) {
    return copies.getOrDefault(partition, List.of());
  }

  public Optional<Copy> best(PartitionId partition) {
    return copies(partition).stream().max(BEST_LAST);
  }

  /** The middle of the nodes' clocks, unless most are far from it. */
  public OptionalLong agreedClockMs() {
    long[] clocks =
        holdings.values().stream().mapToLong(Holdings::getWallClockMs).sorted().toArray();
    if (clocks.length == 0) {
      return OptionalLong.empty();
    }
    long middle = clocks[clocks.length / 2];
    long near = Arrays.stream(clocks).filter(it -> Math.abs(it - middle) <= MAX_SKEW_MS).count();
    return 2 * near > clocks.length ? OptionalLong.of(middle) : OptionalLong.empty();
  }

  /** Each node's floor, or zero where that is not above the leg that the node knows. */
  public LongStream floors(PartitionId partition) {
    return holdings.values().stream()
        .mapToLong(held -> held.getFloorsOrDefault(partition.packed(), 0));
  }
}
