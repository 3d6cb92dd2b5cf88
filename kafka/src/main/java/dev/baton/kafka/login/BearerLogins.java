package dev.baton.kafka.login;

import static java.util.Objects.requireNonNull;

import dev.baton.kafka.access.AccessGate;
import dev.baton.kafka.clients.KnownClient;
import dev.baton.kafka.listener.TokenVerifier.Accepted;
import dev.baton.kafka.listener.TokenVerifier.Refused;
import dev.baton.kafka.listener.TokenVerifier.Undecided;
import dev.baton.kafka.listener.TokenVerifier.Verdict;
import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.wire.Client;
import dev.baton.kafka.wire.ConnectionPhase;
import dev.baton.kafka.wire.Exchange;
import java.util.Collections;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.Executor;
import javax.security.sasl.SaslException;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.security.oauthbearer.internals.OAuthBearerClientInitialResponse;

/**
 * OAUTHBEARER (RFC 7628). A login lasts as long as its token, and the client renews it on the open
 * connection (KIP-368).
 */
final class BearerLogins implements AutoCloseable {
  /** Java turns a lifetime into nanoseconds, which a token that never expires would overflow. */
  private static final long MAX_LIFETIME_MS = 365 * 86_400_000L;

  private final Mirror mirror;
  private final AccessGate gate;
  private final LoginRefusals refusals;

  /** Apart from those of passwords, which must not wait for an issuer that is down. */
  private final LoginWorkers workers;

  private final Set<Client> awaited = Collections.newSetFromMap(new WeakHashMap<>());

  BearerLogins(Mirror mirror, AccessGate gate, LoginRefusals refusals, Executor loop) {
    this.mirror = mirror;
    this.gate = gate;
    this.refusals = refusals;
    this.workers = new LoginWorkers(loop);
  }

  void expectToken(Client client) {
    awaited.add(client);
    if (client.login() == null) {
      client.setPhase(ConnectionPhase.BEARER_TOKEN);
    }
  }

  boolean expectsToken(Client client) {
    return awaited.contains(client);
  }

  void take(Exchange exchange, byte[] message) {
    Client client = exchange.client();
    awaited.remove(client);
    workers.submit(
        client, () -> verify(client, message), it -> conclude(exchange, it), exchange::finish);
  }

  @Override
  public void close() {
    workers.close();
  }

  private static Verdict verify(Client client, byte[] message) {
    if (client.isClosed()) {
      return new Undecided("it has left before its token was checked");
    }
    OAuthBearerClientInitialResponse parsed;
    try {
      parsed = new OAuthBearerClientInitialResponse(message);
    } catch (SaslException | RuntimeException | StackOverflowError _) {
      // Kafka's pattern recurses for each extension.
      return new Refused("the message is not that of RFC 7628");
    }
    Verdict verdict = requireNonNull(client.listener().tokens()).verify(parsed.tokenValue());
    String claimed = parsed.authorizationId();
    return verdict instanceof Accepted it && !claimed.isEmpty() && !claimed.equals(it.user())
        ? new Refused("the authorization id is not the token's user")
        : verdict;
  }

  private void conclude(Exchange exchange, Verdict verdict) {
    switch (verdict) {
      case Accepted token -> admit(exchange, token);
      case Refused(String reason) -> fail(exchange, KnownClient.printable(reason));
      case Undecided(String reason) -> refusals.disconnect(exchange, KnownClient.printable(reason));
    }
  }

  private void admit(Exchange exchange, Accepted token) {
    Client.Login earlier = exchange.client().login();
    long lifetimeMs =
        Math.min(token.expiresAtWallMs() - mirror.scheduler().wallClockMs(), MAX_LIFETIME_MS);
    if (lifetimeMs <= 0) {
      fail(exchange, "Expired JWT");
    } else if (earlier != null && !earlier.user().equals(token.user())) {
      fail(exchange, "a connection cannot change its user");
    } else if (mirror.catalog().access().isBlocked(token.user())) {
      fail(exchange, token.user() + " is blocked");
    } else {
      gate.admitBearer(exchange.client(), token.user(), lifetimeMs);
      exchange.answer(new SaslAuthenticateResponseData().setSessionLifetimeMs(lifetimeMs));
    }
  }

  private void fail(Exchange exchange, String reason) {
    refusals.fail(
        exchange,
        "Refused the OAUTHBEARER login by " + exchange.client().describe() + ": " + reason,
        reason);
  }
}
