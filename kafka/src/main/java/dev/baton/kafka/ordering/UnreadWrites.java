package dev.baton.kafka.ordering;

import static java.util.stream.Collectors.groupingBy;

import dev.baton.core.call.UnsequencedWrites;
import dev.baton.core.model.BarrierRequest.AwaitEarlierWrites;
import dev.baton.core.model.PartitionId;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.Route;
import dev.baton.kafka.clients.ClientLibrary.Trait;
import dev.baton.kafka.clients.ClientProfile;
import dev.baton.kafka.memory.Limits;
import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.wire.Client;
import dev.baton.kafka.wire.Clients;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/**
 * Waits until this loop has passed on the batches without sequence numbers that have reached its
 * sockets, so that the node can tell a new leader that none is left here. A client that streams
 * always has bytes unread, so only those are waited for that may be the producer in question.
 *
 * <p>What that producer has sent may also be in the network still, so its connections first get the
 * time for a round trip and a packet that is sent again. And it may be far behind, as when its
 * link, this node's disk or recompression cannot keep up. Its backlog is then awaited for nearly as
 * long as the producer awaits the new leader's answer.
 */
public final class UnreadWrites {
  /** Sockets are polled between two timers. Questions that come meanwhile share the next round. */
  private static final long TURN_MS = 2;

  /**
   * For a stream that is probably another producer's. This counts turns, so that a stall of this
   * node does not use it up.
   */
  private static final long DOUBTFUL_CHECKS = ProducerTraffic.CONFIRMATION_MS / TURN_MS;

  /** A claim can cost a system call for each question and each connection with its client id. */
  private static final long TURNS_PER_CLAIM = 25;

  /** Within the 30 s for which libraries other than librdkafka await an answer. */
  private static final long BACKLOG_MS = 25_000;

  /** No backlog is larger: what may be in flight, and Linux's buffers at both ends. */
  private static final long BACKLOG_BYTES = Limits.CONNECTION_BYTES_IN_FLIGHT + (40L << 20);

  /** Linux sends a lost packet again after 200 ms. */
  static final long RESEND_MS = 250;

  /** A measurement can be far too high, and writes may stall for only 3 s. */
  private static final long LONGEST_ROUND_TRIP_MS = 500;

  /**
   * @param isLate whether the partition left so long ago that only a connection which is still
   *     being forwarded can have a batch for it on its way
   */
  private record Asker(
      int writer, int topic, boolean knownForLong, boolean isLate, OptionalLong turnedAtMs) {}

  private record Waiter(Leftovers.Stay stay, Runnable done) {}

  /** What one connection had sent when a question came. */
  private final class Backlog {
    final Client client;
    final Asker asker;
    final List<Waiter> waiters;
    final long finishedBytesAtMost;
    final long untilMs;
    long checksLeft = DOUBTFUL_CHECKS;
    long turnsBehind;
    long turnsAwaited;
    long settledAtMs = ClientProfile.NEVER;

    Backlog(Client client, Asker asker, List<Waiter> waiters) {
      this.client = client;
      this.asker = asker;
      this.waiters = waiters;
      finishedBytesAtMost = client.finishedBytes() + BACKLOG_BYTES;
      long longestMs =
          ProducerTraffic.waitsAddUp(client) ? UnsequencedWrites.LONGEST_BACKLOG_MS : BACKLOG_MS;
      untilMs = scheduler.nowMs() + longestMs - ProducerTraffic.CONFIRMATION_MS;
    }

    /** Is asked once in each turn. */
    boolean isOver() {
      long nowMs = scheduler.nowMs();
      if (client.finishedBytes() >= finishedBytesAtMost) {
        return true;
      }
      if (!mayHaveUnread(client)) {
        turnsBehind = 0;
        return nowMs >= settledAtMs;
      }
      // Behind a long backlog, the producer's own socket may hold more, until it hears of the room.
      if (++turnsBehind * TURN_MS >= RESEND_MS) {
        settledAtMs = nowMs + transitMs(client);
      }
      // A connection that is held here by a later change may be waiting for the asker in turn.
      boolean isWorthWaiting =
          ProducerTraffic.overtakesItself(client)
              && client.profile().usage().mayUse(asker.topic())
              && traffic.holdsOnlyOlder(client, asker.turnedAtMs())
              && nowMs < untilMs;
      if (isWorthWaiting && turnsAwaited++ % TURNS_PER_CLAIM == 0) {
        waiters.forEach(waiter -> waiter.stay().claim(client));
      }
      return !isWorthWaiting && checksLeft-- == 0;
    }
  }

