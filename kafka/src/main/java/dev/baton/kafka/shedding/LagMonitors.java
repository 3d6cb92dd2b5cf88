package dev.baton.kafka.shedding;

import dev.baton.kafka.wire.Client;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/**
 * Moves admin clients that keep asking about groups. librdkafka's looks a coordinator up again only
 * when it fails to connect to it with a call waiting: no answer and no close will do. So a monitor
 * that has been dismissed is turned away until its next call is due.
 *
 * <p>Any other client with the same {@link ClientName} is turned away too, from a node that leads
 * nothing.
 */
public final class LagMonitors {
  private final LongSupplier nowMs;

  /** Bounded by the connections that were dismissed in the last 12 s. */
  private final Map<ClientName, Long> turnedAwayUntilMs = new ConcurrentHashMap<>();

  LagMonitors(LongSupplier nowMs) {
    this.nowMs = nowMs;
  }

  /** For a client that has just said who it is. */
  public boolean turnsAway(Client client) {
    return !turnedAwayUntilMs.isEmpty() && turnedAwayUntilMs.containsKey(new ClientName(client));
  }

  void dismissed(Client client) {
    long spanMs = SheddingPolicy.turnAwayMs(client.profile());
    if (spanMs > 0) {
      turnedAwayUntilMs.merge(new ClientName(client), nowMs.getAsLong() + spanMs, Math::max);
    }
  }

  /** Whether any monitor may have yet to call, and find out. */
  boolean isAwaitingAny() {
    return !turnedAwayUntilMs.isEmpty();
  }

  /** For a node that has work again. */
  void forgetAll() {
    turnedAwayUntilMs.clear();
  }

  void forgetExpired() {
    turnedAwayUntilMs.values().removeIf(untilMs -> untilMs <= nowMs.getAsLong());
  }
}
