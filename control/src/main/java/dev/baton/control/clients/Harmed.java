package dev.baton.control.clients;

import static java.util.stream.Collectors.joining;

import dev.baton.core.proto.ClientRecord;
import dev.baton.core.proto.ClientRisk;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/** The clients that one step would harm, for the line that refuses it. */
final class Harmed {
  private static final int MAX_NAMED = 200;
  private static final int MAX_GROUPS = 3;

  private final Map<ClientRisk, SortedSet<String>> names = new EnumMap<>(ClientRisk.class);
  private int count;

  void add(RealmClient client, Set<ClientRisk> harms) {
    if (!harms.isEmpty() && count++ < MAX_NAMED) {
      harms.forEach(it -> names.computeIfAbsent(it, _ -> new TreeSet<>()).add(name(client, it)));
    }
  }

  boolean isEmpty() {
    return count == 0;
  }

  /** {@code step} is a verb, such as "drain". */
  String refusal(String step) {
    return refusal("this would harm " + this, step);
  }

  static String refusal(String cause, String step) {
    return "%s; to %s anyway, add --accept clients".formatted(cause, step);
  }

  @Override
  public String toString() {
    String named =
        names.entrySet().stream()
            .map(it -> String.join(", ", it.getValue()) + " (" + Risks.describe(it.getKey()) + ")")
            .collect(joining("; "));
    String more =
        count > MAX_NAMED
            ? "; and %d more, which 'baton clients --at-risk' lists".formatted(count - MAX_NAMED)
            : "";
    return (count == 1 ? "1 client: " : count + " clients: ") + named + more;
  }

  /** Applications that keep their library's default id differ only in their groups. */
  private static String name(RealmClient client, ClientRisk harm) {
    List<String> groups =
        client
            .records()
            .filter(it -> it.getRisksList().contains(harm) && !it.getGroup().isEmpty())
            .map(ClientRecord::getGroup)
            .distinct()
            .sorted()
            .toList();
    String shown = groups.stream().limit(MAX_GROUPS).collect(joining("\" and \""));
    return client.name()
        + (groups.isEmpty() ? "" : " in group \"" + shown + "\"")
        + (groups.size() > MAX_GROUPS ? " and " + (groups.size() - MAX_GROUPS) + " more" : "");
  }
}
