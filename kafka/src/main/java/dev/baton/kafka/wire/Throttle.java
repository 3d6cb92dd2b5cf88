package dev.baton.kafka.wire;

import dev.baton.kafka.clients.ClientLibrary.Redirection;
import dev.baton.kafka.clients.ClientLibrary.Trait;
import dev.baton.kafka.clients.ClientProfile;
import dev.baton.kafka.quota.QuotaKind;
import dev.baton.kafka.quota.QuotaTable;
import dev.baton.kafka.quota.TokenBucket;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.jspecify.annotations.Nullable;

/**
 * Holds one connection to its quotas. As in Kafka (KIP-219), a request that goes over is answered
 * at once with a throttle time, and the next does not start until that has passed. It waits as
 * unread bytes, before it has any of the node's memory or a place in {@link Admission}, so no
 * measure of load or health sees the wait. Only the node that a client speaks to charges it.
 */
final class Throttle {
  /** Kafka closes a connection that its address's quota would delay for longer than this. */
  static final long LONGEST_ACCEPT_MS = 1_000;

  /** As in Kafka. This throttle delays heartbeats too, and must not end a member's session. */
  private static final long LONGEST_FOR_TIME_MS = 1_000;

  /**
   * A request that times out is sent again, and without idempotence may be stored twice. kafka-go
   * waits 10 s for one, and Java 30 s for the last of five.
   */
  private static final long LONGEST_MS = 5_000;

  private static final long LONGEST_IF_RETRY_IS_SAFE_MS = 30_000;

  /** How often a throttled connection looks whether it may go on. */
  private static final long CHECK_MS = 100;

  /** Looking its buckets up again keeps the node from forgetting them. */
  private static final long LOOKUP_MS = 1_000;

  /** About what a unit of {@link Admission}'s work takes on the protocol loop. */
  private static final long NANOS_PER_WORK = 5_000;

  /** A longer step was a pause of this node, which is not the client's doing. */
  private static final long LONGEST_STEP_NANOS = 20_000_000;

  /** The connection's standing with one quota. */
  private final class Meter {
    final QuotaKind kind;
    @Nullable TokenBucket bucket;

    /** Its turn. The debts that its tenant's other connections run up later do not put it off. */
    long untilMs = Long.MIN_VALUE;

    Meter(QuotaKind kind) {
      this.kind = kind;
    }

    long debtMs() {
      return bucket == null ? 0 : bucket.debtMs(loop.nowMs());
    }

    /** A quota that is raised or removed ends the wait. */
    long waitMs() {
      return untilMs <= loop.nowMs() ? 0 : Math.min(untilMs - loop.nowMs(), debtMs());
    }

    long take(double units) {
      return bucket == null ? 0 : bucket.take(units, loop.nowMs());
    }

    void charge(double units, long longestMs) {
      long throttleMs = Math.min(take(units), longestMs);
      if (throttleMs > 0) {
        untilMs = loop.nowMs() + throttleMs;
        loop.report(kind, client, throttleMs);
      }
    }
  }

  private final Throttles loop;
  private final ScheduledExecutorService events;
  private final Client client;
  private final Runnable resume;
  private final Meter produced = new Meter(QuotaKind.PRODUCE);
  private final Meter fetched = new Meter(QuotaKind.FETCH);
  private final Meter time = new Meter(QuotaKind.REQUEST);
  private final Meter dialled = new Meter(QuotaKind.CONNECTION);
  private final Meter dialledFromAddress = new Meter(QuotaKind.CONNECTION);
  private @Nullable QuotaTable table;

  /** Null until a request has shown it. */
  private @Nullable String clientId;

  private long nextLookupMs = Long.MIN_VALUE;
  private boolean isNewcomer;
  private boolean isProducer;
  private long silentUntilMs = Long.MIN_VALUE;
  private boolean isCheckDue;

  Throttle(Throttles loop, ScheduledExecutorService events, Client client, Runnable resume) {
    this.loop = loop;
    this.events = events;
    this.client = client;
    this.resume = resume;
  }

  /**
   * Charges a new connection to its address, and gives the time before its handshake may begin. A
   * client that is kept out during a move would pass for stranded, and halt the move. So then it
   * waits only once it has said who it is.
   */
  long accepted() {
    isNewcomer = true;
    dialledFromAddress.bucket = loop.bucketOf(loop.table().limitOf(client.address()));
    dialledFromAddress.charge(1, LONGEST_MS);
    long waitMs = dialledFromAddress.waitMs();
    if (waitMs == 0 || loop.mayBeAwaitingClients()) {
      return 0;
    }
    if (waitMs > LONGEST_ACCEPT_MS) {
      dialledFromAddress.take(-1);
    }
    return waitMs;
  }

  /** Whether the next request must wait. The connection is then resumed in time. */
  boolean holds(short apiKey) {
    isProducer |= apiKey == ApiKeys.PRODUCE.id;
    if (!lookUp() || !ApiKeys.hasId(apiKey) || isFree(ApiKeys.forId(apiKey))) {
      return false;
    }
    long waitMs = Math.max(dialled.waitMs(), dialledFromAddress.waitMs());
    waitMs = Math.max(waitMs, waitMs(ApiKeys.forId(apiKey)));
    if (waitMs == 0 || (apiKey == ApiKeys.PRODUCE.id && mustNotLieUnread())) {
      return false;
    }
    silenceFor(waitMs);
    return true;
  }

  boolean owesForWrites() {
    return isProducer && produced.debtMs() > 0;
  }

