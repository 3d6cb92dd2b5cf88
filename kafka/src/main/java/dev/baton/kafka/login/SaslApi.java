package dev.baton.kafka.login;

import dev.baton.core.proto.Credential;
import dev.baton.core.proto.User;
import dev.baton.kafka.access.AccessGate;
import dev.baton.kafka.clients.ClientLibrary.Trait;
import dev.baton.kafka.clients.ClientProfile;
import dev.baton.kafka.listener.Listener;
import dev.baton.kafka.listener.PlainUsers;
import dev.baton.kafka.memory.Limits;
import dev.baton.kafka.metrics.LoopCounters;
import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.wire.Client;
import dev.baton.kafka.wire.ConnectionPhase;
import dev.baton.kafka.wire.Exchange;
import dev.baton.kafka.wire.RefusalLog;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import javax.security.sasl.SaslException;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.message.SaslHandshakeResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;
import org.jspecify.annotations.Nullable;

/**
 * SaslHandshake and SaslAuthenticate. A connection gets one attempt, and logs in again only with a
 * newer token.
 */
public final class SaslApi implements AutoCloseable {

  /** With a heartbeat interval, well within kafka-python's session timeout of 10 s. */
  private static final long HUNG_MS = 3_000;

  private final Mirror mirror;

  private final AccessGate gate;
  private final LoopCounters counters;
  private final LoginWorkers workers;
  private final LoginRefusals refusals;
  private final BearerLogins bearers;

  public SaslApi(Mirror mirror, AccessGate gate, LoopCounters counters, Executor loop) {
    this.mirror = mirror;

    this.gate = gate;
    this.counters = counters;
    this.workers = new LoginWorkers(loop);
    this.refusals = new LoginRefusals(mirror, counters, new RefusalLog(SaslApi.class));
    this.bearers = new BearerLogins(mirror, gate, refusals, loop);
  }

  /** For a node that does not authenticate, and for a client that speaks out of turn. */
  public static void refuse(Exchange exchange, ApiMessage request) {
    short code = Errors.ILLEGAL_SASL_STATE.code();
    exchange.client().closeAfterAnswers();
    exchange.answer(
        request instanceof SaslHandshakeRequestData
            ? new SaslHandshakeResponseData().setErrorCode(code)
            : new SaslAuthenticateResponseData().setErrorCode(code));
  }

  public void handshake(Exchange exchange, SaslHandshakeRequestData request) {
    Client client = exchange.client();
    if (!mayBegin(exchange, request.mechanism())) {
      refuse(exchange, request);
      return;
    }
    List<String> offered = client.listener().info().getMechanismsList();
    var response = new SaslHandshakeResponseData().setMechanisms(offered);
    if (!offered.contains(request.mechanism())) {
      counters.countFailedLogin();
      client.closeAfterAnswers();
      exchange.answer(response.setErrorCode(Errors.UNSUPPORTED_SASL_MECHANISM.code()));
      return;
    }
    client.choseMechanism(request.mechanism());
    if (request.mechanism().equals(Mechanisms.OAUTHBEARER)) {
      bearers.expectToken(client);
    } else {
      client.setResident(new Attempt(client, request.mechanism()));
    }
    if (client.login() != null) {
      exchange.answer(response);
      return;
    }
    if (client.profile().has(Trait.HANGS_IN_LOGIN)) {
      closeIfHung(client);
    }
    if (exchange.version() == 0) {
      client.setPhase(ConnectionPhase.BARE_TOKENS);
    }
    gate.lease()
        .refresh(
            () -> {
              if (gate.lease().isHeld()) {
                exchange.answer(response);
              } else {
                refusals.disconnect(exchange, "this node cannot reach the catalog");
              }
            });
  }

  public void authenticate(Exchange exchange, SaslAuthenticateRequestData request) {
    if (bearers.expectsToken(exchange.client())) {
      bearers.take(exchange, request.authBytes());
    } else if (exchange.client().resident() instanceof Attempt attempt && !attempt.over) {
      if (attempt.claim == null && isNamelessKafkaPython(exchange)) {
        closeIfHung(exchange.client());
      }
      attempt.take(exchange, request.authBytes());
    } else {
      refuse(exchange, request);
    }
  }

  @Override
  public void close() {
    workers.close();
    bearers.close();
  }

  private boolean mayBegin(Exchange handshake, String mechanism) {
    Client client = handshake.client();
    if (client.listener().authentication() != Listener.Authentication.SASL
        || bearers.expectsToken(client)) {
      return false;
    }
    return client.login() == null
        ? client.resident() == null
        : mechanism.equals(Mechanisms.OAUTHBEARER)
            && client.usedListener().getMechanismsList().contains(mechanism)
            && handshake.version() > 0;
  }

