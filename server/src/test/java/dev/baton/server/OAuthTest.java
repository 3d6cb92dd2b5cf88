package dev.baton.server;

import static dev.baton.server.MockIssuer.claims;
import static dev.baton.server.TestNodes.TOPIC;
import static dev.baton.server.TestNodes.insist;
import static dev.baton.server.TestNodes.producer;
import static dev.baton.server.TestNodes.write;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.PlainJWT;
import com.nimbusds.jwt.SignedJWT;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import dev.baton.kafka.listener.TokenVerifier.Accepted;
import dev.baton.kafka.listener.TokenVerifier.Refused;
import dev.baton.kafka.listener.TokenVerifier.Undecided;
import dev.baton.server.net.Address;
import dev.baton.server.security.Authority;
import dev.baton.server.security.JwtVerifier;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.errors.SaslAuthenticationException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.SaslAuthenticateRequest;
import org.apache.kafka.common.requests.SaslAuthenticateResponse;
import org.apache.kafka.common.requests.SaslHandshakeRequest;
import org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginCallbackHandler;
import org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginModule;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class OAuthTest {
  private static final Duration HOUR = Duration.ofHours(1);

  @AutoClose private MockIssuer issuer;
  @AutoClose private TestNodes nodes;
  private String address;

  @BeforeEach
  void create(@TempDir Path dir) throws Exception {
    issuer = new MockIssuer();
    nodes = new TestNodes(dir);
    address = nodes.freeAddress();
  }

  @Test
  void takesOnlyCurrentTokensThatTheIssuerHasSignedForThisAudience() throws Exception {
    JwtVerifier verifier = verifier();
    assertThat(verifier.verify(issuer.sign(ann()))).isInstanceOf(Accepted.class);
    var symmetric = new SignedJWT(new JWSHeader(JWSAlgorithm.HS256), ann().build());
    symmetric.sign(new MACSigner(new byte[32]));

    assertThat(
            List.of(
                "not.a.token",
                new PlainJWT(ann().build()).serialize(),
                symmetric.serialize(),
                issuer.sign(ann().issuer("https://other.example")),
                issuer.sign(ann().audience("billing")),
                issuer.sign(ann().audience(List.of())),
                issuer.sign(ann().expirationTime(null)),
                issuer.sign(ann().notBeforeTime(Date.from(Instant.now().plus(HOUR)))),
                issuer.sign(claims("ann", HOUR.negated())),
                issuer.sign(ann().subject(null)),
                issuer.sign(ann().subject("")),
                issuer.sign(ann().subject("*"))))
        .map(verifier::verify)
        .hasOnlyElementsOfType(Refused.class);
    issuer.replaceKey("first");
    assertThat(verifier.verify(issuer.sign(ann()))).asString().contains("Invalid signature");
  }

  @Test
  void takesBothSpellingsOfAnAccessTokensType() throws Exception {
    JwtVerifier verifier = verifier();
    for (String type : List.of("at+jwt", "application/at+jwt", "application/jwt")) {
      issuer.type = new JOSEObjectType(type);
      assertThat(verifier.verify(issuer.sign(ann()))).isInstanceOf(Accepted.class);
    }
    issuer.type = new JOSEObjectType("logout+jwt");
    assertThat(verifier.verify(issuer.sign(ann()))).isInstanceOf(Refused.class);
  }

  @Test
  void aRunningNodeTakesUpTheIssuersNewAuthority(@TempDir Path dir) throws Exception {
    Authority renewed = Authority.create("renewed");
    var own = renewed.issue("issuer", List.of("127.0.0.1"), HOUR);
    var tls =
        SslContextBuilder.forServer(own.key(), own.certificate()).sslProvider(SslProvider.JDK);
    var server = HttpsServer.create(Loopback.ANY_PORT, 0);
    server.setHttpsConfigurator(new HttpsConfigurator(((JdkSslContext) tls.build()).context()));
    issuer.close();
    issuer = new MockIssuer(server);
    Path file = dir.resolve("issuer.pem");
    Files.writeString(file, Authority.create("former").identity().certificatePem());
    start("kafka.oauth.ca.file=" + file);

    Files.writeString(file, renewed.identity().certificatePem());

    TestNodes.await(
        () -> {
          try (Socket socket = Loopback.connect(Address.parse(address).port())) {
            return logIn(socket, issuer.sign(ann())).error() == Errors.NONE;
          } catch (IOException _) {
            return false;
          }
        });
    assertThat(issuer.keyFetches).hasPositiveValue();
  }

  @Test
  void followsANewKeyAndIsNeverFinalForWantOfKeys() throws Exception {
    JwtVerifier verifier = verifier();
    JwtVerifier late = verifier();
    verifier.checkKeys();
    issuer.replaceKey("second");
    String token = issuer.sign(ann());
    assertThat(verifier.verify(token)).isInstanceOf(Accepted.class);

    issuer.close();
    assertThat(verifier.verify(token)).isInstanceOf(Accepted.class);
    assertThat(issuer.keyFetches).hasValue(2);
    assertThatThrownBy(late::checkKeys).hasMessageContaining("cannot get the keys at");
    assertThat(List.of(token, token, token))
        .map(late::verify)
        .hasOnlyElementsOfType(Undecided.class);
  }

  @Test
  void stockClientsLogInUnderAclsAndRenewOnTheirConnections() throws Exception {
    AdminClient operator = start();
    insist(() -> operator.setExternalUser("ann", true));
    issuer.nextClaims = () -> ann().claim("groups", "g".repeat(12_000));
    try (var admin = Admin.create(client())) {
      admin.createTopics(List.of(new NewTopic(TOPIC, 1, (short) 1))).all().get();
      admin.createAcls(List.of(TestNodes.mayWrite("bob"))).all().get();
    }
    assertRefused(claims("eve", HOUR), TopicAuthorizationException.class);
    assertRefused(ann().audience("billing"), SaslAuthenticationException.class);

    issuer.nextClaims = () -> claims("bob", Duration.ofSeconds(8));
    try (var producer = producer(client())) {
      for (long offset = 0; metric(producer, "successful-reauthentication-total") < 1; offset++) {
        assertThat(write(producer)).isEqualTo(offset);
      }
      assertThat(metric(producer, "record-retry-total")).isZero();
    }
  }

  @Test
  void aLoginEndsWithItsTokenUnlessTheSameUserRenewsIt() throws Exception {
    start();
    try (var admin = Admin.create(client())) {
      admin.describeCluster().nodes().get();
    }
    int port = Address.parse(address).port();
    try (Socket lapsing = Loopback.connect(port);
        Socket renewing = Loopback.connect(port)) {
      String brief = issuer.sign(claims("ann", Duration.ofSeconds(4)));
      assertThat(logIn(renewing, brief).error()).isEqualTo(Errors.NONE);
      long lifetimeMs = logIn(lapsing, brief).sessionLifetimeMs();
      assertThat(lifetimeMs).isBetween(1L, 4_000L);
      Thread.sleep(lifetimeMs + 10);

      var metadata = MetadataRequest.Builder.allTopics().build();
      assertThatThrownBy(() -> ask(lapsing, metadata)).isInstanceOf(EOFException.class);
      assertThat(logIn(renewing, issuer.sign(ann())).error()).isEqualTo(Errors.NONE);
      assertThat(ask(renewing, metadata).errorCounts()).isEmpty();
      assertThat(logIn(renewing, issuer.sign(claims("bob", HOUR))).errorMessage())
          .contains("cannot change its user");
    }
  }

  private static JWTClaimsSet.Builder ann() {
    return claims("ann", HOUR);
  }

  private JwtVerifier verifier() throws IOException {
    return new JwtVerifier(
        new JwtVerifier.Issuer(
            MockIssuer.NAME,
            URI.create(issuer.url("/keys")),
            Optional.empty(),
            List.of(MockIssuer.AUDIENCE),
            "sub"),
        Optional.empty());
  }

  private AdminClient start(String... more) throws Exception {
    String settings =
        """
        kafka.listen=%s
        kafka.sasl=OAUTHBEARER
        kafka.oauth.issuer=%s
        kafka.oauth.audience=%s
        kafka.oauth.jwks.url=%s
        """
            .formatted(address, MockIssuer.NAME, MockIssuer.AUDIENCE, issuer.url("/keys"));
    return nodes.start(1, "main", nodes.freeAddress(), settings + String.join("\n", more));
  }

  private Map<String, Object> client() {
    System.setProperty("org.apache.kafka.sasl.oauthbearer.allowed.urls", issuer.url("/token"));
    Map<String, Object> settings = nodes.client(address, "SASL_PLAINTEXT");
    settings.put("sasl.mechanism", "OAUTHBEARER");
    settings.put("sasl.oauthbearer.token.endpoint.url", issuer.url("/token"));
    settings.put("sasl.login.callback.handler.class", OAuthBearerLoginCallbackHandler.class);
    settings.put("sasl.login.refresh.window.factor", 0.5);
    settings.put(
        "sasl.jaas.config",
        OAuthBearerLoginModule.class.getName() + " required clientId=any clientSecret=any;");
    return settings;
  }

  private void assertRefused(JWTClaimsSet.Builder claims, Class<? extends Exception> cause) {
    issuer.nextClaims = () -> claims;
    try (var admin = Admin.create(client())) {
      assertThatThrownBy(() -> admin.describeTopics(List.of(TOPIC)).allTopicNames().get())
          .hasCauseInstanceOf(cause);
    }
  }

  private static double metric(KafkaProducer<?, ?> producer, String name) {
    return producer.metrics().values().stream()
        .filter(it -> it.metricName().name().equals(name))
        .mapToDouble(it -> (Double) it.metricValue())
        .max()
        .orElseThrow();
  }

  private static SaslAuthenticateResponse logIn(Socket socket, String token) throws IOException {
    var mechanism = new SaslHandshakeRequestData().setMechanism("OAUTHBEARER");
    ask(socket, new SaslHandshakeRequest.Builder(mechanism).build());
    byte[] message = ("n,,\1auth=Bearer " + token + "\1\1").getBytes(UTF_8);
    var request = new SaslAuthenticateRequestData().setAuthBytes(message);
    return (SaslAuthenticateResponse)
        ask(socket, new SaslAuthenticateRequest.Builder(request).build());
  }

  private static AbstractResponse ask(Socket socket, AbstractRequest request) throws IOException {
    var header = new RequestHeader(request.apiKey(), request.version(), "test", 1);
    byte[] bytes = Utils.toArray(request.serializeWithHeader(header));
    var out = new DataOutputStream(socket.getOutputStream());
    out.writeInt(bytes.length);
    out.write(bytes);
    var in = new DataInputStream(socket.getInputStream());
    return AbstractResponse.parseResponse(ByteBuffer.wrap(in.readNBytes(in.readInt())), header);
  }
}
