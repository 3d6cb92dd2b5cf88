package dev.baton.kafka.shedding;

import static dev.baton.kafka.clients.ClientProfile.NEVER;
import static java.util.stream.Collectors.joining;

import dev.baton.core.model.PartitionId;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.NodeStats;
import dev.baton.kafka.clients.ClientLibrary.Trait;
import dev.baton.kafka.clients.ClientProfile;
import dev.baton.kafka.memory.Limits;
import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.routing.Leaders;
import dev.baton.kafka.shedding.SheddingPolicy.Action;
import dev.baton.kafka.shedding.SheddingPolicy.Snapshot;
import dev.baton.kafka.wire.Client;
import dev.baton.kafka.wire.Clients;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Closes idle connections. On a node that is being vacated or drained, it also counts the clients
 * that still depend on the node, and dismisses those that no response will send on: a closed
 * connection makes a client refresh its metadata.
 *
 * <p>It goes round the connections a slice at a time, and closes them at a limited rate. So neither
 * a turn of the loop nor a burst of refreshes grows with their number.
 */
public final class Shedder implements AutoCloseable {
  private static final long TICK_MS = 250;
  private static final long LEAVING_TICK_MS = 50;
  private static final int CONNECTIONS_PER_TICK = 256;

  /** While handoffs go on, dismissals could take this long for all connections. */
  private static final int SECONDS_WHILE_LEADING = 60;

  /** Afterwards they must fit into the 25 s that a stopping node drains for. */
  private static final int SECONDS_ONCE_VACANT = 10;

  /** A node with fewer connections dismisses them as fast as one with this many. */
  private static final int MIN_PACED_CONNECTIONS = 1_000;

  /** A dismissed client has this long to refresh, before the node says that it is not needed. */
  private static final long REFRESH_MS = 1_000;

  private static final long REPORT_MS = 10_000;
  private static final int REPORTED_CLIENTS = 10;
  private static final Logger LOG = LoggerFactory.getLogger(Shedder.class);

  private enum Reason {
    NONE,
    DRAINING,
    VACATING
  }

  private final Mirror mirror;
  private final Clients clients;
  private final Leaders leaders;
  private final LagMonitors monitors;
  private final int minPacedConnections;
  private final SequencedSet<Client> due = new LinkedHashSet<>();

  /** Dismissed before they knew of the new cluster, and yet to notice it. */
  private final Set<Client> untold = new HashSet<>();

  private Scheduler.Timer timer = () -> {};
  private Reason reason = Reason.NONE;
  private Iterator<Client> round = Collections.emptyIterator();
  private int awaitedInRound;
  private int pacedConnections;
  private double dismissalCredit;
  private boolean leading;
  private long lastTickMs;
  private long lastLedAtMs;
  private long lastDismissalMs = NEVER;
  private long lastReportMs = NEVER;

  public Shedder(Mirror mirror, Clients clients, Leaders leaders, SharedByLoops shared) {
    this.mirror = mirror;
    this.clients = clients;
    this.leaders = leaders;
    this.monitors = shared.monitors;
    this.minPacedConnections = MIN_PACED_CONNECTIONS / shared.loops;
  }

  public void start() {
    mirror.onCutOff(clients::followCutOff);
    tick();
  }

  @Override
  public void close() {
    timer.cancel();
  }

  /** Adds the clients that this loop waits for now, and names a few. */
  public void addStats(NodeStats.Builder stats) {
    if (mirror.isVacating()) {
      long nowMs = mirror.scheduler().nowMs();
      followReason(nowMs);
      List<Client> awaited = clients.all().stream().filter(c -> isAwaited(c, nowMs)).toList();
      stats.setDependentClients(stats.getDependentClients() + awaited.size());
      awaited.stream()
          .limit(REPORTED_CLIENTS - stats.getDependentExamplesCount())
          .forEach(client -> stats.addDependentExamples(explain(client)));
    }
  }

  private void tick() {
    long nowMs = mirror.scheduler().nowMs();
    leaders.followCatalog();
    monitors.forgetExpired();
    clients.followCutOff();
    if (clients.isUnprotected()) {
      clients.all().forEach(clients::barIfUnprotected);
    }
    followReason(nowMs);
    if (untold.removeIf(Client::isClosed)) {
      lastDismissalMs = nowMs;
    }
    continueRound(nowMs);
    dismissSome(nowMs);
    lastTickMs = nowMs;
    timer = mirror.scheduler().after(reason == Reason.NONE ? TICK_MS : LEAVING_TICK_MS, this::tick);
  }

