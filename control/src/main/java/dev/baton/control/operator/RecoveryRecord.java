package dev.baton.control.operator;

import dev.baton.core.api.RecoveryPlan;
import dev.baton.core.call.Calls;
import dev.baton.core.catalog.CatalogCopy;
import dev.baton.core.leg.Host;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.OperatorAction;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Writes down what a round has recovered: all of it in the log, and a summary in the audit trail.
 */
record RecoveryRecord(Host host, Calls calls, CatalogCopy catalog) {
  /** The trail is kept in every node's memory. */
  private static final int MAX_NAMED = 8;

  private static final long RETRY_MS = 500;

  void write(List<RecoveryPlan.Partition> recovered) {
    if (recovered.isEmpty()) {
      return;
    }
    for (RecoveryPlan.Partition it : recovered) {
      String source = it.node() == 0 ? "with no copy" : "from the copy on node " + it.node();
      host.observer()
          .warn("recovered " + it.partition() + " " + source + "; at risk: " + it.atRisk());
    }
    String named =
        recovered.stream()
            .sorted(Comparator.comparing(it -> it.atRiskFrom() < 0))
            .limit(MAX_NAMED)
            .map(
                it -> it.partition() + (it.atRiskFrom() < 0 ? "" : " at offset " + it.atRiskFrom()))
            .collect(Collectors.joining(", "));
    int others = recovered.size() - MAX_NAMED;
    save(
        OperatorAction.newBuilder()
            .setId(host.random().nextLong())
            .setOperator("(node " + host.node() + ")")
            .setRequest("recovered")
            .setBody(others > 0 ? named + " and " + others + " more" : named)
            .setOutcome(OperatorAction.Outcome.DONE)
            .build());
  }

  /** The catalog may be the next to be recovered. A repeat has the same id, so it adds nothing. */
  private void save(OperatorAction action) {
    new NodeAudit(host, calls, catalog)
        .save(
            action,
            reply -> {
              if (!Replies.isOk(reply)) {
                host.scheduler().after(RETRY_MS, () -> save(action));
              }
            });
  }
}
