package dev.baton.cli.operate;

import static java.util.stream.Collectors.joining;

import dev.baton.cli.console.Table;
import dev.baton.core.api.ClientStatus;
import dev.baton.core.model.Listeners;
import dev.baton.core.model.Sizes;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;

/** A list of clients, for people. */
public final class ClientsText {
  private static final int TOPICS_SHOWN = 3;

  private ClientsText() {}

  /** Each row names its risks, and their meanings follow the table. */
  public static String of(List<ClientStatus> clients, long nowMs) {
    if (clients.isEmpty()) {
      return "No such client has been seen.";
    }
    var table =
        new Table(
            "CLIENT",
            "USER",
            "HOST",
            "LISTENER",
            "LIBRARY",
            "TOPICS",
            "WRITES/S",
            "READS/S",
            "CONNECTIONS",
            "LAST SEEN",
            "RISKS");
    var risks = new TreeSet<String>();
    for (ClientStatus client : clients) {
      risks.addAll(client.risks());
      table.add(
          orDash(client.clientId()),
          orDash(client.user()),
          client.host(),
          // Nodes before 0.7.0 leave it out.
          Objects.requireNonNullElse(client.listener(), Listeners.DEFAULT),
          client.library(),
          orDash(topics(client)),
          client.messagesPerSecond(),
          Sizes.text(client.readBytesPerSecond()),
          client.connections(),
          client.lastSeenMs().entrySet().stream()
              .map(it -> it.getKey() + " " + ago(nowMs - it.getValue()))
              .collect(joining(", ")),
          client.risks().stream().map(risk -> risk.split(":", 2)[0]).collect(joining(", ")));
    }
    return table + (risks.isEmpty() ? "" : "\n\n" + String.join("\n", risks));
  }

  private static String topics(ClientStatus client) {
    boolean more = client.topics().size() > TOPICS_SHOWN;
    return client.topics().stream().limit(TOPICS_SHOWN).collect(joining(","))
        + (more ? ",..." : "");
  }

  private static String ago(long ms) {
    return ms < 2_000 ? "now" : MoveText.time(ms / 1_000) + " ago";
  }

  private static String orDash(String text) {
    return text.isEmpty() ? "-" : text;
  }
}
