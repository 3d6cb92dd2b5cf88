package dev.baton.core.model;

import dev.baton.core.proto.HistoryReport;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.Route;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.LongHashSet;

/**
 * Which nodes have all of each partition's history, by their own reports. It has an entry for each
 * replica on the nodes that are up. Like a route it may lag, so nothing is deleted on its word.
 */
public final class HistoryHolders {
  /** Topics share this many versions, so that a deleted one leaves nothing behind. */
  private static final int VERSIONS = 4096;

  private record Reported(
      Member incarnation, LongHashSet whole, LongHashSet lacking, LongHashSet behind) {}

  private final Int2ObjectHashMap<Reported> byNode = new Int2ObjectHashMap<>();
  private final List<Consumer<HistoryReport>> listeners = new ArrayList<>();
  private final long[] topicVersions = new long[VERSIONS];
  private long nodesVersion;

  /** The complete report of a node that names no partition. */
  public static HistoryReport emptyReport(Member node) {
    return HistoryReport.newBuilder().setNode(node).setComplete(true).build();
  }

  /** Changes count only after a complete report of the same incarnation. */
  public void apply(HistoryReport report) {
    Member node = report.getNode();
    if (report.getDown()) {
      byNode.remove(node.getNode());
      nodesVersion++;
    } else if (report.getComplete()) {
      byNode.put(
          node.getNode(),
          new Reported(node, new LongHashSet(), new LongHashSet(), new LongHashSet()));
      nodesVersion++;
    }
    Reported known = byNode.get(node.getNode());
    if (known != null && known.incarnation.equals(node)) {
      report.getWholeList().forEach(it -> set(known, it, true, false));
      report.getLackingList().forEach(it -> set(known, it, false, true));
      report.getDroppedList().forEach(it -> set(known, it, false, false));
      known.behind.addAll(report.getBehindList());
    }
    listeners.forEach(listener -> listener.accept(report));
  }

  /** Whether the node is up, is named by the route, and has all of that partition's history. */
  public boolean has(Route route, int node) {
    Reported known = byNode.get(node);
    if (known == null || !Routes.names(route, node)) {
      return false;
    }
    return known.whole.contains(route.getPartition())
        || (!known.lacking.contains(route.getPartition()) && showsWhole(route, node));
  }

  /** The same for the history from before the present leg, which is what a handoff copies. */
  public boolean hasEarlierLegs(Route route, int node) {
    Reported known = byNode.get(node);
    return has(route, node) || (known != null && known.behind.contains(route.getPartition()));
  }

  /** Whether the node is up, and has said that its replica of that partition is not whole. */
  public boolean lacks(Route route, int node) {
    Reported known = byNode.get(node);
    return known != null && known.lacking.contains(route.getPartition());
  }

  /** Whether the leg names the node's present incarnation, which so counts towards a majority. */
  public boolean isSeated(Route route, int node) {
    Reported known = byNode.get(node);
    return known != null && known.incarnation.equals(Routes.member(route.getLeg(), node));
  }

  /** Whether the node is up and has reported. */
  public boolean hears(int node) {
    return byNode.containsKey(node);
  }

  public boolean hears(Member incarnation) {
    Reported known = byNode.get(incarnation.getNode());
    return known != null && known.incarnation.equals(incarnation);
  }

  /** Rises whenever an answer about one of the topic's partitions may have changed. */
  public long version(int topic) {
    return nodesVersion + topicVersions[Math.floorMod(topic, VERSIONS)];
  }

  /** All that is known of a node that it {@link #hears}. */
  public HistoryReport completeReport(int node) {
    Reported known = byNode.get(node);
    return emptyReport(known.incarnation).toBuilder()
        .addAllWhole(known.whole)
        .addAllLacking(known.lacking)
        .addAllBehind(known.behind)
        .build();
  }

  /** The reports that make an empty table equal to this one. */
  public List<HistoryReport> completeReports() {
    return List.copyOf(byNode.keySet()).stream().map(this::completeReport).toList();
  }

  public void onReport(Consumer<HistoryReport> listener) {
    listeners.add(listener);
  }

  public void stopTelling(Consumer<HistoryReport> listener) {
    listeners.remove(listener);
  }

  /**
   * For a partition that is too new for a report, and for a node of a release that makes none. The
   * members of a released leg have proved their copies, and so had the owners that a loan has left
   * in their seats.
   */
  private boolean showsWhole(Route route, int node) {
    List<Integer> owners = route.getLoan().getOwnersList();
    return isSeated(route, node)
        && (!route.getUnreleased()
            || (owners.contains(node) && !Routes.nodes(route.getLeg()).containsAll(owners)));
  }

  private void set(Reported known, long partition, boolean whole, boolean lacking) {
    known.whole.remove(partition);
    known.lacking.remove(partition);
    known.behind.remove(partition);
    if (whole || lacking) {
      (whole ? known.whole : known.lacking).add(partition);
    }
    topicVersions[Math.floorMod(PartitionId.unpack(partition).topic(), VERSIONS)]++;
  }
}
