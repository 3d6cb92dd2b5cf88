package dev.baton.kafka.wire;

import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.port.Scheduler;
import dev.baton.groups.request.Moment;
import dev.baton.kafka.clients.ClientLibrary.Trait;
import dev.baton.kafka.clients.ClientProfile;
import dev.baton.kafka.clients.KnownClient;
import dev.baton.kafka.memory.AnswerTurns;
import dev.baton.kafka.mirror.Mirror;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.ApiKeys;

/** The clients that are connected to one client loop. */
public final class Clients {
  /** Keeps track of clients across connections and loops. */
  public interface Register {
    Registration register(KnownClient name);
  }

  /** A connection's place in the {@link Register}. */
  public interface Registration {
    KnownClient name();

    void heard(long nowMs);

    /** For each Produce and Fetch. */
    void served();

    void lookedUp(Lookup lookup, long nowMs);

    void closed(Client client, long nowMs);
  }

  private static final long RELINK_MS = 1_000;

  /** Of a longer time between two looks, the rest was a stall, in which no link could come up. */
  private static final long LOOK_MS = 250;

  /** A process that exits resets its sockets, and a client may then drop answers that it has. */
  private static final long READING_MS = 250;

  /** How long a node that ends waits for a producer that loses only time by a retry. */
  private static final long COURTESY_MS = 2_000;

  private static final long DEPARTURE_CHECK_MS = 10;

  private final Mirror mirror;
  private final Scheduler scheduler;
  private final CatalogChecks catalogChecks;
  final AnswerTurns answerTurns;
  final Register register;
  private final Set<Client> connected = new LinkedHashSet<>();
  private final boolean hasAcls;
  private final RefusalLog log = new RefusalLog(Clients.class);
  private Consumer<Client> connectListener = _ -> {};
  Consumer<Client> implicitLogin = _ -> {};
  private long isolatedMs;
  private long lookedAtMs;

  /** {@code hasAcls} is whether they apply on any of the node's listeners. */
  public Clients(Mirror mirror, boolean hasAcls, Register register) {
    this.register = register;
    this.hasAcls = hasAcls;
    this.mirror = mirror;
    this.scheduler = mirror.scheduler();
    this.catalogChecks = new CatalogChecks(mirror);
    this.answerTurns = new AnswerTurns(scheduler);
  }

  /**
   * A node that is cut off closes its clients, so that they turn to others. But a stall or a short
   * cut passes, so each producer is kept for as long as a close would cost it more than time.
   */
  public void followCutOff() {
    long nowMs = scheduler.nowMs();
    isolatedMs = mirror.isIsolated() ? isolatedMs + Math.min(nowMs - lookedAtMs, LOOK_MS) : 0;
    lookedAtMs = nowMs;
    if (mirror.isCutOff()) {
      connected.stream().filter(client -> !outlastsCut(client)).forEach(Client::hangUp);
    }
  }

  private boolean outlastsCut(Client client) {
    boolean isShort = isolatedMs <= NodeDirectory.STALL_MS;
    if (mirror.wasStarved()) {
      return isShort && !losesOnlyTime(client);
    }
    ClientProfile profile = client.profile();
    if (profile.produceVersion() >= 0) {
      return profile.isHarmedByUnknownOutcome()
          ? isShort
          : isolatedMs <= RELINK_MS && !losesOnlyTime(client);
    }
    // Any producer's first batches on this connection may have lain through a stall.
    return (isShort && mayBeWithinSend(profile))
        || (isolatedMs <= RELINK_MS && client.hasBacklog());
  }

  /** A client that has dialled in a cut must not take this node's word for where to go. */
  boolean turnsAway(Client client, ApiKeys key) {
    return client.dialledInCut
        && (key == ApiKeys.API_VERSIONS || key == ApiKeys.METADATA)
        && client.profile().produceVersion() < 0
        && mirror.isCutOff();
  }

  boolean isTooStarvedFor(Client client) {
    return mirror.isStarved() && losesOnlyTime(client);
  }

  /**
   * A starved node drops clients, with their answers, only to save them time. A producer that would
   * repeat, reorder or lose batches by that is served slowly, and sent on as in a move.
   */
  private static boolean losesOnlyTime(Client client) {
    ClientProfile profile = client.profile();
    return profile.produceVersion() < 0
        ? !mayBeWithinSend(profile)
        : !profile.isHarmedByUnknownOutcome() && profile.has(Trait.SURVIVES_CLOSE);
  }

  /**
   * kafkajs may have a batch on its way before it has shown itself as a producer. If that fails,
   * its retry skips the nodes that have answered, and so drops the batch if one of them now leads.
   */
  private static boolean mayBeWithinSend(ClientProfile profile) {
    return !profile.hasDoneWork() && profile.has(Trait.DIALS_WITHIN_SEND);
  }

  /** Closes every connection behind its answers. {@code done} runs once producers have theirs. */
  public void dismissAll(Runnable done) {
    connected.forEach(Client::closeAfterAnswers);
    awaitProducers(nowMs(), done);
  }

  private void awaitProducers(long sinceMs, Runnable done) {
    scheduler.after(
        DEPARTURE_CHECK_MS,
        () -> {
          if (connected.stream().anyMatch(client -> needsAnswers(client, nowMs() - sinceMs))) {
            awaitProducers(sinceMs, done);
          } else {
            done.run();
          }
        });
  }

  private static boolean needsAnswers(Client client, long waitedMs) {
    return client.profile().produceVersion() >= 0
        && client.quietMs() < READING_MS
        && (waitedMs < COURTESY_MS || client.profile().isHarmedByUnknownOutcome());
  }

  public Collection<Client> all() {
    return Collections.unmodifiableSet(connected);
  }

  public void onConnect(Consumer<Client> listener) {
    connectListener = listener;
  }

  void add(Client client, Moment accepted) {
    client.opened(accepted, scheduler.wallClockMs());
    connected.add(client);
    connectListener.accept(client);
    client.dialledInCut = mirror.isCutOff();
    if (client.dialledInCut && !outlastsCut(client)) {
      client.hangUp();
    }
    barIfUnprotected(client);
  }

  /** A cluster that was set up without SASL must not lay open the data that moves to it. */
  public void barIfUnprotected(Client client) {
    if (isUnprotected()) {
      log.warn("Closing " + client.describe() + ": the realm has users, so set kafka.sasl here");
      client.bar();
    }
  }

  /** Any thread may ask. */
  public boolean isUnprotected() {
    return !hasAcls && !mirror.catalog().access().users().isEmpty();
  }

  /** Sets what logs in, before its first request, a client that needs no SASL for that. */
  public void onFirstBytes(Consumer<Client> login) {
    implicitLogin = login;
  }

  void remove(Client client) {
    connected.remove(client);
    client.closed();
  }

  void soon(Runnable action) {
    scheduler.soon(action);
  }

  void after(long delayMs, Runnable action) {
    scheduler.after(delayMs, action);
  }

  int topics() {
    return mirror.catalog().topics().size();
  }

  public long nowMs() {
    return scheduler.nowMs();
  }

  /** Brings the catalog up to date by a quorum read that begins after this call. */
  public void confirmCatalog(Consumer<Boolean> done) {
    catalogChecks.confirm(done);
  }
}
