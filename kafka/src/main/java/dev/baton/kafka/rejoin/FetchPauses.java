package dev.baton.kafka.rejoin;

import dev.baton.kafka.clients.ClientProfile;
import dev.baton.kafka.wire.Client;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.LongSupplier;

/**
 * The consumers that get no records for a moment, as they are about to be made to rejoin their
 * groups. They would drop those records, or fail to commit them. Any loop may use it.
 *
 * <p>A fetch names no group, so all consumers of one address, user and client id pause together.
 */
public final class FetchPauses {
  public static final long PAUSE_MS = 1_000;

  /** Then there is a break, or many namesakes in a long move would starve each other. */
  private static final long LONGEST_PAUSE_MS = 4_000;

  private static final int MAX_NAMES = 16_384;

  private record Pause(long sinceMs, long untilMs) {}

  private final LongSupplier nowMs;

  /** By name. The oldest is first. */
  private final SequencedMap<String, Pause> pauses = new LinkedHashMap<>();

  private final List<Runnable> listeners = new ArrayList<>();

  public FetchPauses(LongSupplier nowMs) {
    this.nowMs = nowMs;
  }

  /** All that a consumer's connections have in common, on any node. */
  static String nameOf(Client client) {
    Client.Login login = client.login();
    return String.join(
        " ",
        client.addresses().getLast().getHostAddress(),
        login == null ? "" : login.user(),
        client.profile().clientId());
  }

  synchronized void onBegin(Runnable listener) {
    listeners.add(listener);
  }

  /** Only the protocol loop may call this one. */
  public synchronized void begin(String name) {
    long atMs = nowMs.getAsLong();
    Pause last = pauses.get(name);
    long sinceMs = last != null && atMs < last.untilMs() + PAUSE_MS ? last.sinceMs() : atMs;
    pauses.putLast(name, new Pause(sinceMs, Math.min(atMs + PAUSE_MS, sinceMs + LONGEST_PAUSE_MS)));
    while (pauses.size() > MAX_NAMES
        || pauses.firstEntry().getValue().untilMs() < atMs - Rejoins.AFTER_CHANGE_MS) {
      pauses.pollFirstEntry();
    }
    listeners.forEach(Runnable::run);
  }

  /** When the client's last pause ends, or ended. */
  synchronized long untilMs(Client client) {
    Pause pause = pauses.isEmpty() ? null : pauses.get(nameOf(client));
    return pause == null ? ClientProfile.NEVER : pause.untilMs();
  }
}
