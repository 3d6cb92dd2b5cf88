package dev.baton.kafka.shedding;

import static java.util.stream.Collectors.joining;

import dev.baton.core.api.Broker;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.Vitals;
import dev.baton.kafka.routing.Leaders;
import dev.baton.kafka.wire.Client;
import dev.baton.kafka.wire.Clients;
import dev.baton.kafka.wire.Limits;
import dev.baton.kafka.wire.Usage;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Closes the connections of clients that belong elsewhere and cannot be told so in a response,
 * because a closed connection makes a client refresh its metadata. On a node that is being vacated
 * or drained, it also counts the clients that still depend on the node.
 */
public final class Shedder implements AutoCloseable {
  private static final long SWEEP_MS = 250;

  /** In a wave of handoffs, a producer is made to reconnect at most this often. */
  private static final long MIN_CONNECTION_AGE_MS = 2_000;

  /** How long a client that should leave may stay too busy for a quiet close. */
  private static final long PATIENCE_MS = 1_000;

  /** The silence after which even a busy kafka-python has read its last answer. */
  private static final long FRAGILE_QUIET_MS = 1_000;

  /** A client that was served this recently is still at work here. */
  private static final long ACTIVE_MS = 1_500;

  /** Long enough for every answer that sends a producer or a consumer on. */
  private static final long STAY_MS = 2_500;

  /** Longer than a heartbeat interval, so that a live member is sent on by an answer instead. */
  private static final long GROUP_STAY_MS = 6_000;

  /** A member that commits is spared for 10 s, and sent on by the heartbeat after that. */
  private static final long CLASSIC_MEMBER_STAY_MS = 17_000;

  private static final long DISMISSAL_SPREAD_MS = 1_000;

  /** A dismissed client has this long to refresh, before the node says that it is not needed. */
  private static final long REFRESH_MS = 1_000;

  private static final long REPORT_MS = 10_000;
  private static final int REPORTED_CLIENTS = 10;
  private static final Logger LOG = LoggerFactory.getLogger(Shedder.class);

  private final Broker broker;
  private final Clients clients;
  private final Leaders leaders;
  private final GroupWatchers watchers;
  private final Sleepers sleepers = new Sleepers();
  private Scheduler.Timer timer = () -> {};
  private boolean vacating;
  private boolean draining;
  private long lastLedAtMs = Usage.NEVER;
  private long lastDismissalMs = Usage.NEVER;
  private long lastReportMs = Usage.NEVER;

  public Shedder(Broker broker, Clients clients, Leaders leaders, GroupWatchers watchers) {
    this.broker = broker;
    this.clients = clients;
    this.leaders = leaders;
    this.watchers = watchers;
  }

  public void start() {
    sweep();
  }

  @Override
  public void close() {
    timer.cancel();
  }

  /** Counts the clients that depend on this node now, and names a few. */
  public void addVitals(Vitals.Builder vitals) {
    if (broker.isVacating()) {
      List<Client> dependents = dependents(broker.scheduler().nowMs());
      vitals.setDependentClients(dependents.size());
      dependents.stream()
          .limit(REPORTED_CLIENTS)
          .forEach(client -> vitals.addDependentExamples(explain(client)));
    }
  }

  private void sweep() {
    timer = broker.scheduler().after(SWEEP_MS, this::sweep);
    long nowMs = broker.scheduler().nowMs();
    leaders.followCatalog();
    watchers.forgetExpired();
    sleepers.forgetExpired(nowMs);
    boolean cutOff = broker.isCutOff();
    for (Client client : clients.all()) {
      clients.barIfUnprotected(client);
      if (cutOff || client.quietMs() >= Limits.IDLE_MS) {
        client.closeNow();
      } else if (client.usage().misdirectedAtMs != Usage.NEVER) {
        shedProducer(client, nowMs);
      } else if (sleepers.mayBeAsleep(client)) {
        client.closeIfQuiet();
      }
    }
    boolean reasonChanged =
        vacating ? !broker.isVacating() : draining && (broker.isVacating() || !broker.isDraining());
    if (reasonChanged) {
      // What clients were told for one reason to leave does not do for another.
      clients.all().forEach(client -> client.usage().toldOfNewBrokers = false);
      broker.setDependentClients(0);
    }
    vacating = broker.isVacating();
    draining = broker.isDraining();
    if (vacating || draining) {
      vacate(nowMs);
    }
  }

