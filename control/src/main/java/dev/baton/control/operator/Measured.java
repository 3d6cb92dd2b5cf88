package dev.baton.control.operator;

import dev.baton.control.inquiry.LinkReport;
import dev.baton.core.peer.ClusterLink;
import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.proto.Move;
import dev.baton.core.proto.NodeCount;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.TrialResult;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/**
 * What a move's nodes have found in their trials, added up. Rates are in bytes a second, and zero
 * where nothing was tried.
 *
 * @param toTarget what the link carried beside its other traffic, and likewise {@code toSource}
 * @param linkWasFull whether the link itself was what limited {@code toTarget}
 * @param disks by target node
 * @param network what a target took from the rest of its cluster, in the mean
 * @param onOneHost whether the targets are, so that their cores were the limit of that
 * @param writes to the partitions that move, during the trial
 * @param peak the most that they took in a minute of the last day, or {@code writes}
 * @param readsPerWrite how many times the source's consumers read what is written
 * @param compressed the share of history's bytes that the link carries
 */
record Measured(
    int roundTripMs,
    long toTarget,
    long toSource,
    boolean linkWasFull,
    Map<Integer, Long> disks,
    long network,
    boolean onOneHost,
    long writes,
    long peak,
    double readsPerWrite,
    double compressed) {

  static Measured of(NodeDirectory directory, Move move, Map<Integer, NodeCount> counts) {
    Map<Integer, TrialResult> sources = resultsOf(directory.nodesOf(move.getFrom()), counts);
    Map<Integer, TrialResult> targets = resultsOf(directory.nodesOf(move.getTo()), counts);
    var disks = new TreeMap<Integer, Long>();
    targets.forEach((node, found) -> disks.put(node, found.getDiskRate()));
    disks.values().removeIf(rate -> rate == 0);
    var byMinute = new HashMap<Integer, Long>();
    counts
        .values()
        .forEach(
            count ->
                count
                    .getBytesByMinuteMap()
                    .forEach((at, bytes) -> byMinute.merge(at, bytes, Long::sum)));
    long writes = sum(sources, TrialResult::getMovingWriteRate);
    long allWrites = sum(sources, TrialResult::getWriteRate);
    long sampled = sum(sources, TrialResult::getSampledBytes);
    int roundTripMs =
        LinkReport.of(directory, move, counts).map(LinkReport::leastRoundTripMs).orElse(0);
    boolean isScarce = roundTripMs >= ClusterLink.DISTANT_MS || move.getLinkBytesPerSecond() > 0;
    return new Measured(
        roundTripMs,
        sum(targets, TrialResult::getLinkRate),
        sum(sources, TrialResult::getLinkRate),
        targets.values().stream().allMatch(it -> it.getLinkRate() > 0)
            && 2 * targets.values().stream().filter(TrialResult::getLinkWasFull).count()
                > targets.size(),
        disks,
        (long)
            targets.values().stream()
                .mapToLong(TrialResult::getNetworkRate)
                .filter(it -> it > 0)
                .average()
                .orElse(0),
        directory.nodesOf(move.getTo()).stream().map(NodeInfo::getHost).distinct().count() == 1,
        writes,
        Math.max(writes, byMinute.values().stream().mapToLong(it -> it / 60).max().orElse(0)),
        allWrites == 0 ? 0 : sum(sources, TrialResult::getReadRate) / (double) allWrites,
        sampled == 0 || !isScarce
            ? 1
            : sum(sources, TrialResult::getCompressedBytes) / (double) sampled);
  }

  boolean isDistant() {
    return roundTripMs >= ClusterLink.DISTANT_MS;
  }

  private static Map<Integer, TrialResult> resultsOf(
      List<NodeInfo> nodes, Map<Integer, NodeCount> counts) {
    var results = new TreeMap<Integer, TrialResult>();
    for (NodeInfo node : nodes) {
      results.put(
          node.getId(),
          counts.getOrDefault(node.getId(), NodeCount.getDefaultInstance()).getTried());
    }
    return results;
  }

  private static long sum(Map<Integer, TrialResult> results, ToLongFunction<TrialResult> figure) {
    return results.values().stream().mapToLong(figure).sum();
  }
}
