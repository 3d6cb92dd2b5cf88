package dev.baton.kafka.fetch;

import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.wire.Client;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * Calls consumers back from a follower that has fallen silent, where they would wait for 30 s or
 * more. They may be fetching from no other node, so no request of theirs can be refused. But the
 * close of their idle connection to the leader makes them refresh their metadata.
 */
final class ReferredConsumers {
  private static final long CHECK_MS = 250;

  /** The refresh should also find new leaders for what the silent node has led. */
  private static final long ELECTIONS_MS = 500;

  /** Leaders take turns, or the only open connection left for the refresh would be the silent. */
  private static final long TURN_MS = 400;

  private static final int TURNS = 3;

  private final Mirror mirror;
  private final Map<Integer, Set<Client>> byFollower = new HashMap<>();

  ReferredConsumers(Mirror mirror) {
    this.mirror = mirror;
  }

  void add(Client client, int follower) {
    if (byFollower.isEmpty()) {
      mirror.scheduler().after(CHECK_MS, this::check);
    }
    byFollower.computeIfAbsent(follower, _ -> new LinkedHashSet<>()).add(client);
  }

  private void check() {
    byFollower.forEach(
        (follower, clients) -> {
          clients.removeIf(Client::isClosed);
          if (mirror.broker(follower) == null && mirror.isSilent(follower)) {
            long delayMs = ELECTIONS_MS + ownTurn() * TURN_MS;
            clients.forEach(client -> mirror.scheduler().after(delayMs, client::closeAfterAnswers));
            clients.clear();
          }
        });
    byFollower.values().removeIf(Set::isEmpty);
    if (!byFollower.isEmpty()) {
      mirror.scheduler().after(CHECK_MS, this::check);
    }
  }

  private long ownTurn() {
    int self = mirror.self().getId();
    return mirror.brokers().stream().filter(node -> node.getId() < self).count() % TURNS;
  }
}