  /** A request has been read, which took since {@code fromNanos}. Gives its timed first step. */
  Runnable started(Exchange exchange, int work, long fromNanos, Runnable firstStep) {
    Header header = exchange.header();
    if (!header.clientId().equals(clientId) && header.apiKey() != ApiKeys.SASL_AUTHENTICATE) {
      clientId = header.clientId();
      nextLookupMs = Long.MIN_VALUE;
    }
    if (!lookUp() || isFree(header.apiKey())) {
      return firstStep;
    }
    exchange.isCharged = true;
    if (header.apiKey() == ApiKeys.PRODUCE) {
      produced.charge(exchange.wireBytes, isRetrySafe() ? LONGEST_IF_RETRY_IS_SAFE_MS : LONGEST_MS);
    } else if (header.apiKey() == ApiKeys.FETCH && fetched.bucket != null) {
      // Its wait may have been cut short, and then only an empty answer keeps it to its quota.
      exchange.fetchQuotaBytes =
          fetched.debtMs() > LONGEST_MS ? 0 : (int) Math.ceil(fetched.bucket.unitsPerSecond());
    }
    spentSince(fromNanos);
    time.take((double) work * NANOS_PER_WORK);
    return () -> {
      long startNanos = loop.nanos();
      firstStep.run();
      spentSince(startNanos);
      time.charge(0, LONGEST_FOR_TIME_MS);
    };
  }

  /** Charges an answer, and has it written with its throttle time. */
  void answer(Exchange exchange, Response answer, Consumer<Response> write) {
    long startNanos = loop.nanos();
    write.accept(ThrottledResponse.of(exchange.header(), answer, throttleMsFor(exchange, answer)));
    if (exchange.isCharged) {
      spentSince(startNanos);
    }
  }

  private int throttleMsFor(Exchange exchange, Response answer) {
    ApiKeys api = exchange.header().apiKey();
    if (!exchange.isCharged) {
      return 0;
    }
    int bytes = answer.quotaBytes();
    if (api == ApiKeys.PRODUCE) {
      produced.take(bytes);
    } else if (bytes > 0 || exchange.fetchQuotaBytes == 0) {
      fetched.charge(bytes, LONGEST_MS);
    }
    long waitMs = waitMs(api);
    if (waitMs > 0) {
      silenceFor(waitMs);
    }
    // kafka-python's producer sleeps on past a throttle time until its next send, or until its
    // batches expire and are lost. So it is told of none, and its requests just wait here.
    return client.profile().redirection() == Redirection.LONG_THROTTLE ? 0 : (int) waitMs;
  }

  private void spentSince(long fromNanos) {
    time.take((double) Math.min(loop.nanos() - fromNanos, LONGEST_STEP_NANOS));
  }

  /** An adopted Kafka's markers end other clients' transactions. */
  private static boolean isFree(ApiKeys api) {
    return ConnectionPhase.LOGIN_APIS.contains(api) || api == ApiKeys.WRITE_TXN_MARKERS;
  }

  /** A quota on bytes holds only its own kind of request, and so no heartbeat or Metadata. */
  private long waitMs(ApiKeys api) {
    long forBytesMs =
        api == ApiKeys.PRODUCE ? produced.waitMs() : api == ApiKeys.FETCH ? fetched.waitMs() : 0;
    return Math.max(forBytesMs, time.waitMs());
  }

  private boolean isRetrySafe() {
    return client.profile().isIdempotentProducer() && client.profile().has(Trait.SURVIVES_CLOSE);
  }

  /**
   * Batches without sequence numbers that lie here would be overtaken by those that their producer
   * sends to the new leader. So they are read, and the producer pays for them afterwards.
   */
  private boolean mustNotLieUnread() {
    ClientProfile profile = client.profile();
    return !isRetrySafe()
        && (loop.areProducersLeaving() || (profile.isMisdirected() && profile.mayBeClosed()));
  }

  /** Finds the connection's buckets. False while its user or client id is unknown. */
  @SuppressWarnings("ReferenceEquality") // A table is kept until a config changes.
  private boolean lookUp() {
    if (clientId == null || client.phase() != ConnectionPhase.OPEN) {
      return false;
    }
    QuotaTable latest = loop.table();
    if (latest == table && loop.nowMs() < nextLookupMs) {
      return true;
    }
    table = latest;
    nextLookupMs = loop.nowMs() + LOOKUP_MS;
    Client.Login login = client.login();
    String user = login == null ? KafkaPrincipal.ANONYMOUS.getName() : login.user();
    for (Meter meter : List.of(produced, fetched, time, dialled)) {
      meter.bucket = loop.bucketOf(latest.limitOf(meter.kind, user, clientId));
    }
    if (isNewcomer) {
      isNewcomer = false;
      dialled.charge(1, LONGEST_MS);
      // A client must not escape its debts by connecting again.
      produced.untilMs = loop.nowMs() + Math.min(produced.debtMs(), LONGEST_MS);
      fetched.untilMs = loop.nowMs() + Math.min(fetched.debtMs(), LONGEST_MS);
      time.untilMs = loop.nowMs() + Math.min(time.debtMs(), LONGEST_FOR_TIME_MS);
    }
    return true;
  }

  private void silenceFor(long waitMs) {
    silentUntilMs = Math.max(silentUntilMs, loop.nowMs() + waitMs);
    if (!isCheckDue) {
      isCheckDue = true;
      var _ = events.schedule(this::check, Math.min(waitMs, CHECK_MS), TimeUnit.MILLISECONDS);
    }
  }

  private void check() {
    isCheckDue = false;
    if (client.isClosed()) {
      return;
    }
    client.keptSilent(silentUntilMs);
    resume.run();
    if (silentUntilMs > loop.nowMs()) {
      silenceFor(silentUntilMs - loop.nowMs());
    }
  }
}
