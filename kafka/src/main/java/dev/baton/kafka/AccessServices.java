package dev.baton.kafka;

import dev.baton.kafka.access.AccessGate;
import dev.baton.kafka.listener.PortSettings;
import dev.baton.kafka.login.SaslApi;
import dev.baton.kafka.metrics.LoopCounters;
import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.routing.MetadataCache;
import dev.baton.kafka.wire.Api;
import dev.baton.kafka.wire.Clients;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;

/** Completes the table of APIs with those for logins, and guards all of it. */
final class AccessServices {
  private final Mirror mirror;
  private final Map<ApiKeys, Api> apis;
  private final Clients clients;
  private final LoopCounters counters;
  private Runnable stop = () -> {};
  private BooleanSupplier holdsLease = () -> true;

  /** Without ACLs no API is wrapped, so requests pay nothing. */
  AccessServices(
      Mirror mirror,
      Map<ApiKeys, Api> apis,
      Clients clients,
      LoopCounters counters,
      MetadataCache metadataCache,
      PortSettings settings,
      Executor loop) {
    this.mirror = mirror;
    this.apis = apis;
    this.clients = clients;
    this.counters = counters;
    if (settings.hasAcls()) {
      protect(new AccessGate(mirror, clients, metadataCache, settings.leaseMs()), loop);
    } else {
      apis.put(ApiKeys.SASL_HANDSHAKE, Api.of(0, 1, ApiMessage.class, SaslApi::refuse));
      apis.put(ApiKeys.SASL_AUTHENTICATE, Api.of(0, 2, ApiMessage.class, SaslApi::refuse));
    }
  }

  Optional<String> whyRefusing() {
    if (clients.isUnprotected()) {
      return Optional.of("the realm has users, and this node has no kafka.sasl");
    }
    return holdsLease.getAsBoolean()
        ? Optional.empty()
        : Optional.of("the node has not reached the catalog within kafka.sasl.lease.ms");
  }

  void close() {
    stop.run();
  }

  private void protect(AccessGate gate, Executor loop) {
    var logins = new SaslApi(mirror, gate, counters, loop);
    apis.put(
        ApiKeys.SASL_HANDSHAKE, Api.of(0, 1, SaslHandshakeRequestData.class, logins::handshake));
    apis.put(
        ApiKeys.SASL_AUTHENTICATE,
        Api.of(0, 2, SaslAuthenticateRequestData.class, logins::authenticate));
    apis.replaceAll(gate::guard);
    gate.start();
    holdsLease = gate.lease()::isHeld;
    stop =
        () -> {
          gate.close();
          logins.close();
        };
  }
}
