package dev.baton.control.operator;

import dev.baton.core.api.MovePlan;
import dev.baton.core.proto.ClientKind;
import dev.baton.core.proto.NodeCount;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;

/** Says what a move may do to each kind of client. */
final class ClientRisks {
  private static final int MAX_KINDS = 100;

  private ClientRisks() {}

  /** The commonest first. */
  static List<MovePlan.Client> among(Collection<NodeCount> counts) {
    var merged = new LinkedHashMap<ClientKind, ClientKind>();
    for (NodeCount count : counts) {
      for (ClientKind kind : count.getClientsList()) {
        merged.merge(
            kind.toBuilder().clearConnections().clearExample().clearClientIds().build(),
            kind,
            (a, b) ->
                a.toBuilder()
                    .setConnections(a.getConnections() + b.getConnections())
                    .addAllClientIds(b.getClientIdsList())
                    .build());
      }
    }
    return merged.values().stream()
        .map(ClientRisks::describe)
        .filter(client -> !client.risk().isEmpty())
        .sorted(Comparator.comparingInt(MovePlan.Client::connections).reversed())
        .limit(MAX_KINDS)
        .toList();
  }

  private static MovePlan.Client describe(ClientKind kind) {
    var risks = new ArrayList<String>();
    if (kind.getProducesWithoutIdempotence()) {
      risks.add("no idempotence: a retry may store a message twice or out of order");
    }
    if (!kind.getCaveat().isEmpty()) {
      risks.add(kind.getCaveat());
    } else if (kind.getProducesWithoutHints()) {
      risks.add("old library: it is sent to the new leader by closing its connection");
    }
    List<String> ids = kind.getClientIdsList().stream().distinct().sorted().toList();
    return new MovePlan.Client(
        kind.getSoftware().isEmpty() ? "unnamed" : kind.getSoftware() + " " + kind.getVersion(),
        kind.getConnections(),
        kind.getExample(),
        String.join("; ", risks),
        ids.stream().limit(MovePlan.Client.MAX_IDS).toList(),
        ids.size() > MovePlan.Client.MAX_IDS);
  }
}
