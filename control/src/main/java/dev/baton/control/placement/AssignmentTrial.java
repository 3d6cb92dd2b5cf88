package dev.baton.control.placement;

import dev.baton.core.model.Assignments;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.model.Sizes;
import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.proto.NodeInfo;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Holds the nodes that an operator names for a partition to the rules of Baton's own choices. */
public record AssignmentTrial(NodeDirectory directory, Placer placer) {
  /** All the partition's nodes, beginning with those that were named, or else why not. */
  public record Verdict(List<Integer> nodes, @Nullable String objection) {
    public static Verdict refusal(String objection) {
      return new Verdict(List.of(), objection);
    }
  }

  private static final PartitionId ANY_DATA = new PartitionId(PartitionId.FIRST_USER_TOPIC, 0);

  public Verdict ofNew(List<Integer> named) {
    Verdict verdict = complete(named, List.of(), _ -> true);
    if (verdict.objection == null) {
      placer.seat(verdict.nodes, named.getFirst());
    }
    return verdict;
  }

  /**
   * The placer must have counted the partition. It counts it on its new nodes from now on. A disk
   * whose report is late is no objection, as the controller waits for it.
   */
  public Verdict of(Survey.Item item, List<Integer> named) {
    List<Integer> members = Routes.nodes(item.route().getLeg());
    Verdict verdict = complete(named, members, node -> !placer.lacksRoom(node, item));
    for (int node : verdict.nodes) {
      if (placer.lacksRoom(node, item)) {
        return Verdict.refusal(
            "the disk of node %d has no room for another %s"
                .formatted(node, Sizes.text(placer.bytes(item))));
      }
    }
    if (verdict.objection == null) {
      placer.reassign(item.route(), verdict.nodes, named.getFirst());
    }
    return verdict;
  }

  static boolean takesSeats(NodeDirectory directory, int node) {
    return Placer.takesSeats(directory, node, ANY_DATA) && !directory.duties().isLeaving(node);
  }

  private Verdict complete(List<Integer> named, List<Integer> members, IntPredicate hasRoom) {
    for (int node : named) {
      String objection = objectionTo(node, members.contains(node));
      if (objection != null) {
        return Verdict.refusal(objection);
      }
    }
    int count = placer.replicas(ANY_DATA, named.size());
    IntPredicate fit =
        it -> members.contains(it) || (takesSeats(directory, it) && hasRoom.test(it));
    List<Integer> nodes = placer.choose(count, named, members, fit);
    if (nodes.size() < count) {
      return Verdict.refusal(
          "Baton keeps %d copies, and too few nodes can take one beside %s"
              .formatted(count, named));
    }
    Spread spread = placer.spread();
    if (!Assignments.areSame(nodes, members)
        && spread.isCrowded(nodes)
        && spread.isBetterSpread(placer.choose(count, List.of(), nodes, _ -> true), nodes)) {
      return Verdict.refusal(
          "nodes %s share a zone or a host, and the cluster has enough of those to spread the copies"
              .formatted(named));
    }
    return new Verdict(nodes, null);
  }

  private @Nullable String objectionTo(int node, boolean isMember) {
    NodeInfo info = directory.info(node);
    if (info == null) {
      return "the realm has no node " + node;
    }
    if (!info.getCluster().equals(placer.cluster())) {
      return "node %d is of cluster %s, and only 'baton move' takes a partition there from %s"
          .formatted(node, info.getCluster(), placer.cluster());
    }
    if (directory.duties().isLeaving(node)) {
      return "node " + node + " is being decommissioned";
    }
    return isMember || takesSeats(directory, node) ? null : "node " + node + " is down or drained";
  }
}
