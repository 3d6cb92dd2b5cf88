package dev.baton.kafka.ordering;

import dev.baton.core.model.BarrierRequest.AwaitEarlierWrites;
import dev.baton.core.model.BarrierRequest.ExpectRetry;
import dev.baton.core.model.Gather;
import dev.baton.core.model.PartitionId;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Request;
import dev.baton.kafka.clients.ClientLibrary.Redirection;
import dev.baton.kafka.clients.ClientLibrary.Trait;
import dev.baton.kafka.clients.ClientProfile;
import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.routing.Leaders;
import dev.baton.kafka.shedding.EarlyReconnects;
import dev.baton.kafka.shedding.Redirects;
import dev.baton.kafka.shedding.Redirects.Turn;
import dev.baton.kafka.shedding.SharedByLoops;
import dev.baton.kafka.shedding.SheddingPolicy;
import dev.baton.kafka.shedding.SheddingPolicy.Action;
import dev.baton.kafka.shedding.SheddingPolicy.Snapshot;
import dev.baton.kafka.wire.Client;
import dev.baton.kafka.wire.Clients;
import dev.baton.kafka.wire.Exchange;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.WeakHashMap;

/**
 * Keeps a producer without sequence numbers in order while it changes nodes. Two things would
 * reorder its batches, and no one could tell afterwards:
 *
 * <ul>
 *   <li>Its first batch to the new leader overtakes its last ones to the old, which take one hop
 *       more. So that first batch waits until the old leader has confirmed that it has none left.
 *   <li>Its connection to the old leader is closed with several batches unread, and Java and
 *       kafka-python queue those again in reverse. So it is throttled, and is closed meanwhile,
 *       once all that it sent before it heard of that has arrived.
 * </ul>
 */
public final class ProducerTraffic {
  /** For batches that are still on their way to the old leader, of which no node can know. */
  static final long HEAD_START_MS = 100;

  /** The longest wait for that confirmation, for a producer that is not known to need it. */
  static final long CONFIRMATION_MS = 2_000;

  /** A timer is set this much later than the silence that it is to find complete. */
  private static final long TIMER_SLACK_MS = 15;

  /** How often a misdirected producer is looked at, until it has gone. */
  private static final long CHECK_MS = 250;

  /** Batches that were sent behind a refused one would only meet a gap. */
  private static final long REFUSING_MS = 250;

  /** Requests that come closer together than this are taken for a burst. */
  private static final long BURST_MS = 5;

  /** Each such request puts a lull off by this much, so a producer with 20 a second has none. */
  private static final long CALM_PER_BURST_MS = 50;

  private static final long LONGEST_CALM_MS = 1_000;

  private record Arrival(Client client, PartitionId partition) {}

  /** A connection is a newcomer again each time that the partition comes back. */
  private record Admission(Client client, PartitionId partition, Turn turn, OptionalInt request) {
    int epoch() {
      return turn.epoch();
    }
  }

  private final Mirror mirror;
  private final Scheduler scheduler;
  private final Redirects redirects;
  private final EarlyReconnects reconnects;

  private final HeldBatches held = new HeldBatches();

  /** The epoch at which each connection last waited for each partition. */
  private final Map<Client, Map<PartitionId, Integer>> admitted = new WeakHashMap<>();

  private final Leftovers leftovers;

  /** Those that were refused in a lull. A later batch must not be stored ahead of the retry. */
  private final Set<Arrival> sentOn = new HashSet<>();

  public ProducerTraffic(
      Mirror mirror, Clients clients, Redirects redirects, SharedByLoops shared) {
    this.mirror = mirror;
    this.scheduler = mirror.scheduler();
    this.redirects = redirects;
    this.leftovers = new Leftovers(redirects);
    this.reconnects = new EarlyReconnects(scheduler, shared);
    clients.onConnect(reconnects::connected);
  }

  /** For each request, before its batches. */
  public void received(Client client) {
    ClientProfile profile = client.profile();
    long nowMs = scheduler.nowMs();
    if (client.requestsInFlight() > 1 && nowMs - profile.servedAtMs() < BURST_MS) {
      long fromMs = Math.max(profile.lullFromMs(), nowMs) + CALM_PER_BURST_MS;
      profile.setLullFromMs(Math.min(fromMs, nowMs + LONGEST_CALM_MS));
    }
    profile.served(nowMs);
  }

