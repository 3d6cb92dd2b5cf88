package dev.baton.core.lineage;

import dev.baton.core.model.Timelines;
import dev.baton.core.proto.Lineage;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.NodeState;

/**
 * What speaks against one node, in the eyes of another. Both can work it out, from their lineages.
 *
 * @param departed the other's catalog has retired its cluster, or removed it
 * @param wentBack it is on a branch of a log that lost entries which the other knows to have
 *     committed
 * @param forgot its catalog is the later one, and yet lacks nodes that the other's has. No catalog
 *     drops a node, so it went on from a backup. A recovery's jumps would overrule those nodes
 */
record Standing(boolean departed, boolean wentBack, boolean forgot) {
  static final Standing CLEAR = new Standing(false, false, false);

  static Standing of(NodeInfo node, Lineage its, Lineage other) {
    Lineage.Roster own = its.getRoster();
    Lineage.Roster others = other.getRoster();
    return new Standing(
        others.getRemovedNodesList().contains(node.getId())
            || others.getRetiredClustersList().contains(node.getCluster()),
        its.getLogsList().stream().anyMatch(log -> wentBack(log, other)),
        own.getVersion() >= others.getVersion()
            && own.getEnlistedNodes() < others.getEnlistedNodes());
  }

  /** Whether the node's cluster had a quorum when it started. A disk that turns up has none. */
  static boolean isRunning(NodeState state) {
    return state.getStage() == NodeState.Stage.ADMITTED
        || state.getStage() == NodeState.Stage.SERVING;
  }

  Standing orForgot(boolean also) {
    return new Standing(departed, wentBack, forgot || also);
  }

  boolean hasLostFacts() {
    return wentBack || forgot;
  }

  /**
   * Whether this node must make way for the other. If each has retired the other, or lost what the
   * other has, only an operator can choose. An abandonment may forget nodes, and stands anyway.
   */
  boolean yieldsTo(Standing other) {
    return (departed || hasLostFacts()) && !other.departed && !other.wentBack;
  }

  /** Completes a sentence whose subject is the node. */
  String describe() {
    return wentBack
        ? "went back to snapshots, and has gone on without changes that had committed"
        : forgot
            ? "has a catalog that went back to before some nodes joined"
            : "was retired or decommissioned, and has not learnt it from its own catalog";
  }

  private static boolean wentBack(Lineage.Log log, Lineage other) {
    return other.getLogsList().stream()
        .anyMatch(it -> it.getPartition() == log.getPartition() && Timelines.wentBack(log, it));
  }
}
