package dev.baton.control.operator;

import static java.util.Objects.requireNonNull;

import dev.baton.control.inquiry.Inquiries;
import dev.baton.control.salvage.Inventory;
import dev.baton.core.catalog.CatalogCopy;
import dev.baton.core.leg.Host;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.Finding;
import dev.baton.core.proto.Holdings;
import dev.baton.core.proto.Holdings.Copy;
import dev.baton.core.proto.Inquiry;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * {@code recover} and {@code abandon} go by the asked node's copy of the catalog, which nobody may
 * be feeding. An old copy leaves topics out of the list of losses. One that lacks a whole cluster
 * would also leave that cluster's copies out of the choice. So such a node names a better one.
 */
record CatalogReferral(Host host, CatalogCopy catalog, Inquiries inquiries) {
  /** A round that acts works from the best copies of the clusters that it knows. */
  void unlessBehind(boolean acts, Consumer<Reply> failed, Runnable round) {
    if (host.directory().nodeState().getStage() == NodeState.Stage.RETIRED) {
      failed.accept(notYet("node " + host.node() + " is retired; ask a node that serves"));
      return;
    }
    List<NodeInfo> running = host.directory().nodes().stream().filter(this::takesPart).toList();
    List<Integer> strangers =
        running.stream().filter(this::isOfUnknownCluster).map(NodeInfo::getId).toList();
    if (acts && strangers.isEmpty()) {
      round.run();
      return;
    }
    inquiries.poll(
        running.stream().map(NodeInfo::getId).toList(),
        Inquiry.newBuilder().setHoldings(HoldingsPoll.newRound(host, /* acts= */ false)),
        HoldingsPoll.PATIENCE_MS,
        findings -> {
          List<Integer> silent =
              strangers.stream().filter(it -> !findings.containsKey(it)).toList();
          Reply verdict = silent.isEmpty() ? compare(findings) : HoldingsPoll.waitFor(silent);
          Replies.then(_ -> round.run(), failed).accept(verdict);
        });
  }

  private boolean takesPart(NodeInfo node) {
    NodeState state = host.directory().nodeState(node.getId());
    return state != null
        && state.getStage() != NodeState.Stage.RETIRED
        && state.getRealmId() == catalog.realmId();
  }

  private boolean isOfUnknownCluster(NodeInfo node) {
    return catalog.content().clusters().stream()
        .noneMatch(it -> it.getName().equals(node.getCluster()));
  }

  private Reply compare(Map<Integer, Finding> findings) {
    var holdings = new TreeMap<Integer, Holdings>();
    findings.forEach((node, finding) -> holdings.put(node, finding.getHoldings()));
    var inventory = new Inventory(holdings, host);
    for (Copy own : inventory.copies(PartitionId.CATALOG)) {
      Copy best = inventory.best(PartitionId.CATALOG).orElseThrow();
      if (own.getNode() == host.node() && !own.getLast().equals(best.getLast())) {
        String address = requireNonNull(host.directory().info(best.getNode())).getAdminAddress();
        return notYet(
            "node %d has a later copy of the catalog: ask %s".formatted(best.getNode(), address));
      }
    }
    return Replies.OK;
  }

  private static Reply notYet(String reason) {
    return Replies.of(Status.NOT_YET, reason);
  }
}
