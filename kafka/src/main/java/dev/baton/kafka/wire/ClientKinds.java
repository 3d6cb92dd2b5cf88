package dev.baton.kafka.wire;

import dev.baton.core.api.MovePlan;
import dev.baton.core.proto.ClientKind;
import dev.baton.kafka.clients.ClientProfile;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;

/** Sorts a node's connections by their library and by how they produce. */
public final class ClientKinds {
  private static final int MAX_KINDS = 200;

  private final Map<ClientKind, Tally> kinds = new LinkedHashMap<>();

  private record Tally(ClientKind.Builder kind, TreeSet<String> ids) {
    void count(Client client) {
      kind.setConnections(kind.getConnections() + 1);
      ids.add(client.printableId());
      // One id past the limit tells the plan that its list is incomplete.
      if (ids.size() > MovePlan.Client.MAX_IDS + 1) {
        ids.pollLast();
      }
    }

    ClientKind build() {
      return kind.clone().addAllClientIds(ids).build();
    }
  }

  /** Clients choose their own names, so beyond a limit they are counted as "other". */
  public void add(Clients clients) {
    for (Client client : clients.all()) {
      ClientProfile profile = client.profile();
      if (profile.isPastHandshake()) {
        ClientKind kind =
            ClientKind.newBuilder()
                .setSoftware(profile.software())
                .setVersion(profile.softwareVersion())
                .setProducesWithoutIdempotence(profile.hasProducedWithoutIdempotence())
                .setProducesWithoutHints(profile.hasProducedWithoutHints())
                .setCaveat(profile.library().caveat())
                .build();
        if (kinds.size() >= MAX_KINDS && !kinds.containsKey(kind)) {
          kind = kind.toBuilder().setSoftware("other").clearVersion().build();
        }
        kinds
            .computeIfAbsent(
                kind,
                it -> new Tally(it.toBuilder().setExample(client.describe()), new TreeSet<>()))
            .count(client);
      }
    }
  }

  public List<ClientKind> list() {
    return kinds.values().stream().map(Tally::build).toList();
  }
}
