package dev.baton.kafka.access;

import static java.util.Objects.requireNonNull;

import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.User;
import dev.baton.kafka.listener.Listener.Authentication;
import dev.baton.kafka.memory.Limits;
import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.routing.MetadataCache;
import dev.baton.kafka.wire.Api;
import dev.baton.kafka.wire.Client;
import dev.baton.kafka.wire.Clients;
import dev.baton.kafka.wire.ConnectionPhase;
import dev.baton.kafka.wire.RefusalLog;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.jspecify.annotations.Nullable;

/**
 * Stands before every API of a node that authenticates. A request starts, and its answer leaves,
 * only while the node holds its {@link Lease} and the connection's {@link Session} is in order.
 * Both are checked at those moments, so the sweep only makes idle connections close promptly.
 */
public final class AccessGate implements AutoCloseable {
  private static final long SWEEP_MS = 250;

  private final Mirror mirror;
  private final Clients clients;
  private final MetadataCache metadataCache;
  private final Lease lease;
  private final RefusalLog log = new RefusalLog(AccessGate.class);
  private Scheduler.Timer sweeper = () -> {};

  public AccessGate(Mirror mirror, Clients clients, MetadataCache metadataCache, long leaseMs) {
    this.mirror = mirror;
    this.clients = clients;
    this.metadataCache = metadataCache;
    this.lease = new Lease(mirror, clients, leaseMs);
  }

  public void start() {
    clients.onFirstBytes(this::admitWithoutSasl);
    lease.keepRenewing();
    sweep();
  }

  @Override
  public void close() {
    lease.close();
    sweeper.cancel();
  }

  public Lease lease() {
    return lease;
  }

  /** The same API, behind its {@link Rules rule}. */
  public Api guard(ApiKeys key, Api api) {
    if (ConnectionPhase.LOGIN_APIS.contains(key)) {
      return api;
    }
    Rules.Rule rule = Rules.of(key);
    return api.withHandler(
        (exchange, request) -> {
          Runnable handler = api.handler().prepare(exchange, request);
          return exchange.client().listener().authentication() == Authentication.NONE
              ? handler
              : new GuardedRequest(this, rule, exchange, request, handler);
        });
  }

  /** Lets in a client that has proved that it knows the password, for as long as that stands. */
  public void admit(Client client, String user, Predicate<User> passwordStands) {
    client.loggedIn(
        new Session(user, it -> it != null && passwordStands.test(it), client.addresses()));
    check(client);
  }

  /** Lets in one of the listener's own users, for as long as it is listed with that password. */
  public void admitListed(Client client, String user, BooleanSupplier isListed) {
    var session = new Session(user, _ -> true, client.addresses());
    session.isListed = isListed;
    client.loggedIn(session);
    check(client);
  }

  /** Lets in a client that has shown a token, or lets one stay that has shown a newer one. */
  public void admitBearer(Client client, String user, long lifetimeMs) {
    if (client.login() == null) {
      client.loggedIn(new Session(user, _ -> true, client.addresses()));
    }
    Session session = check(client);
    if (session != null) {
      session.expiresAtMs = mirror.scheduler().nowMs() + lifetimeMs;
    }
  }

  /**
   * Whether a request comes too late for its client's token, so that the connection now closes. As
   * in Kafka, expiry alone closes nothing: Java logs in again only before its next request.
   */
  boolean closeIfExpired(Client client, Session session) {
    if (session.expiresAtMs == Long.MAX_VALUE || mirror.scheduler().nowMs() < session.expiresAtMs) {
      return false;
    }
    log.warn("Closing " + client.describe() + ": its token has expired");
    client.closeAfterAnswers();
    return true;
  }

  private void admitWithoutSasl(Client client) {
    String user =
        switch (client.listener().authentication()) {
          case ANONYMOUS -> KafkaPrincipal.ANONYMOUS.getName();
          case CERTIFICATE -> requireNonNull(client.certificate()).user();
          case NONE, SASL -> null;
        };
    if (user != null) {
      client.loggedIn(new Session(user, _ -> true, client.addresses()));
    }
  }

  /** The client's session, brought up to date. Null, with the client barred, if it has lapsed. */
  @Nullable Session check(Client client) {
    String cause;
    if (client.isBarred()) {
      return null;
    } else if (!(client.login() instanceof Session session)) {
      cause = "it has not logged in within " + Limits.LOGIN_MS + " ms";
    } else if (!lease.isHeld()) {
      cause = "this node has not reached the catalog within kafka.sasl.lease.ms";
    } else if (client.certificate() != null && !client.certificate().isTrusted()) {
      cause = "its certificate has expired, is revoked, or is no longer trusted";
    } else if (!session.follow(mirror.catalog().access())) {
      cause = "the login of " + session.user() + ", or a right that it may have used, was revoked";
    } else {
      return session;
    }
    log.warn("Closing " + client.describe() + ": " + cause);
    client.bar();
    return null;
  }

  MetadataCache metadataCache() {
    return metadataCache;
  }

  RefusalLog log() {
    return log;
  }

  private void sweep() {
    sweeper = mirror.scheduler().after(SWEEP_MS, this::sweep);
    mirror.setLeaseLapsed(!lease.isHeld());
    for (Client client : clients.all()) {
      if (client.login() != null
          || (client.phase() != ConnectionPhase.OPEN && client.loginMs() >= Limits.LOGIN_MS)) {
        check(client);
      }
    }
  }
}
