package dev.baton.kafka.shedding;

import dev.baton.kafka.wire.Client;
import dev.baton.kafka.wire.Usage;
import java.net.InetAddress;
import java.util.HashMap;
import java.util.Map;

/**
 * Wakes a kafka-python producer that has connected again before its pause was over. It has no timer
 * for the end of a pause, so unless its application sends more, it sleeps until its batches expire.
 * A second close wakes it. It may have sent nothing by then, so it is known only by its address.
 */
final class Sleepers {
  private static final long RECONNECTS_WITHIN_MS = 3_000;

  /** Longer than what was left of the pause. */
  private static final long SILENCE_MS = 500;

  /** Bounded by the connections that were closed in the last {@code RECONNECTS_WITHIN_MS}. */
  private final Map<InetAddress, Long> expectedUntilMs = new HashMap<>();

  void closedInPause(Client client, long nowMs) {
    expectedUntilMs.put(client.address(), nowMs + RECONNECTS_WITHIN_MS);
  }

  boolean mayBeAsleep(Client client) {
    Usage usage = client.usage();
    return expectedUntilMs.containsKey(client.address())
        && client.ageMs() < RECONNECTS_WITHIN_MS
        && client.quietMs() > SILENCE_MS
        && usage.servedAtMs == Usage.NEVER
        && (usage.software.isEmpty() || usage.software.equals("kafka-python"));
  }

  void forgetExpired(long nowMs) {
    expectedUntilMs.values().removeIf(untilMs -> untilMs <= nowMs);
  }
}
