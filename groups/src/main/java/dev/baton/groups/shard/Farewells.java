package dev.baton.groups.shard;

import static java.util.Objects.requireNonNull;

import dev.baton.core.port.Scheduler;
import dev.baton.groups.proto.Origin;
import dev.baton.groups.request.Exchange;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;

/**
 * Keeps a KIP-848 member's old leave from evicting it after it has joined again.
 *
 * <p>Such a member keeps its id, and a leave names no epoch. So a leave that a node carries on with
 * after its client has reconnected looks like any other. One that may be old therefore waits until
 * the member has missed its heartbeats, and is dropped if one comes. That is a leave which:
 *
 * <ol>
 *   <li>came by another connection than the member's last heartbeat, or
 *   <li>is overdue, while this term is too young to have heard from the member.
 * </ol>
 */
final class Farewells {
  private static final long SILENCE_MS = 2L * Settings.KAFKA.consumerGroupHeartbeatIntervalMs();

  /** Longer than a handoff takes, so that a planned one holds up no leave. */
  private static final long OVERDUE_MS = 1_000;

  private record Name(String group, String member) {}

  private record Heard(long connection, long atMs) {}

  private record Held(
      ConsumerGroupHeartbeatRequestData leave, Runnable decide, Scheduler.Timer timer) {
    boolean isSucceededBy(ConsumerGroupHeartbeatRequestData join) {
      return leave.groupId().equals(join.groupId())
          && Objects.equals(leave.instanceId(), join.instanceId())
          && !leave.memberId().equals(join.memberId());
    }
  }

  private final Scheduler scheduler;
  private final ShardLog log;
  private final long openedMs;

  /** The members that were heard from within {@link #SILENCE_MS}, the most recent last. */
  private final SequencedMap<Name, Heard> heard = new LinkedHashMap<>();

  /** At most one for each connection, whose lane waits for the answer. */
  private final Map<Exchange, Held> waiting = new LinkedHashMap<>();

  Farewells(Scheduler scheduler, ShardLog log) {
    this.scheduler = scheduler;
    this.log = log;
    openedMs = scheduler.nowMs();
  }

  /** Notes a join or a heartbeat that was accepted. */
  void onHeard(Origin origin, ConsumerGroupHeartbeatRequestData request) {
    long nowMs = scheduler.nowMs();
    heard.putLast(nameOf(request), new Heard(origin.getConnection(), nowMs));
    while (heard.firstEntry().getValue().atMs() + SILENCE_MS < nowMs) {
      heard.pollFirstEntry();
    }
  }

  /** Runs {@code leave} now or later, or answers that the member has left and come back. */
  void admit(Exchange exchange, ConsumerGroupHeartbeatRequestData request, Runnable leave) {
    Name name = nameOf(request);
    Heard last = heard.get(name);
    Origin origin = exchange.origin();
    boolean mayBeOld =
        last == null
            ? origin.getWaitedMs() >= OVERDUE_MS
            : last.connection() != origin.getConnection();
    long silentSinceMs = last == null ? openedMs : last.atMs();
    long waitMs = silentSinceMs + SILENCE_MS - scheduler.nowMs();
    if (!mayBeOld || waitMs <= 0) {
      leave.run();
      return;
    }
    Runnable decide =
        () -> {
          requireNonNull(waiting.remove(exchange)).timer().cancel();
          Heard latest = heard.get(name);
          if (latest == null || latest.equals(last)) {
            log.step(exchange, leave);
          } else {
            log.answerProven(
                exchange,
                new ConsumerGroupHeartbeatResponseData()
                    .setMemberId(request.memberId())
                    .setMemberEpoch(request.memberEpoch()));
          }
        };
    waiting.put(exchange, new Held(request, decide, scheduler.after(waitMs, decide)));
  }

  /** A static member's next process would be refused for as long as the last one's leave waits. */
  void makeWayFor(ConsumerGroupHeartbeatRequestData request) {
    if (request.memberEpoch() == 0 && request.instanceId() != null) {
      waiting.values().stream()
          .filter(held -> held.isSucceededBy(request))
          .toList()
          .forEach(held -> held.decide().run());
    }
  }

  /** The next coordinator takes over the wait. */
  void close() {
    waiting.values().forEach(held -> held.timer().cancel());
    waiting.keySet().forEach(Exchange::handBack);
    waiting.clear();
  }

  private static Name nameOf(ConsumerGroupHeartbeatRequestData request) {
    return new Name(request.groupId(), request.memberId());
  }
}
