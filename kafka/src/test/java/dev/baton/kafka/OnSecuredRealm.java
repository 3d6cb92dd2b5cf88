package dev.baton.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.Listeners;
import dev.baton.core.proto.AccessChange;
import dev.baton.core.proto.Acl;
import dev.baton.core.proto.ListenerInfo;
import dev.baton.kafka.listener.Listener;
import dev.baton.kafka.listener.PortSettings;
import dev.baton.kafka.login.Credentials;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.message.SaslHandshakeResponseData;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;

/** A realm that authenticates, with a topic, the super user root, and ann, who may do nothing. */
@Timeout(60)
abstract class OnSecuredRealm {
  static final String PASSWORD = "correct horse";

  static final AccessChange ROOT = Credentials.setting("root", PASSWORD, true);
  private static final AccessChange ANN = Credentials.setting("ann", PASSWORD, false);

  @AutoClose final FakeRealm realm;

  OnSecuredRealm() {
    this(PortSettings.DEFAULT_LEASE_MS);
  }

  OnSecuredRealm(long leaseMs) {
    realm = new FakeRealm(withLogins(leaseMs));
  }

  static PortSettings withLogins(long leaseMs) {
    return new PortSettings(
        List.of(
            new Listener(
                ListenerInfo.newBuilder()
                    .setName(Listeners.DEFAULT)
                    .addAllMechanisms(List.of("SCRAM-SHA-256", "SCRAM-SHA-512", "PLAIN"))
                    .build(),
                FakeRealm.ANY_PORT,
                Listener.Authentication.SASL,
                null,
                null,
                null)),
        leaseMs);
  }

  @BeforeEach
  void populate() {
    realm.createTopic(Samples.TOPIC, 2);
    change(ROOT);
    change(ANN);
  }

  void change(AccessChange change) {
    realm.run(() -> realm.access.apply(change));
  }

  void allow(Acl.Operation operation, Acl.Resource resource, String name) {
    change(AccessChange.newBuilder().addAddAcls(acl(operation, resource, name)).build());
  }

  void revoke(Acl.Operation operation, Acl.Resource resource, String name) {
    change(AccessChange.newBuilder().addRemoveAcls(acl(operation, resource, name)).build());
  }

  RawClient logIn(String user) throws IOException {
    var client = new RawClient(realm.old);
    assertThat(tryPlain(client, "\0" + user + "\0" + PASSWORD).errorCode()).isZero();
    return client;
  }

  static SaslAuthenticateResponseData tryPlain(RawClient client, String token) throws IOException {
    var handshake = new SaslHandshakeRequestData().setMechanism("PLAIN");
    assertThat(client.call(handshake, 1, SaslHandshakeResponseData.class).errorCode()).isZero();
    var login = new SaslAuthenticateRequestData().setAuthBytes(token.getBytes(UTF_8));
    return client.call(login, 2, SaslAuthenticateResponseData.class);
  }

  Map<String, Object> stockConfig(String mechanism, String user, String password) {
    String module = mechanism.equals("PLAIN") ? "plain.Plain" : "scram.Scram";
    return new HashMap<>(
        Map.of(
            "bootstrap.servers",
            realm.old.bootstrap(),
            "security.protocol",
            "SASL_PLAINTEXT",
            "sasl.mechanism",
            mechanism,
            "sasl.jaas.config",
            "org.apache.kafka.common.security.%sLoginModule required username=\"%s\" password=\"%s\";"
                .formatted(module, user, password)));
  }

  private static Acl.Builder acl(Acl.Operation operation, Acl.Resource resource, String name) {
    return Acl.newBuilder()
        .setPrincipal("User:ann")
        .setHost("*")
        .setResource(resource)
        .setName(name)
        .setOperation(operation);
  }
}