  private final Mirror mirror;
  private final Scheduler scheduler;
  private final Clients clients;
  private final ProducerTraffic traffic;
  private Map<Asker, List<Waiter>> asked = new HashMap<>();

  public UnreadWrites(Mirror mirror, Clients clients, ProducerTraffic traffic) {
    this.traffic = traffic;
    this.mirror = mirror;
    this.scheduler = mirror.scheduler();
    this.clients = clients;
  }

  /** The same for all of a producer's connections. Their addresses may differ. */
  static int writerOf(Client client) {
    return client.profile().clientId().hashCode();
  }

  /** {@code done} runs on the protocol loop, behind those batches. */
  public void await(PartitionId partition, AwaitEarlierWrites question, Runnable done) {
    if (asked.isEmpty()) {
      scheduler.after(TURN_MS, this::startRound);
    }
    Runnable confirm = () -> mirror.ask((_, _) -> done.run(), _ -> {});
    asked
        .computeIfAbsent(
            new Asker(
                question.writer(),
                partition.topic(),
                question.knownForLong(),
                traffic.hasLeftLongAgo(partition),
                question.turnedAtMs()),
            _ -> new ArrayList<>())
        .add(
            new Waiter(
                traffic.stayOf(partition), () -> traffic.afterHeld(partition, question, confirm)));
  }

  private void startRound() {
    Map<Asker, List<Waiter>> round = asked;
    asked = new HashMap<>();
    scheduler.after(
        TURN_MS,
        () -> {
          Map<Integer, List<Client>> writers =
              clients.all().stream()
                  .filter(client -> transitMs(client) > 0 || mayHaveUnread(client))
                  .collect(groupingBy(UnreadWrites::writerOf));
          round.forEach(
              (asker, done) -> watch(asker, writers.getOrDefault(asker.writer(), List.of()), done));
        });
  }

  private void watch(Asker asker, List<Client> candidates, List<Waiter> round) {
    candidates.forEach(Client::withdrawClose);
    long transitMs =
        candidates.stream()
            .filter(it -> !asker.knownForLong() || (asker.isLate() && it.profile().isMisdirected()))
            .mapToLong(UnreadWrites::transitMs)
            .max()
            .orElse(0);
    List<Backlog> backlogs =
        candidates.stream().map(client -> new Backlog(client, asker, round)).toList();
    // The first check is a turn later, lest this node has stalled and has not polled since.
    Runnable done =
        () -> {
          candidates.forEach(this::closeIfLeft);
          round.forEach(waiter -> waiter.done().run());
        };
    scheduler.after(transitMs, () -> scheduler.after(TURN_MS, () -> check(backlogs, done)));
  }

  /** While its idle connection stays open, each of the producer's partitions waits for it anew. */
  private void closeIfLeft(Client client) {
    PartitionId last = client.profile().lastProducedTo();
    Route route = last == null ? null : mirror.route(last);
    if (route != null
        && route.getLeader() != mirror.self().getId()
        && ProducerTraffic.waitsAddUp(client)
        && client.profile().hasProducedWithoutIdempotence()
        && !client.profile().hasProducedWithoutAcks()
        && client.quietMs() >= RESEND_MS) {
      client.closeIfQuiet();
    }
  }

  private void check(List<Backlog> backlogs, Runnable done) {
    List<Backlog> behind = backlogs.stream().filter(backlog -> !backlog.isOver()).toList();
    if (behind.isEmpty()) {
      // Requests that have been read are yet to reach their handlers.
      scheduler.after(TURN_MS, done);
    } else {
      scheduler.after(TURN_MS, () -> check(behind, done));
    }
  }

  /** For how long a batch may be on its way. Only Java's round trip can be measured. */
  private static long transitMs(Client client) {
    ClientProfile profile = client.profile();
    if (client.isClosing() || !ProducerTraffic.overtakesItself(client)) {
      return 0;
    }
    long headStartMs = ProducerTraffic.waitsAddUp(client) ? ProducerTraffic.HEAD_START_MS : 0;
    if (!profile.hasProducedWithoutIdempotence()) {
      return profile.hasDoneWork() ? 0 : headStartMs;
    }
    long roundTripMs = profile.has(Trait.AWAITS_VERSIONS) ? profile.roundTripMs() : 0;
    return headStartMs + RESEND_MS + Math.min(roundTripMs, LONGEST_ROUND_TRIP_MS);
  }

  private static boolean mayHaveUnread(Client client) {
    return !client.isClosed() && !client.profile().isIdempotentProducer() && client.hasBacklog();
  }
}
