package dev.baton.cli.endtoend;

import dev.baton.server.security.Authority;
import dev.baton.server.security.Pem;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginCallbackHandler;
import org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginModule;
import org.apache.kafka.common.security.oauthbearer.OAuthBearerValidatorCallbackHandler;
import org.apache.kafka.common.security.plain.PlainLoginModule;

/** One kind of login for a test's Kafka: of its clients, its brokers and its controller. */
final class KafkaLogins implements AutoCloseable {
  enum Kind {
    MUTUAL_TLS,
    PLAIN,
    OAUTHBEARER
  }

  static final List<String> USERS = List.of("broker", "shop", "stranger");

  final String password = UUID.randomUUID().toString();
  final TestIssuer issuer = new TestIssuer(password);
  private final Kind kind;
  private final Path dir;
  private final Authority authority;

  /** {@code dir} is that of a secured realm, whose CA both sides use. */
  KafkaLogins(Kind kind, Path dir) throws Exception {
    this.kind = kind;
    this.dir = dir;
    authority =
        new Authority(
            new Authority.Identity(
                Pem.read(dir.resolve("ca.pem")).certificates().getFirst(),
                Pem.read(dir.resolve("ca.key")).privateKey()));
  }

  List<String> brokerConfigs() throws Exception {
    var configs =
        new ArrayList<>(
            List.of(
                "listener.security.protocol.map=PLAINTEXT:%s,CONTROLLER:%1$s".formatted(protocol()),
                "inter.broker.listener.name=PLAINTEXT",
                "ssl.keystore.type=PEM",
                "ssl.keystore.location=" + keyStore(authority, "BROKER"),
                "ssl.truststore.type=PEM",
                "ssl.truststore.location=" + dir.resolve("ca.pem"),
                // It has no effect beside SASL.
                "ssl.client.auth=required",
                "ssl.principal.mapping.rules=RULE:^CN=(\\\\w+)$/$1/L,DEFAULT"));
    if (kind == Kind.MUTUAL_TLS) {
      return configs;
    }
    configs.add("sasl.enabled.mechanisms=" + kind);
    configs.add("sasl.mechanism.inter.broker.protocol=" + kind);
    configs.add("sasl.mechanism.controller.protocol=" + kind);
    for (String listener : List.of("listener.name.plaintext.", "listener.name.controller.")) {
      if (kind == Kind.PLAIN) {
        configs.add(listener + "plain.sasl.jaas.config=" + plainEntry(USERS));
      } else {
        String prefix = listener + "oauthbearer.sasl.";
        configs.add(prefix + "jaas.config=" + entry("broker", password));
        configs.add(
            prefix
                + "login.callback.handler.class="
                + OAuthBearerLoginCallbackHandler.class.getName());
        configs.add(
            prefix
                + "server.callback.handler.class="
                + OAuthBearerValidatorCallbackHandler.class.getName());
      }
    }
    configs.addAll(
        List.of(
            "sasl.login.refresh.window.factor=0.5",
            "sasl.oauthbearer.token.endpoint.url=" + issuer.url("/token"),
            "sasl.oauthbearer.jwks.endpoint.url=" + issuer.url("/keys"),
            "sasl.oauthbearer.expected.issuer=" + TestIssuer.NAME,
            "listener.name.plaintext.sasl.oauthbearer.expected.audience=" + TestIssuer.AUDIENCE,
            "listener.name.controller.sasl.oauthbearer.expected.audience=" + TestIssuer.AUDIENCE,
            "sasl.oauthbearer.sub.claim.name=client_id"));
    return configs;
  }

  String plainEntry(List<String> users) {
    return entry("broker", password)
        .replace(
            ";",
            users.stream()
                .map(it -> " user_%s=\"%s\"".formatted(it, password))
                .collect(Collectors.joining("", "", ";")));
  }

  Map<String, String> of(String user) throws Exception {
    return client(user, password, authority);
  }

  /** With a wrong password, a token for another audience, or another CA's certificate. */
  Map<String, String> ofImpostor(String user) throws Exception {
    return client(user, "wrong", Authority.create("another"));
  }

  @Override
  public void close() {
    issuer.close();
  }

  private Map<String, String> client(String user, String secret, Authority signer)
      throws Exception {
    var config = new HashMap<String, String>();
    config.put("security.protocol", protocol());
    config.put("ssl.truststore.type", "PEM");
    config.put("ssl.truststore.location", dir.resolve("ca.pem").toString());
    if (kind == Kind.MUTUAL_TLS) {
      config.put("ssl.keystore.type", "PEM");
      config.put("ssl.keystore.location", keyStore(signer, user).toString());
      return config;
    }
    config.put("sasl.mechanism", kind.name());
    config.put("sasl.jaas.config", entry(user, secret));
    if (kind == Kind.OAUTHBEARER) {
      config.put(
          "sasl.login.callback.handler.class", OAuthBearerLoginCallbackHandler.class.getName());
      config.put("sasl.login.refresh.window.factor", "0.5");
      config.put("sasl.oauthbearer.token.endpoint.url", issuer.url("/token"));
    }
    return config;
  }

  private String entry(String user, String secret) {
    return kind == Kind.OAUTHBEARER
        ? "%s required clientId=\"%s\" clientSecret=\"%s\";"
            .formatted(OAuthBearerLoginModule.class.getName(), user, secret)
        : "%s required username=\"%s\" password=\"%s\";"
            .formatted(PlainLoginModule.class.getName(), user, secret);
  }

  private String protocol() {
    return kind == Kind.MUTUAL_TLS ? "SSL" : "SASL_SSL";
  }

  private Path keyStore(Authority signer, String name) throws Exception {
    var issued = signer.issue(name, List.of("127.0.0.1"), Authority.LIFETIME);
    return Files.writeString(
        Files.createTempFile(dir, name, ".pem"), issued.keyPem() + issued.certificatePem());
  }
}
