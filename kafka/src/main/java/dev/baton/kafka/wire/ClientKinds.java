package dev.baton.kafka.wire;

import dev.baton.core.proto.ClientKind;
import dev.baton.kafka.clients.ClientProfile;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Sorts a node's connections by their library and by how they produce. */
public final class ClientKinds {
  private static final int MAX_KINDS = 200;

  private final Map<ClientKind, ClientKind.Builder> kinds = new LinkedHashMap<>();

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
        ClientKind.Builder counted =
            kinds.computeIfAbsent(kind, it -> it.toBuilder().setExample(client.describe()));
        counted.setConnections(counted.getConnections() + 1);
      }
    }
  }

  public List<ClientKind> list() {
    return kinds.values().stream().map(ClientKind.Builder::build).toList();
  }
}