  /** Starts the write of a batch without sequence numbers, after the client's earlier ones. */
  public void admit(Exchange exchange, PartitionId partition, Runnable write) {
    Client client = exchange.client();
    HeldBatches.Hold last = held.last(client, partition);
    boolean isPrompt = redirects.expectsNewcomers(partition, mirror.route(partition));
    Set<Integer> earlierLeaders =
        overtakesItself(client) ? redirects.earlierLeaders(partition) : Set.of();
    if (isPrompt || !earlierLeaders.isEmpty()) {
      var admission =
          new Admission(
              client, partition, leftovers.turnOf(exchange, partition), numberOf(exchange));
      if ((last == null || last.turn.epoch() < admission.epoch()) && isFirst(admission)) {
        Runnable release =
            held.hold(client, partition, admission.turn(), admission.request(), write);
        scheduler.after(
            isPrompt && !waitsAddUp(client) ? HEAD_START_MS : 0,
            () -> afterFormerLeaders(admission, earlierLeaders, isPrompt, release));
        return;
      }
    }
    if (last != null) {
      last.actions.add(write);
    } else if (isToGoInLull(client) && redirects.of(client, mirror.route(partition)) != null) {
      // It may be the first of a burst.
      scheduler.after(
          BURST_MS,
          held.hold(client, partition, redirects.turnHere(partition), numberOf(exchange), write));
    } else {
      write.run();
    }
  }

  Leftovers.Stay stayOf(PartitionId partition) {
    return leftovers.new Stay(partition);
  }

  /** The request's place among all that its client has sent, if that shows. */
  private static OptionalInt numberOf(Exchange exchange) {
    return exchange.client().profile().has(Trait.COUNTS_ALL_REQUESTS)
        ? OptionalInt.of(exchange.header().correlationId())
        : OptionalInt.empty();
  }

  /** Tells the leader the place of a batch that has crossed a close, and so will come again. */
  public void noteCrossed(Client client, PartitionId partition, Records batch) {
    if (!batch.hasProducerId()) {
      var notice = new ExpectRetry(UnreadWrites.writerOf(client), batch.getChecksum());
      mirror.call(partition, notice.toRequest(), _ -> {});
    }
  }

  private boolean isFirst(Admission admission) {
    Integer before =
        admitted
            .computeIfAbsent(admission.client(), _ -> new HashMap<>())
            .put(admission.partition(), admission.epoch());
    return before == null || before != admission.epoch();
  }

  /** See {@link HeldBatches#areAllOlder}. */
  boolean holdsOnlyOlder(Client client, OptionalLong turnedAtMs) {
    return held.areAllOlder(client, turnedAtMs);
  }

  boolean hasLeftLongAgo(PartitionId partition) {
    return redirects.leaderAgeMs(partition) >= Leaders.NEWCOMERS_MS;
  }

  /** Runs {@code done} once no batch waits here that the asker's must follow. */
  void afterHeld(PartitionId partition, AwaitEarlierWrites question, Runnable done) {
    held.afterEarlier(partition, question, done);
  }

  /** Names the writer of a plain batch, if a later one of its may go another way meanwhile. */
  public static Request signed(Client client, Request request) {
    return overtakesItself(client)
        ? request.toBuilder()
            .setWriter(UnreadWrites.writerOf(client))
            .setWriterHost(client.address().hashCode())
            .build()
        : request;
  }

  /** The others have one batch of a partition in flight, or keep to a node until it fails them. */
  static boolean overtakesItself(Client client) {
    return client.profile().has(Trait.OVERTAKES_ITSELF);
  }

  /**
   * librdkafka sends each partition in a request of its own, so with few requests in flight the
   * partitions wait one after another. Its head start is therefore left to the old leader, which
   * needs none once the producer has no connection there.
   */
  static boolean waitsAddUp(Client client) {
    return client.profile().has(Trait.SENDS_PARTITIONS_APART);
  }

  /**
   * librdkafka refreshes all its leaders at once. So a batch shows that it knows of every earlier
   * change too, and one wait for batches in transit does for all of those partitions.
   */
  private boolean hasKnownForLong(Client client, PartitionId partition) {
    OptionalLong changedAtMs = redirects.takenOverAtMs(partition);
    if (!waitsAddUp(client) || changedAtMs.isEmpty()) {
      return false;
    }
    if (changedAtMs.getAsLong() <= client.profile().knowsLeadersUpToMs()) {
      return true;
    }
    scheduler.after(
        HEAD_START_MS + UnreadWrites.RESEND_MS,
        () -> client.profile().knowsLeadersUpTo(changedAtMs.getAsLong()));
    return false;
  }

  private void afterFormerLeaders(
      Admission admission, Set<Integer> earlierLeaders, boolean isPrompt, Runnable release) {
    Client client = admission.client();
    PartitionId partition = admission.partition();
    Scheduler.Timer limit =
        overtakesItself(client) ? () -> {} : scheduler.after(CONFIRMATION_MS, release);
    boolean knownForLong = !isPrompt || hasKnownForLong(client, partition);
    var nodes = new TreeSet<>(earlierLeaders);
    if (isPrompt) {
      nodes.addAll(redirects.formerLeaders(partition));
    }
    var gather = new Gather();
    for (int node : nodes) {
      var question =
          new AwaitEarlierWrites(
              node,
              UnreadWrites.writerOf(client),
              OptionalInt.of(admission.epoch()),
              admission.request(),
              knownForLong,
              OptionalLong.of(admission.turn().atMs()));
      mirror.call(partition, signed(client, question.toRequest()), gather.part(_ -> {}));
    }
    gather.then(
        () -> {
          limit.cancel();
          release.run();
        });
  }

