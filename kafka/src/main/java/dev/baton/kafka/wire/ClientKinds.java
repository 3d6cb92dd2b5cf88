package dev.baton.kafka.wire;

import dev.baton.core.proto.ClientKind;
import dev.baton.kafka.clients.ClientProfile;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** Sorts a node's connections by their library and by how they produce. */
public final class ClientKinds {
  private static final int MAX_KINDS = 200;
  private static final int MAX_TEXT_LENGTH = 60;
  private static final Pattern UNPRINTABLE = Pattern.compile("[^ -~]");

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

  /** A client's text, made fit to keep and to print. */
  public static String printable(String text) {
    return UNPRINTABLE
        .matcher(text.substring(0, Math.min(text.length(), MAX_TEXT_LENGTH)))
        .replaceAll("?");
  }
}