  /**
   * By a login's first token. On its later connections kafka-python asks for no versions. Nor do
   * kafkajs and old Sarama, but they count their requests from zero, and it counts from one.
   */
  private static boolean isNamelessKafkaPython(Exchange token) {
    ClientProfile profile = token.client().profile();
    return profile.has(Trait.UNRECOGNIZED)
        && !profile.has(Trait.GREETS_IN_OLDEST_VERSION)
        && token.version() == 0
        && token.header().correlationId() == 2;
  }

  private void closeIfHung(Client client) {
    if (client.isClosed() || client.isPastLogin()) {
      return;
    }
    long leftMs = HUNG_MS - client.quietMs();
    if (leftMs <= 0) {
      client.closeIfQuiet();
    } else {
      mirror.scheduler().after(leftMs, () -> closeIfHung(client));
    }
  }

  /** One connection's login. Its tokens come one at a time. */
  private final class Attempt implements Client.Resident {
    private record Claim(String user, List<Credential> credentials) {}

    private final Client client;
    private final String mechanism;
    private final Authenticator authenticator;
    private @Nullable Claim claim;
    private boolean over;

    Attempt(Client client, String mechanism) {
      this.client = client;
      this.mechanism = mechanism;
      this.authenticator =
          mechanism.equals(Mechanisms.PLAIN)
              ? new PlainAuthenticator(client.listener().info().getMechanismsList())
              : new ScramAuthenticator(ScramMechanism.forMechanismName(mechanism));
    }

    @Override
    public void hurry() {}

    @Override
    public void close() {
      workers.abandon(client);
    }

    void take(Exchange exchange, byte[] token) {
      boolean fits = token.length <= Limits.LOGIN_TOKEN_BYTES;
      PlainUsers listed = client.listener().plainUsers();
      if (fits && listed != null && mechanism.equals(Mechanisms.PLAIN)) {
        takeListed(exchange, listed, token);
        return;
      }
      if (claim == null && fits) {
        claim = claimIn(token).orElse(null);
      }
      Claim claimed = claim;
      if (claimed == null || !fits) {
        fail(exchange);
        return;
      }
      workers.submit(
          client,
          () -> answer(token, claimed.credentials()),
          answer -> answer.ifPresentOrElse(a -> send(exchange, claimed, a), () -> fail(exchange)),
          exchange::finish);
    }

    private void takeListed(Exchange exchange, PlainUsers users, byte[] token) {
      PlainAuthenticator.Message login;
      try {
        login = PlainAuthenticator.parse(token);
      } catch (SaslException _) {
        fail(exchange);
        return;
      }
      users
          .logIn(login.user(), login.password())
          .filter(_ -> !mirror.catalog().access().isBlocked(login.user()))
          .ifPresentOrElse(
              isListed -> {
                over = true;
                gate.admitListed(client, login.user(), isListed);
                exchange.answer(new SaslAuthenticateResponseData());
              },
              () -> fail(exchange));
    }

    private Optional<Claim> claimIn(byte[] token) {
      try {
        User user = mirror.catalog().access().user(authenticator.claimedUser(token));
        return Optional.ofNullable(user)
            .filter(it -> !mirror.catalog().access().isBlocked(it.getName()))
            .map(it -> new Claim(it.getName(), authenticator.credentialsOf(it)))
            .filter(it -> !it.credentials().isEmpty());
      } catch (SaslException | RuntimeException _) {
        return Optional.empty();
      }
    }

    private Optional<Authenticator.Answer> answer(byte[] token, List<Credential> credentials) {
      try {
        return Optional.of(authenticator.answer(token, credentials));
      } catch (SaslException | GeneralSecurityException | RuntimeException _) {
        return Optional.empty();
      }
    }

    private void send(Exchange exchange, Claim claimed, Authenticator.Answer answer) {
      if (answer.proved()) {
        over = true;
        gate.admit(
            client,
            claimed.user(),
            user -> authenticator.credentialsOf(user).equals(claimed.credentials()));
      }
      exchange.answer(
          new SaslAuthenticateResponseData().setAuthBytes(answer.token().toByteArray()));
    }

    /** An unknown name stays out of the log, since it may be a password in the wrong field. */
    private void fail(Exchange exchange) {
      over = true;
      String who = claim == null ? "a name without such a credential" : claim.user();
      refusals.fail(
          exchange,
          "Refused the " + mechanism + " login of " + who + " by " + client.describe(),
          "invalid credentials for " + mechanism);
    }
  }
}
