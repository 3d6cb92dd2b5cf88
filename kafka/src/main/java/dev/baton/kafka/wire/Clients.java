package dev.baton.kafka.wire;

import dev.baton.core.api.Broker;
import dev.baton.core.port.Scheduler;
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

  public Clients(Broker broker) {
    this.broker = broker;
    this.scheduler = broker.scheduler();
    this.catalogChecks = new CatalogChecks(broker);
  }

  public Collection<Client> all() {
    return Collections.unmodifiableSet(connected);
  }

  void add(Client client) {
    client.opened(scheduler.wallClockMs());
    connected.add(client);
    if (broker.isCutOff()) {
      client.closeNow();
    }
  }

  void remove(Client client) {
    connected.remove(client);
    client.closed();
  }

  long nowMs() {
    return scheduler.nowMs();
  }

  void confirmCatalog(Consumer<Boolean> done) {
    catalogChecks.confirm(done);
  }
}
