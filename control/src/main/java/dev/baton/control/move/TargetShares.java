package dev.baton.control.move;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingDouble;

import dev.baton.core.proto.NodeInfo;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/** How the bytes of all of a move's new replicas would fall on its target's nodes. */
public final class TargetShares {
  public static final int ZONES_OF_A_LEG = 3;

  private final ToLongFunction<NodeInfo> weight;
  private final Map<String, Double> zoneWeights;
  private final double allWeights;

  /** Each node takes as much as any other of its zone. */
  public TargetShares(List<NodeInfo> targets) {
    this(targets, _ -> 1);
  }

  /** Each takes in proportion to its weight, which is above zero. */
  public TargetShares(List<NodeInfo> targets, ToLongFunction<NodeInfo> weight) {
    this.weight = weight;
    zoneWeights =
        targets.stream().collect(groupingBy(NodeInfo::getZone, summingDouble(weight::applyAsLong)));
    allWeights = targets.stream().mapToDouble(weight::applyAsLong).sum();
  }

  public int zones() {
    return zoneWeights.size();
  }

  /** With up to three zones each takes an equal part, however few its nodes. */
  public long of(NodeInfo node, long bytes) {
    double inZone = zoneWeights.getOrDefault(node.getZone(), 1.0);
    return part(node, bytes, zones() <= ZONES_OF_A_LEG ? zones() * inZone : allWeights);
  }

  /** A zone that is down keeps its share, unless there are zones to spare. */
  public long withAZoneDown(NodeInfo node, long bytes) {
    return zones() <= ZONES_OF_A_LEG
        ? of(node, bytes)
        : part(node, bytes, allWeights - Collections.max(zoneWeights.values()));
  }

  private long part(NodeInfo node, long bytes, double ofWeights) {
    return Math.round(bytes * (weight.applyAsLong(node) / ofWeights));
  }
}