  /** For how long a producer should have been gone. Negative if it may stay. */
  static long overdueMs(Client client, long nowMs) {
    long misdirectedAtMs = client.usage().misdirectedAtMs;
    return misdirectedAtMs == Usage.NEVER
        ? -1
        : Math.min(nowMs - misdirectedAtMs, client.ageMs() - MIN_CONNECTION_AGE_MS);
  }

  private void shedProducer(Client client, long nowMs) {
    Usage usage = client.usage();
    long overdueMs = overdueMs(client, nowMs);
    // A close can make kafkajs lose a request, and does not make it refresh.
    if (overdueMs < 0 || !usage.takesAPause) {
      return;
    }
    // librdkafka ignores a pause. Java takes it, and is closed then: see ProducerTraffic.
    if (usage.survivesAClose && !usage.isJava && overdueMs >= PATIENCE_MS) {
      client.closeAfterAnswers();
    } else if (client.quietMs() > FRAGILE_QUIET_MS) {
      client.closeIfQuiet();
      if (!usage.survivesAClose) {
        sleepers.closedInPause(client, nowMs);
      }
    }
  }

  /** While this node leads anything, a dismissed client might only come back, as untold as ever. */
  private void vacate(long nowMs) {
    if (leaders.leadsAnything()) {
      lastLedAtMs = nowMs;
    }
    List<Client> dependents = dependents(nowMs);
    if (lastLedAtMs < nowMs) {
      dependents.forEach(client -> dismissIfDue(client, nowMs));
      report(dependents, nowMs);
    }
    boolean refreshing = nowMs - lastDismissalMs < REFRESH_MS || watchers.isAwaitingAny();
    broker.setDependentClients(Math.max(dependents.size(), refreshing ? 1 : 0));
  }

  private List<Client> dependents(long nowMs) {
    return clients.all().stream().filter(client -> isDependent(client.usage(), nowMs)).toList();
  }

  private static String explain(Client client) {
    Usage usage = client.usage();
    if (usage.misdirectedAtMs != Usage.NEVER && !usage.takesAPause) {
      return client.describe()
          + " is too busy to be disconnected safely: restart it, or wait for its own metadata"
          + " refresh, which kafkajs makes every 5 minutes";
    }
    return client.describe()
        + (usage.toldOfNewBrokers ? " is still at work here" : " has not asked for the new nodes");
  }

  private static boolean isDependent(Usage usage, long nowMs) {
    return (usage.pastHandshake && !usage.toldOfNewBrokers)
        || nowMs - usage.servedAtMs < ACTIVE_MS
        || GroupWatchers.isWatcher(usage);
  }

  /** Some never fall idle, yet get no answer that sends them on: a polling admin client is one. */
  private void dismissIfDue(Client client, long nowMs) {
    // Every client has a long-idle connection here, and would otherwise refresh at the same
    // instant.
    if (nowMs - lastLedAtMs < client.jitterMs(STAY_MS)) {
      return;
    }
    Usage usage = client.usage();
    long jitterMs = client.jitterMs(DISMISSAL_SPREAD_MS);
    long idleMs = (usage.runsGroups ? GROUP_STAY_MS : STAY_MS) + jitterMs;
    long allowedMs = usage.isClassicMember ? CLASSIC_MEMBER_STAY_MS + jitterMs : idleMs;
    long overdueMs = Math.min(nowMs - lastLedAtMs, client.ageMs()) - allowedMs;
    if (GroupWatchers.shouldWait(client, overdueMs)) {
      return;
    }
    if (usage.survivesAClose && overdueMs >= PATIENCE_MS) {
      client.closeAfterAnswers();
    } else if (client.quietMs() >= idleMs || (usage.survivesAClose && overdueMs >= 0)) {
      client.closeIfQuiet();
    } else {
      return;
    }
    lastDismissalMs = nowMs;
    watchers.dismissed(client);
  }

  private void report(List<Client> dependents, long nowMs) {
    if (dependents.isEmpty() || nowMs - Math.max(lastLedAtMs, lastReportMs) < REPORT_MS) {
      return;
    }
    lastReportMs = nowMs;
    LOG.info(
        "This node leads nothing, but {} client connections still depend on it, among them {}",
        dependents.size(),
        dependents.stream().limit(REPORTED_CLIENTS).map(Shedder::explain).collect(joining("; ")));
  }
}
