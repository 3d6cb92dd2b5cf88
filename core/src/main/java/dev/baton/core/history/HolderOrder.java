package dev.baton.core.history;

import dev.baton.core.leg.Host;
import dev.baton.core.leg.Replica;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.Route;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;

/**
 * Whom one copy of a replica's history asks.
 *
 * <p>History is to cross a scarce link once. So the copy asks on its own side first, where a former
 * leader may have what it lacks, and crosses only for the rest of a chunk that nobody there has.
 */
final class HolderOrder {
  private final Host host;
  private final Replica replica;
  private final int skip;

  /** The near holders that have had nothing, and the end of that chunk. */
  private List<Integer> lacking = List.of();

  private long lackingUntil;

  /**
   * @param skip how many holders to pass over at first, because their copies failed a check
   */
  HolderOrder(Host host, Replica replica, int skip) {
    this.host = host;
    this.replica = replica;
    this.skip = skip;
  }

  /**
   * All other holders. The leader comes first, so that only it reads from another cluster. Slow
   * nodes come last, but before any that are far.
   */
  static List<Integer> all(Host host, Replica replica) {
    Route route = replica.route();
    var holders = new LinkedHashSet<Integer>();
    boolean isEarly = EarlyCopies.isDue(host, replica);
    if (isEarly) {
      holders.add(route.getPlanned().getNodes(0));
    } else if (Routes.isStandby(route, host.node())) {
      holders.addAll(route.getStandbys().getNodesList());
    }
    holders.add(route.getLeader());
    holders.addAll(Routes.formerNodes(route));
    holders.addAll(Routes.nodes(route.getLeg()));
    holders.addAll(route.getStandbys().getNodesList());
    if (isEarly && (!host.directory().isUp(route.getLeader()) || isFar(host, route.getLeader()))) {
      holders.addAll(route.getPlanned().getNodesList());
    }
    holders.remove(host.node());
    return holders.stream()
        .sorted(
            Comparator.comparing((Integer node) -> isFar(host, node))
                .thenComparing(host.directory()::isSlow))
        .toList();
  }

  /** Those that are up and are to be asked for the next read, in order. */
  List<Integer> next() {
    var holders = new ArrayList<>(all(host, replica));
    Collections.rotate(holders, -skip);
    holders.removeIf(node -> !host.directory().isUp(node));
    if (!lacking.isEmpty()
        && holders.stream().allMatch(node -> isFar(host, node) || lacking.contains(node))) {
      holders.sort(Comparator.comparing(node -> !isFar(host, node)));
    } else if (!holders.isEmpty() && !isFar(host, holders.getFirst())) {
      holders.removeIf(node -> isFar(host, node));
    }
    return holders;
  }

  /** Zero if none is up. */
  int first() {
    List<Integer> holders = next();
    return holders.isEmpty() ? 0 : holders.getFirst();
  }

  boolean isFirstFar() {
    return isFar(host, first());
  }

  /** Those holders had nothing. Returns whether there are others to ask, across the link. */
  boolean crossAfter(List<Integer> asked, long untilOffset) {
    boolean crosses =
        asked.stream().noneMatch(node -> isFar(host, node))
            && all(host, replica).stream()
                .anyMatch(node -> isFar(host, node) && host.directory().isUp(node));
    lacking = crosses ? asked : List.of();
    lackingUntil = untilOffset;
    return crosses;
  }

  /** The copy has all records before this offset. */
  void onReached(long offset) {
    if (offset >= lackingUntil) {
      askNearAgain();
    }
  }

  void askNearAgain() {
    lacking = List.of();
  }

  private static boolean isFar(Host host, int node) {
    return host.peers().clusterLinks().isFar(node);
  }
}