  private void followReason(long nowMs) {
    Reason now =
        mirror.isVacating() ? Reason.VACATING : mirror.isDraining() ? Reason.DRAINING : Reason.NONE;
    if (now != reason) {
      if (reason != Reason.NONE) {
        // What clients were told for one reason to leave does not do for another.
        clients.all().forEach(client -> client.profile().forgetSuccessor());
      }
      reason = now;
      due.clear();
      round = Collections.emptyIterator();
      pacedConnections = Math.max(clients.all().size(), minPacedConnections);
      lastLedAtMs = nowMs;
      // Until a round has counted them, any connection may be dependent.
      mirror.setDependentClients(reason == Reason.NONE ? 0 : clients.all().size());
    }
    leading = reason != Reason.NONE && leaders.leadsAnything();
    if (leading) {
      lastLedAtMs = nowMs;
    }
    if (leading || reason == Reason.NONE) {
      monitors.forgetAll();
    }
  }

  private void continueRound(long nowMs) {
    if (!round.hasNext()) {
      round = List.copyOf(clients.all()).iterator();
      awaitedInRound = 0;
    }
    for (int n = 0; n < CONNECTIONS_PER_TICK && round.hasNext(); n++) {
      Client client = round.next();
      if (client.isClosed()) {
        continue;
      }
      if (client.quietMs() >= Limits.IDLE_MS) {
        client.closeNow();
      } else if (reason != Reason.NONE) {
        awaitedInRound += isAwaited(client, nowMs) ? 1 : 0;
        if (decide(client, nowMs) != Action.KEEP) {
          due.add(client);
        }
      }
    }
    if (!round.hasNext() && reason != Reason.NONE) {
      boolean refreshing =
          (nowMs - lastDismissalMs < REFRESH_MS || monitors.isAwaitingAny())
              && nowMs - lastLedAtMs < SheddingPolicy.PATIENCE_MS;
      mirror.setDependentClients(Math.max(awaitedInRound, refreshing ? 1 : 0));
      report(nowMs);
    }
  }

  private void dismissSome(long nowMs) {
    double perMs =
        pacedConnections / 1000.0 / (leading ? SECONDS_WHILE_LEADING : SECONDS_ONCE_VACANT);
    dismissalCredit = dismissalCredit % 1 + perMs * Math.min(nowMs - lastTickMs, TICK_MS);
    for (int n = 0; n < CONNECTIONS_PER_TICK && dismissalCredit >= 1 && !due.isEmpty(); n++) {
      Client client = due.removeFirst();
      Action action = client.isClosed() ? Action.KEEP : decide(client, nowMs);
      if (action != Action.KEEP) {
        if (reason == Reason.VACATING && !client.profile().knowsSuccessor()) {
          client.awaitItsClose();
          untold.add(client);
        }
        action.applyTo(client);
        monitors.dismissed(client);
        lastDismissalMs = nowMs;
        dismissalCredit--;
      }
    }
  }

  private Action decide(Client client, long nowMs) {
    boolean isKept =
        client.profile().keptAtMs() != NEVER && !mirror.isDraining() && !mirror.isAboutToStop();
    if (isKept || client.isClosing() || !SheddingPolicy.dependsOnNode(client.profile(), nowMs)) {
      return Action.KEEP;
    }
    // Java asks a node nothing until its throttle has passed, so a close would tell it nothing.
    if (client.isThrottled() && client.profile().isIdempotentProducer()) {
      return Action.KEEP;
    }
    if (!leading) {
      return SheddingPolicy.onceVacant(Snapshot.of(client, nowMs), nowMs - lastLedAtMs);
    }
    // A producer that has work here would only come back, as untold as ever.
    PartitionId used = client.profile().lastProducedTo();
    return used != null && leaders.leads(used)
        ? Action.KEEP
        : SheddingPolicy.whileLeading(Snapshot.of(client, nowMs));
  }

  /** One that would be lost is awaited until it notices, or is closed as idle. */
  private boolean isAwaited(Client client, long nowMs) {
    ClientProfile profile = client.profile();
    return SheddingPolicy.dependsOnNode(profile, nowMs)
        && (SheddingPolicy.isWorthWaitingFor(
                profile, nowMs, nowMs - Math.max(lastLedAtMs, profile.keptAtMs()))
            || (profile.has(Trait.NEVER_BOOTSTRAPS_AGAIN) && untold.contains(client)));
  }

  private static String explain(Client client) {
    return client.describe() + " " + SheddingPolicy.advice(client.profile());
  }

  private void report(long nowMs) {
    if (nowMs - Math.max(lastLedAtMs, lastReportMs) < REPORT_MS) {
      return;
    }
    lastReportMs = nowMs;
    List<Client> dependents =
        clients.all().stream()
            .filter(client -> SheddingPolicy.dependsOnNode(client.profile(), nowMs))
            .toList();
    if (!dependents.isEmpty()) {
      LOG.info(
          "This node leads nothing, but {} client connections still depend on it, among them {}",
          dependents.size(),
          dependents.stream().limit(REPORTED_CLIENTS).map(Shedder::explain).collect(joining("; ")));
    }
  }
}
