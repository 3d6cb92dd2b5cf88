package dev.baton.control.move;

import dev.baton.control.placement.HealthGate.Closure;
import dev.baton.core.model.BatchLimit;
import dev.baton.core.model.Routes;
import dev.baton.core.model.Sizes;
import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.proto.HeapCount;
import dev.baton.core.proto.Move;
import dev.baton.core.proto.NodeCount;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.Route;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Whether the heaps of a move's target can carry what it has yet to take. A member must hold its
 * partition's whole state, and limits refuse only growth, so this is the only time to say no.
 */
public final class TargetHeap {
  /** The rest is for requests, replication and checkpoints. */
  private static final double STATE_SHARE = 0.5;

  /** A node may be fuller than that within its limits, and must be able to move to its like. */
  private static final double STATE_SHARE_OF_AN_EQUAL = 0.75;

  /** A snapshot is in the heap several times over, as it arrives and is saved. */
  private static final double PARTITION_SHARE = 0.125;

  private final List<NodeInfo> targets;
  private final List<HeapCount> sources;
  private final long silentSources;
  private final Map<Integer, NodeCount> counts;

  public TargetHeap(NodeDirectory directory, Move move, Map<Integer, NodeCount> counts) {
    this.counts = counts;
    targets = directory.keepersOf(move.getTo());
    sources =
        directory.nodesOf(move.getFrom()).stream()
            .filter(this::hasCounted)
            .map(this::countOf)
            .toList();
    silentSources =
        directory.nodesOf(move.getFrom()).stream()
            .filter(node -> !hasCounted(node) && directory.isUp(node.getId()))
            .count();
  }

  /** False if either cluster is silent. */
  public boolean isKnown() {
    return !sources.isEmpty() && targets.stream().anyMatch(this::hasCounted);
  }

  /** Whether no member has weighed the partition yet, though one is in reach. */
  static boolean awaitsCount(
      NodeDirectory directory, Move move, Map<Integer, NodeCount> counts, Route route) {
    List<Integer> members = Routes.nodes(route.getLeg());
    return route.getLeg().getCluster().equals(move.getFrom())
        && members.stream().noneMatch(counts::containsKey)
        && members.stream().anyMatch(directory::isUp);
  }

  public Optional<Closure> shortage() {
    var shares = new TargetShares(targets);
    long bytes = unsentBytes();
    return targets.stream()
        .filter(this::hasCounted)
        .flatMap(node -> shortage(node, shares.of(node, bytes)).stream())
        .findFirst();
  }

  /**
   * The part of its even share that any target could take on top of that without closing the gate.
   * It is the same however unevenly the seats have been given so far.
   */
  double spareShare() {
    List<NodeInfo> counted = targets.stream().filter(this::hasCounted).toList();
    double meanBytes =
        counted.stream().mapToLong(it -> countOf(it).getStateBytes()).average().orElse(0);
    long allBytes = Math.round(meanBytes * targets.size()) + unsentBytes();
    var shares = new TargetShares(targets);
    return counted.stream()
        .mapToDouble(node -> roomBytes(node) / Math.max(1, shares.of(node, allBytes)) - 1)
        .min()
        .orElse(Double.POSITIVE_INFINITY);
  }

  private long unsentBytes() {
    long counted = sources.stream().mapToLong(HeapCount::getUnsentReplicaBytes).sum();
    // A node that gave no count is taken to lead as much as the others.
    return counted + counted * silentSources / Math.max(1, sources.size());
  }

  private double roomBytes(NodeInfo node) {
    long heapBytes = countOf(node).getHeapBytes();
    boolean isEqual =
        targets.size() >= sources.size() + silentSources
            && sources.stream().allMatch(it -> it.getHeapBytes() <= heapBytes);
    return heapBytes * (isEqual ? STATE_SHARE_OF_AN_EQUAL : STATE_SHARE);
  }

  private Optional<Closure> shortage(NodeInfo node, long shareBytes) {
    long heapBytes = countOf(node).getHeapBytes();
    for (HeapCount source : sources) {
      if (source.getHeapBytes() <= heapBytes) {
        continue;
      }
      if (source.getLargestScheduled() > BatchLimit.of(heapBytes)) {
        return closed(
            "%s has a scheduled message of %d bytes or more, and the heap of node %d is too small for more than %d"
                .formatted(
                    source.getPartitionOfLargestScheduled(),
                    source.getLargestScheduled(),
                    node.getId(),
                    BatchLimit.of(heapBytes)),
            "wait until it and those before it are delivered");
      }
      if (source.getLargestBatch() > BatchLimit.of(heapBytes)) {
        return closed(
            "%s takes batches of %d bytes, and the heap of node %d is too small for more than %d"
                .formatted(
                    source.getTopicOfLargestBatch(),
                    source.getLargestBatch(),
                    node.getId(),
                    BatchLimit.of(heapBytes)),
            "lower the topic's max.message.bytes");
      }
      if (source.getLargestStateBytes() > heapBytes * PARTITION_SHARE) {
        return closed(
            need(
                source.getPartitionOfLargestState(),
                source.getLargestStateBytes(),
                node,
                heapBytes * PARTITION_SHARE),
            "delete unused groups");
      }
    }
    long bytes = countOf(node).getStateBytes() + shareBytes;
    double roomBytes = roomBytes(node);
    return shareBytes > 0 && bytes > roomBytes
        ? closed(need("its partitions", bytes, node, roomBytes), "add nodes")
        : Optional.empty();
  }

  private static String need(String what, long bytes, NodeInfo node, double roomBytes) {
    return "node %d needs %s of heap for the state of %s, and has room for %s"
        .formatted(node.getId(), Sizes.text(bytes), what, Sizes.text((long) roomBytes));
  }

  private static Optional<Closure> closed(String cause, String otherRemedy) {
    return Optional.of(
        new Closure(cause, "give the target's nodes larger heaps, or " + otherRemedy));
  }

  private boolean hasCounted(NodeInfo node) {
    return countOf(node).getHeapBytes() > 0;
  }

  private HeapCount countOf(NodeInfo node) {
    return counts.getOrDefault(node.getId(), NodeCount.getDefaultInstance()).getHeap();
  }
}
