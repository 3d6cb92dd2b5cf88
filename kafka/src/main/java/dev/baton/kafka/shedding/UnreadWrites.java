package dev.baton.kafka.shedding;

import dev.baton.core.port.Scheduler;
import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.wire.Client;
import dev.baton.kafka.wire.Clients;
import java.util.ArrayList;
import java.util.List;

/**
 * Waits until this loop has passed on the batches without sequence numbers that have reached its
 * sockets, so that the node can tell a new leader that none is left here.
 */
public final class UnreadWrites {
  /** Sockets are polled between two timers. Questions that come meanwhile share the next round. */
  private static final long TURN_MS = 2;

  private final Mirror broker;
  private final Scheduler scheduler;
  private final Clients clients;
  private List<Runnable> asked = new ArrayList<>();

  public UnreadWrites(Mirror broker, Clients clients) {
    this.broker = broker;
    this.scheduler = broker.scheduler();
    this.clients = clients;
  }

  /** {@code done} runs on the protocol loop, behind those batches. */
  public void await(Runnable done) {
    asked.add(done);
    if (asked.size() == 1) {
      scheduler.after(TURN_MS, this::startRound);
    }
  }

  private void startRound() {
    List<Runnable> round = asked;
    asked = new ArrayList<>();
    long untilMs = scheduler.nowMs() + ProducerTraffic.CONFIRMATION_MS;
    scheduler.after(TURN_MS, () -> check(List.copyOf(clients.all()), untilMs, round));
  }

  private void check(List<Client> candidates, long untilMs, List<Runnable> round) {
    List<Client> behind = candidates.stream().filter(UnreadWrites::mayHaveUnread).toList();
    if (behind.isEmpty() || scheduler.nowMs() >= untilMs) {
      // Requests that have been read are yet to reach their handlers.
      scheduler.after(TURN_MS, () -> broker.ask((_, _) -> round.forEach(Runnable::run), _ -> {}));
    } else {
      scheduler.after(TURN_MS, () -> check(behind, untilMs, round));
    }
  }

  private static boolean mayHaveUnread(Client client) {
    return !client.isClosed() && !client.profile().isIdempotentProducer() && client.hasBacklog();
  }
}
