package dev.baton.kafka.shedding;

import dev.baton.core.port.Scheduler;
import dev.baton.kafka.clients.ClientLibrary.Trait;
import dev.baton.kafka.clients.ClientProfile;
import dev.baton.kafka.wire.Client;
import java.net.InetAddress;
import java.util.Map;

/**
 * Wakes a kafka-python producer that has connected again before its throttle was over. It has no
 * timer for a throttle's end, so unless its application sends more, it sleeps until its batches
 * expire. A prompt wakes it. A close would too, but a busy one starts to send just then, and queues
 * what crosses a close again in reverse. It may have sent nothing, so it is known only by its
 * address.
 */
public final class EarlyReconnects {
  private static final long RECONNECTS_WITHIN_MS = 3_000;

  /** Longer than what was left of the throttle. */
  private static final long SILENCE_MS = 500;

  private final Scheduler scheduler;

  /** The producers that were closed in the last {@code RECONNECTS_WITHIN_MS}, by address. */
  private final Map<InetAddress, Integer> expected;

  public EarlyReconnects(Scheduler scheduler, SharedByLoops shared) {
    this.expected = shared.expectedBack;
    this.scheduler = scheduler;
  }

  public void closedInThrottle(Client client) {
    InetAddress address = client.address();
    expected.merge(address, 1, Integer::sum);
    scheduler.after(
        RECONNECTS_WITHIN_MS,
        () -> expected.computeIfPresent(address, (_, count) -> count == 1 ? null : count - 1));
  }

  public void connected(Client client) {
    if (expected.containsKey(client.address())) {
      scheduler.after(SILENCE_MS, () -> promptIfSilent(client));
    }
  }

  private void promptIfSilent(Client client) {
    ClientProfile profile = client.profile();
    boolean mayBeIt = profile.has(Trait.UNRECOGNIZED) || profile.has(Trait.SURVIVES_CLOSE_IN_PAUSE);
    if (!mayBeIt
        || client.prompts() > 0
        || client.isClosed()
        || profile.servedAtMs() != ClientProfile.NEVER) {
      return;
    }
    if (client.quietMs() >= SILENCE_MS) {
      client.promptIfQuiet();
    } else if (client.ageMs() < RECONNECTS_WITHIN_MS) {
      scheduler.after(SILENCE_MS - client.quietMs(), () -> promptIfSilent(client));
    }
  }
}
