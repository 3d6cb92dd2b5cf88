package dev.baton.kafka.shedding;

import static java.util.stream.Collectors.groupingBy;

import dev.baton.core.port.Scheduler;
import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.wire.Client;
import dev.baton.kafka.wire.Clients;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Waits until this loop has passed on the batches without sequence numbers that have reached its
 * sockets, so that the node can tell a new leader that none is left here. A client that streams
 * always has bytes unread, so only those are waited for that may be the producer in question.
 */
public final class UnreadWrites {
  /** Sockets are polled between two timers. Questions that come meanwhile share the next round. */
  private static final long TURN_MS = 2;

  private final Mirror broker;
  private final Scheduler scheduler;
  private final Clients clients;
  private Map<Integer, List<Runnable>> asked = new HashMap<>();

  public UnreadWrites(Mirror broker, Clients clients) {
    this.broker = broker;
    this.scheduler = broker.scheduler();
    this.clients = clients;
  }

  /** The same for all of a producer's connections. Their addresses may differ. */
  static int writerOf(Client client) {
    return client.profile().clientId().hashCode();
  }

  /** {@code done} runs on the protocol loop, behind those batches. */
  public void await(int writer, Runnable done) {
    if (asked.isEmpty()) {
      scheduler.after(TURN_MS, this::startRound);
    }
    asked.computeIfAbsent(writer, _ -> new ArrayList<>()).add(done);
  }

  private void startRound() {
    Map<Integer, List<Runnable>> round = asked;
    asked = new HashMap<>();
    long untilMs = scheduler.nowMs() + ProducerTraffic.CONFIRMATION_MS;
    scheduler.after(
        TURN_MS,
        () -> {
          Map<Integer, List<Client>> behind =
              clients.all().stream()
                  .filter(UnreadWrites::mayHaveUnread)
                  .collect(groupingBy(UnreadWrites::writerOf));
          round.forEach(
              (writer, done) -> check(behind.getOrDefault(writer, List.of()), untilMs, done));
        });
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
