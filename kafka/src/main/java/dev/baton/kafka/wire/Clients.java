package dev.baton.kafka.wire;

import dev.baton.core.api.Broker;
import dev.baton.core.port.Scheduler;
import dev.baton.groups.request.Moment;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;

/** A node's connected clients. For the protocol loop only. */
public final class Clients {
  private final Broker broker;
  private final Scheduler scheduler;
  private final CatalogChecks catalogChecks;
  private final Set<Client> connected = new LinkedHashSet<>();
  private final Phase firstPhase;
  private final RefusalLog log = new RefusalLog(Clients.class);
  private Consumer<Client> connectListener = _ -> {};
  private volatile boolean turningAway;

  public Clients(Broker broker, Phase firstPhase) {
    this.firstPhase = firstPhase;
    this.broker = broker;
    this.scheduler = broker.scheduler();
    this.catalogChecks = new CatalogChecks(broker);
  }

  /** While the node is cut off it has no clients, and client loops close new ones unasked. */
  public void followCutOff() {
    turningAway = broker.isCutOff();
    if (turningAway) {
      for (Client client : connected) {
        client.closeNow();
      }
      // A starved loop's turn can last for seconds.
      for (Client client : connected) {
        client.flush();
      }
    }
  }

  /** Any loop may ask. */
  boolean isTurningAway() {
    return turningAway;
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
    if (broker.isCutOff()) {
      client.closeNow();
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

  public boolean isUnprotected() {
    return firstPhase == Phase.OPEN && !broker.catalog().access().users().isEmpty();
  }

  /** Any loop may ask. */
  Phase firstPhase() {
    return firstPhase;
  }

  void remove(Client client) {
    connected.remove(client);
    client.closed();
  }

  public long nowMs() {
    return scheduler.nowMs();
  }

  /** Brings the catalog up to date by a quorum read that begins after this call. */
  public void confirmCatalog(Consumer<Boolean> done) {
    catalogChecks.confirm(done);
  }
}
