package dev.baton.kafka;

import static dev.baton.kafka.Samples.BY_NAME;
import static dev.baton.kafka.Samples.batch;
import static dev.baton.kafka.Samples.metadata;
import static dev.baton.kafka.Samples.produce;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.kafka.login.Credentials;
import dev.baton.kafka.memory.Limits;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.errors.SaslAuthenticationException;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.message.SaslHandshakeResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.security.scram.internals.ScramFormatter;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;
import org.apache.kafka.common.security.scram.internals.ScramMessages.ClientFinalMessage;
import org.apache.kafka.common.security.scram.internals.ScramMessages.ClientFirstMessage;
import org.apache.kafka.common.security.scram.internals.ScramMessages.ServerFirstMessage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LoginTest extends OnSecuredRealm {
  private static final String NONCE = "mine";

  @ParameterizedTest
  @ValueSource(strings = {"SCRAM-SHA-256", "SCRAM-SHA-512", "PLAIN"})
  void aStockClientGetsInWithTheRightPasswordOnly(String mechanism) throws Exception {
    try (var right = Admin.create(stockConfig(mechanism, "root", PASSWORD));
        var wrong = Admin.create(stockConfig(mechanism, "root", "guess"));
        var unknown = Admin.create(stockConfig(mechanism, "nobody", PASSWORD))) {
      assertThat(right.listTopics().names().get()).containsExactly(Samples.TOPIC);
      for (Admin refused : new Admin[] {wrong, unknown}) {
        assertThatThrownBy(() -> refused.listTopics().names().get())
            .cause()
            .isInstanceOf(SaslAuthenticationException.class)
            .hasMessage("Authentication failed: invalid credentials for " + mechanism);
      }
    }
  }

  @Test
  void closesAKafkaPythonClientThatSendsNothingAfterItsLogin() throws IOException {
    try (var working = new RawClient(realm.old, "own-id");
        var hung = new RawClient(realm.old, "own-id")) {
      for (RawClient python : List.of(working, hung)) {
        python.call(Samples.hello("kafka-python"), 3, ApiVersionsResponseData.class);
        assertThat(tryPlain(python, "\0root\0" + PASSWORD).errorCode()).isZero();
        working.call(new MetadataRequestData(), 9, MetadataResponseData.class);
      }

      assertThat(hung.isClosedByBroker()).isTrue();
      assertThat(working.call(new MetadataRequestData(), 9, MetadataResponseData.class).brokers())
          .isNotEmpty();
    }
  }

  /** kafka-python names itself only on its first connection. */
  @Test
  void freesOneThatHangsOnALaterConnectionToo() throws Exception {
    try (var sarama = new RawClient(realm.old, "own-id");
        var hung = new RawClient(realm.old, "own-id")) {
      hung.skipCorrelationId();
      for (RawClient client : List.of(sarama, hung)) {
        client.call(
            new SaslHandshakeRequestData().setMechanism("PLAIN"),
            1,
            SaslHandshakeResponseData.class);
        var login =
            new SaslAuthenticateRequestData().setAuthBytes(("\0root\0" + PASSWORD).getBytes(UTF_8));
        assertThat(client.call(login, 0, SaslAuthenticateResponseData.class).errorCode()).isZero();
      }

      assertThat(hung.isClosedByBroker()).isTrue();
      assertThat(sarama.call(new MetadataRequestData(), 7, MetadataResponseData.class).brokers())
          .isNotEmpty();
    }
  }

  @Test
  void servesNothingBeforeALogin() throws IOException {
    try (var client = new RawClient(realm.old)) {
      client.call(new ApiVersionsRequestData(), 0, ApiVersionsResponseData.class);
      client.send(produce(0, batch(1)).setAcks((short) 0), BY_NAME);

      assertThat(client.isClosedByBroker()).isTrue();
      assertThat(realm.get(() -> realm.old.calls)).isZero();
    }
  }

  @Test
  void takesOnlySmallRequestsBeforeALogin() throws IOException {
    try (var client = new RawClient(realm.old)) {
      client.sendBytes(ByteBuffer.allocate(6).putInt(Limits.LOGIN_REQUEST_BYTES + 1).array());

      assertThat(client.isClosedByBroker()).isTrue();
    }
  }

  @Test
  void closesAConnectionThatDoesNotLogInInTime() throws IOException {
    try (var idle = new RawClient(realm.old);
        var loggedIn = logIn("root")) {
      idle.call(new ApiVersionsRequestData(), 0, ApiVersionsResponseData.class);

      realm.skipMs(Limits.LOGIN_MS);

      assertThat(idle.isClosedByBroker()).isTrue();
      assertThat(loggedIn.call(metadata(), 9, MetadataResponseData.class).brokers()).isNotEmpty();
    }
  }

  @Test
  void aWaitForTheNodeDoesNotCountAgainstALogin() throws IOException {
    var login =
        new SaslAuthenticateRequestData().setAuthBytes(("\0root\0" + PASSWORD).getBytes(UTF_8));
    var queued = new ArrayList<RawClient>();
    try (var onOneLoop = logIn("root");
        var onTheOther = logIn("root")) {
      // Each password takes milliseconds to hash, so these outlast the next sweep.
      for (int i = 0; i < 200; i++) {
        queued.add(new RawClient(realm.old));
        var handshake = new SaslHandshakeRequestData().setMechanism("PLAIN");
        queued.getLast().call(handshake, 1, SaslHandshakeResponseData.class);
      }
      for (RawClient client : queued) {
        client.send(login, 1);
      }
      // Once a loop has answered these, it has read the logins that came before them.
      for (int i = 0; i < 5; i++) {
        onOneLoop.call(metadata(), 9, MetadataResponseData.class);
        onTheOther.call(metadata(), 9, MetadataResponseData.class);
      }

      realm.skipMs(Limits.LOGIN_MS);

      for (RawClient client : queued) {
        assertThat(client.receive(SaslAuthenticateResponseData.class).errorCode()).isZero();
      }
    } finally {
      for (RawClient client : queued) {
        client.close();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "ann", "\0ann\0", "\0ann\0guess", "root\0ann\0" + PASSWORD})
  void aFailedLoginEndsTheConnection(String token) throws IOException {
    try (var client = new RawClient(realm.old)) {
      assertThat(tryPlain(client, token).errorCode())
          .isEqualTo(Errors.SASL_AUTHENTICATION_FAILED.code());
      assertThat(client.isClosedByBroker()).isTrue();
    }
  }

  @Test
  void namesItsMechanismsToAClientThatWantsAnother() throws IOException {
    try (var client = new RawClient(realm.old)) {
      var response = handshake(client, "GSSAPI", 1);

      assertThat(response.errorCode()).isEqualTo(Errors.UNSUPPORTED_SASL_MECHANISM.code());
      assertThat(response.mechanisms()).contains("SCRAM-SHA-512");
    }
  }

  @Test
  void aConnectionCannotBecomeSomeoneElse() throws IOException {
    try (var client = logIn("ann")) {
      assertThat(handshake(client, "PLAIN", 1).errorCode())
          .isEqualTo(Errors.ILLEGAL_SASL_STATE.code());
      assertThat(client.isClosedByBroker()).isTrue();
    }
  }

  @Test
  void takesBareTokensAndTheNonceOfOldLibrdkafka() throws Exception {
    try (var client = new RawClient(realm.old)) {
      sendBare(client, bareScramProof(client, nonce -> NONCE + nonce));

      assertThat(UTF_8.decode(client.receiveFrame()).toString()).startsWith("v=");
      assertThat(client.call(metadata(), 9, MetadataResponseData.class).brokers()).isNotEmpty();
    }
  }

  @Test
  void refusesAProofThatWasMadeForAnotherChallenge() throws Exception {
    try (var first = new RawClient(realm.old);
        var second = new RawClient(realm.old)) {
      byte[] overheard = bareScramProof(first, nonce -> nonce);
      bareScramProof(second, nonce -> nonce);

      sendBare(second, overheard);

      assertThat(second.isClosedByBroker()).isTrue();
    }
  }

  @Test
  void refusesAUserThatIsRemovedHalfWayThroughItsLogin() throws Exception {
    try (var client = new RawClient(realm.old)) {
      byte[] proof = bareScramProof(client, nonce -> nonce);
      change(Credentials.removing("ann"));

      sendBare(client, proof);

      assertThat(client.isClosedByBroker()).isTrue();
    }
  }

  @Test
  void aNodeWithoutSaslServesNobodyOnceTheRealmHasUsers() throws IOException {
    try (var open = new FakeRealm();
        var early = new RawClient(open.old)) {
      early.call(metadata(), 9, MetadataResponseData.class);

      open.run(() -> open.access.apply(Credentials.setting("ann", PASSWORD, false)));

      assertThat(early.isClosedByBroker()).isTrue();
      try (var late = new RawClient(open.old)) {
        late.send(metadata(), 9);
        assertThat(late.isClosedByBroker()).isTrue();
      }
    }
  }

  private static byte[] bareScramProof(RawClient client, UnaryOperator<String> returnedNonce)
      throws Exception {
    handshake(client, "SCRAM-SHA-256", 0);
    var opening = new ClientFirstMessage("ann", NONCE, Map.of());
    sendBare(client, opening.toBytes());
    var challenge = new ServerFirstMessage(client.receiveFrame().array());
    var last =
        new ClientFinalMessage("n,,".getBytes(UTF_8), returnedNonce.apply(challenge.nonce()));
    var formulas = new ScramFormatter(ScramMechanism.SCRAM_SHA_256);
    byte[] salted = formulas.saltedPassword(PASSWORD, challenge.salt(), challenge.iterations());
    last.proof(formulas.clientProof(salted, opening, challenge, last));
    return last.toBytes();
  }

  private static void sendBare(RawClient client, byte[] token) throws IOException {
    client.sendBytes(ByteBuffer.allocate(4 + token.length).putInt(token.length).put(token).array());
  }

  private static SaslHandshakeResponseData handshake(RawClient client, String name, int version)
      throws IOException {
    var request = new SaslHandshakeRequestData().setMechanism(name);
    return client.call(request, version, SaslHandshakeResponseData.class);
  }
}