  /**
   * No lull is sure to last for the refusal's round trip. So a producer that needs one is forwarded
   * for as long as this node stays, and refused only to spare it a close at a worse moment.
   */
  private boolean isToGoInLull(Client client) {
    ClientProfile profile = client.profile();
    return profile.redirection() == Redirection.REFUSE_IN_LULL
        && mirror.isAboutToStop()
        && client.requestsInFlight() == 1
        && scheduler.nowMs() >= profile.lullFromMs();
  }

  private boolean refusesInLull(Arrival arrival) {
    if (isToGoInLull(arrival.client()) && sentOn.add(arrival)) {
      scheduler.after(Leaders.NEWCOMERS_MS, () -> sentOn.remove(arrival));
    }
    return sentOn.contains(arrival);
  }

  /**
   * For a batch whose partition is led elsewhere. True if its producer is due to move, and is sure
   * to send it again to the right place and in order. Any other is forwarded, and closed when safe.
   */
  public boolean refuses(Client client, PartitionId partition, Records records, boolean answered) {
    if (!redirects.isProducerDue(partition, client)) {
      return false;
    }
    ClientProfile profile = client.profile();
    boolean takesHint = records.hasProducerId() && !profile.hasProducedWithoutHints();
    // An old Java that awaits a throttled coordinator sleeps on until its request timeout.
    boolean stallsInThrottle =
        records.hasTransactional() && profile.redirection() == Redirection.THROTTLE;
    if (answered
        && (takesHint || stallsInThrottle || profile.redirection() == Redirection.REFUSE)) {
      return refusesNow(client, partition, records);
    }
    if (answered && refusesInLull(new Arrival(client, partition))) {
      return true;
    }
    if (!answered) {
      profile.producedWithoutAcks();
    }
    if (!profile.isMisdirected()) {
      profile.misdirected(scheduler.nowMs());
      if (profile.mayBeClosed()) {
        redirects.closing(client, partition);
        scheduler.after(CHECK_MS, () -> closeWhenSafe(client));
      }
    }
    return false;
  }

  /**
   * Answers keep their order, so a refusal would wait for the forwarded requests before it. The
   * producer would meanwhile send more, and then retry each of them in a round trip of its own.
   *
   * <p>A batch without sequence numbers would be stored ahead of a refused one, however late it
   * comes. So those are refused until the producer is overdue, and from then on all are.
   */
  private boolean refusesNow(Client client, PartitionId partition, Records records) {
    long nowMs = scheduler.nowMs();
    long refusingMs = records.hasProducerId() ? REFUSING_MS : Redirects.GOOD_MOMENT_MS;
    boolean refuses =
        client.requestsInFlight() == 1
            || nowMs - client.profile().refusedAtMs() < refusingMs
            || redirects.isProducerOverdue(partition, client);
    if (refuses) {
      client.profile().refused(nowMs);
    }
    return refuses;
  }

  /**
   * As in Kafka, a close is the only sign of failure that acks=0 can be given. A library that is
   * known to lose further writes by it gets none.
   */
  public void failedUnanswered(Client client) {
    ClientProfile profile = client.profile();
    if (profile.has(Trait.UNTESTED) || profile.mayBeClosed()) {
      client.closeAfterAnswers();
    }
  }

  /** The throttle time for an answer. If there is one, the connection is closed during it. */
  public int throttleMs(Client client) {
    if (!client.profile().isMisdirected()) {
      return 0;
    }
    int throttleMs = SheddingPolicy.throttleMs(Snapshot.of(client, scheduler.nowMs()));
    if (throttleMs > 0) {
      client.profile().throttled(scheduler.nowMs());
      long silenceMs = SheddingPolicy.silenceMs(client.profile());
      scheduler.after(silenceMs + TIMER_SLACK_MS, () -> closeIfSafe(client));
    }
    return throttleMs;
  }

  private void closeWhenSafe(Client client) {
    if (!client.isClosed() && !client.isClosing()) {
      closeIfSafe(client);
      scheduler.after(CHECK_MS, () -> closeWhenSafe(client));
    }
  }

  private void closeIfSafe(Client client) {
    if (client.isClosed() || client.isClosing()) {
      return;
    }
    Action action = SheddingPolicy.forProducer(Snapshot.of(client, scheduler.nowMs()));
    action.applyTo(client);
    if (action != Action.KEEP && needsLongThrottle(client)) {
      reconnects.closedInThrottle(client);
    }
  }

  private static boolean needsLongThrottle(Client client) {
    return client.profile().redirection() == Redirection.LONG_THROTTLE;
  }
}
