package dev.baton.control.placement;

import dev.baton.core.leg.Host;
import dev.baton.core.leg.Quorum;
import dev.baton.core.model.PartitionId;
import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.proto.Move;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Unplaced;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * Holds a move back while its target is in no state to take more. The gate is worked out afresh
 * from what a node sees, and never stored, so it opens by itself when health returns. A sick source
 * closes it only by the operator's limit on waits, since that is otherwise a reason to leave.
 */
public final class HealthGate {
  /** Why no handoff starts, and what an operator can do about it. */
  public record Closure(String cause, String remedy) {}

  private HealthGate() {}

  public static Optional<Closure> check(Host host, Move move, List<Survey.Item> items) {
    NodeDirectory directory = host.directory();
    String target = move.getTo();
    IntPredicate isUp = node -> directory.participant(node, PartitionId.CATALOG) != null;
    List<Integer> nodes = directory.keepersOf(target).stream().map(NodeInfo::getId).toList();
    List<Integer> down = nodes.stream().filter(node -> !isUp.test(node)).toList();
    List<Integer> full = nodes.stream().filter(node -> isDiskLow(directory, node)).toList();
    int replicas = Math.min(Placer.DEFAULT_REPLICAS, nodes.size());
    var placer = new Placer(target, directory);
    // Placement goes round a few full disks.
    if (!full.isEmpty()
        && placer.choose(replicas, List.of(), List.of(), it -> !full.contains(it)).size()
            < replicas) {
      return closed(
          "nodes %s of %s are nearly out of disk".formatted(full, target),
          "make room on their disks, shorten retention, or move back");
    }
    if (!move.getWithKafka() && directory.nodeStatesOf(move.getFrom()).findAny().isEmpty()) {
      return closed(
          "no node of %s is within reach".formatted(move.getFrom()),
          "start its nodes, or mend the link between the clusters");
    }
    IntPredicate fit = node -> Placer.takesSeats(directory, node, PartitionId.CATALOG);
    if (!nodes.stream().allMatch(fit::test)
        && placer.choose(replicas, List.of(), List.of(), fit).size() < replicas) {
      return Optional.of(unseated(directory, target, replicas));
    }
    Optional<Closure> stranded = strandedBy(move, directory);
    if (stranded.isPresent()) {
      return stranded;
    }
    Optional<Closure> tooLong = overMaxWait(move, directory);
    if (tooLong.isPresent()) {
      return tooLong;
    }
    if (move.getIgnoresHealth()) {
      return Optional.empty();
    }
    if (down.size() > 1 && down.size() * 3 > nodes.size()) {
      return closed(
          "nodes %s, over a third of %s, are down".formatted(down, target),
          "start them, or repeat move start with --accept health");
    }
    return items.stream()
        .filter(item -> lacksQuorumOn(target, item.route(), directory))
        .findFirst()
        .flatMap(
            item ->
                closed(
                    "%s has no quorum on %s".formatted(item.name(), target),
                    "see baton status, or repeat move start with --accept health"));
  }

  public static Optional<Closure> overMaxWait(Move move, NodeDirectory directory) {
    return Stream.of(move.getFrom(), move.getTo())
        .filter(_ -> move.getMaxWaitMs() > 0)
        .flatMap(cluster -> directory.nodesOf(cluster).stream().map(NodeInfo::getId))
        .filter(
            node -> {
              NodeState state = directory.nodeState(node);
              return state != null && state.getWriteWaitMs() > move.getMaxWaitMs();
            })
        .findFirst()
        .flatMap(
            node ->
                closed(
                    "writes on node %d wait longer than the limit of %d ms"
                        .formatted(node, move.getMaxWaitMs()),
                    "see baton status, lower the load, or raise the limit with move limit --max-wait"));
  }

  /** This gate stays closed after the last handoff too, since the move is not over for them. */
  public static Optional<Closure> strandedBy(Move move, NodeDirectory directory) {
    return move.getIgnoresStranded()
        ? Optional.empty()
        : StrandedNotes.of(directory, move.getFrom());
  }

  /** Why a cluster cannot seat so many replicas. */
  public static Closure unseated(NodeDirectory directory, String cluster, int replicas) {
    List<Integer> unfit =
        directory.keepersOf(cluster).stream()
            .map(NodeInfo::getId)
            .filter(node -> !Placer.takesSeats(directory, node, PartitionId.CATALOG))
            .toList();
    boolean drained = unfit.stream().anyMatch(directory::isDraining);
    return new Closure(
        "nodes %s are %s, so %s cannot spread %s replicas over its zones"
            .formatted(unfit, drained ? "drained or down" : "down", cluster, replicas),
        (drained ? "undrain or start" : "start") + " them, or add a node to their zone");
  }

  /** What the cluster's controller has last found no room for, for that purpose. */
  public static Optional<Closure> lackOfRoom(Host host, String cluster, Unplaced.Purpose purpose) {
    return ofController(host, cluster).getUnplacedList().stream()
        .filter(it -> it.getPurpose() == purpose)
        .findFirst()
        .map(
            it ->
                new Closure(
                    PlacementTrial.describe(it, cluster),
                    "add nodes to " + cluster + ", enlarge its disks, or shorten retention"));
  }

  /** What the cluster's controller says of itself, which is nothing if there is none. */
  public static NodeState ofController(Host host, String cluster) {
    Route control = host.routes().get(PartitionId.control(cluster));
    NodeState state = control == null ? null : host.directory().nodeState(control.getLeader());
    return state == null ? NodeState.getDefaultInstance() : state;
  }

  public static boolean isDiskLow(NodeDirectory directory, int node) {
    NodeState nodeState = directory.nodeState(node);
    return nodeState != null && nodeState.getDiskLow();
  }

  public static boolean lacksQuorumOn(String cluster, Route route, NodeDirectory directory) {
    return route.getLeg().getCluster().equals(cluster)
        && !route.getDeleted()
        && !Quorum.isUp(route.getLeg(), directory);
  }

  private static Optional<Closure> closed(String cause, String remedy) {
    return Optional.of(new Closure(cause, remedy));
  }
}
