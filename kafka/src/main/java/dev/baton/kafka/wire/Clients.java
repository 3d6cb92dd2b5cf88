package dev.baton.kafka.wire;

import dev.baton.core.port.Scheduler;
import dev.baton.groups.request.Moment;
import dev.baton.kafka.clients.ClientLibrary;
import dev.baton.kafka.clients.ClientProfile;
import dev.baton.kafka.memory.AnswerTurns;
import dev.baton.kafka.mirror.Mirror;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;

/** The clients that are connected to one client loop. */
public final class Clients {
  private static final long RELINK_MS = 1_000;
  private static final long STARVED_RELINK_MS = 10_000;

  /** Of a longer time between two looks, the rest was a stall, in which no link could come up. */
  private static final long LOOK_MS = 250;

  /** A process that exits resets its sockets, and a client may then drop answers that it has. */
  private static final long READING_MS = 250;

  private static final long DEPARTURE_CHECK_MS = 10;

  private final Mirror mirror;
  private final Scheduler scheduler;
  private final CatalogChecks catalogChecks;
  final AnswerTurns answerTurns;
  private final Set<Client> connected = new LinkedHashSet<>();
  private final ConnectionPhase firstPhase;
  private final RefusalLog log = new RefusalLog(Clients.class);
  private Consumer<Client> connectListener = _ -> {};
  private long isolatedMs;
  private long lookedAtMs;

  public Clients(Mirror mirror, ConnectionPhase firstPhase) {
    this.firstPhase = firstPhase;
    this.mirror = mirror;
    this.scheduler = mirror.scheduler();
    this.catalogChecks = new CatalogChecks(mirror);
    this.answerTurns = new AnswerTurns(scheduler);
  }

  /**
   * While the node is cut off it has no clients. But a node that has stalled loses its links for a
   * moment, so producers that a close would harm are kept until that has lasted.
   */
  public void followCutOff() {
    long nowMs = scheduler.nowMs();
    isolatedMs = mirror.isIsolated() ? isolatedMs + Math.min(nowMs - lookedAtMs, LOOK_MS) : 0;
    lookedAtMs = nowMs;
    if (mirror.isCutOff()) {
      boolean lasting = isolatedMs > (mirror.wasStarved() ? STARVED_RELINK_MS : RELINK_MS);
      for (Client client : connected) {
        // A producer's first batches on this connection may have lain through the stall.
        boolean mayProduce =
            !mirror.wasStarved() && client.profile().produceVersion() < 0 && client.hasBacklog();
        if (lasting || (losesOnlyTime(client) && !mayProduce)) {
          client.hangUp();
        }
      }
    }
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
        || (profile.isIdempotentProducer() && profile.has(ClientLibrary.Trait.SURVIVES_CLOSE));
  }

  /** Closes every connection behind its answers. {@code done} runs once producers have theirs. */
  public void dismissAll(Runnable done) {
    connected.forEach(Client::closeAfterAnswers);
    awaitProducers(done);
  }

  private void awaitProducers(Runnable done) {
    scheduler.after(
        DEPARTURE_CHECK_MS,
        () -> {
          if (connected.stream().anyMatch(Clients::mayLackAnswers)) {
            awaitProducers(done);
          } else {
            done.run();
          }
        });
  }

  private static boolean mayLackAnswers(Client client) {
    return client.profile().produceVersion() >= 0 && client.quietMs() < READING_MS;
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
    if (mirror.isCutOff()) {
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
    return firstPhase == ConnectionPhase.OPEN && !mirror.catalog().access().users().isEmpty();
  }

  ConnectionPhase firstPhase() {
    return firstPhase;
  }

  void remove(Client client) {
    connected.remove(client);
    client.closed();
  }

  void soon(Runnable action) {
    scheduler.soon(action);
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
