package dev.baton.adopt.survey;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.adopt.BothSides;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.security.auth.SecurityProtocol;
import org.apache.kafka.common.security.oauthbearer.OAuthBearerValidatorCallbackHandler;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class LoginObjectionsTest {
  private static final String OF_LISTENER = "listener.name.clients.";

  private final BothSides sides = new BothSides();
  private final Map<String, String> configs = sides.brokerConfigs;
  private final Map<String, String> supplied = new HashMap<>();
  private Map<String, Map<String, String>> own = Map.of();

  @BeforeEach
  void offerEveryLogin() {
    sides.useAcls();
    configs.put("sasl.enabled.mechanisms", "SCRAM-SHA-512,PLAIN,OAUTHBEARER");
    configs.put("ssl.client.auth", "required");
    configs.put("ssl.principal.mapping.rules", "RULE:^CN=(\\w+)$/$1/L, DEFAULT");
    configs.put(
        OF_LISTENER + "oauthbearer.sasl.server.callback.handler.class",
        OAuthBearerValidatorCallbackHandler.class.getName());
    configs.put("sasl.oauthbearer.expected.audience", "kafka, events");
    configs.put("sasl.oauthbearer.expected.issuer", "https://id.example");
    configs.put("sasl.oauthbearer.jwks.endpoint.url", "https://id.example/keys");
    configs.put("sasl.oauthbearer.sub.claim.name", "client_id");
  }

  @ParameterizedTest
  @EnumSource
  void theListenersThatTheCheckPrintsPass(SecurityProtocol protocol) {
    fitTo(protocol);

    assertThat(refusals()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "SSL, client.ca.file, '', client.ca.file=",
    "SSL, client.principal.rules, '', 'rules=RULE:^CN=(\\\\w+)$/$1/L, DEFAULT'",
    "SSL, client.principal.rules, 'RULE:^CN=(\\w+)$/$1/,DEFAULT', principal.rules=",
    "SASL_SSL, protocol, SASL_PLAINTEXT, protocol=SASL_SSL",
    "SASL_SSL, client.ca.file, ca.pem, remove listener.clients.client.ca.file",
    "SASL_SSL, sasl, 'PLAIN,OAUTHBEARER', 'sasl=OAUTHBEARER,PLAIN,SCRAM-SHA-512'",
    "SASL_SSL, plain.users.file, '', plain.users.file=",
    "SASL_SSL, oauth.user.claim, '', oauth.user.claim=client_id",
    "SASL_SSL, oauth.issuer, https://other.example, oauth.issuer=https://id.example",
    "SASL_SSL, oauth.audience, 'kafka,events,billing', 'oauth.audience=kafka, events'",
    "PLAINTEXT, anonymous, Unrestricted, anonymous=acls"
  })
  void aListenerThatAdmitsOthersIsToldItsSetting(
      SecurityProtocol protocol, String key, String value, String remedy) {
    fitTo(protocol);

    own.get("clients").compute(key, (_, _) -> value.isEmpty() ? null : value);

    assertThat(refusals()).anyMatch(it -> it.contains(remedy));
  }

  @ParameterizedTest
  @CsvSource({
    "SSL, ssl.client.auth, requested, ssl.client.auth=required",
    "SASL_SSL, listener.name.clients.ssl.client.auth, required, certificates",
    "SASL_SSL, sasl.enabled.mechanisms, 'SCRAM-SHA-512,GSSAPI', GSSAPI",
    "SASL_SSL, authorizer.class.name, com.example.Rules, com.example.Rules",
    "SASL_SSL, principal.builder.class, com.example.Names, com.example.Names",
    "SASL_SSL, listener.name.clients.plain.sasl.server.callback.handler.class, com.example.Ldap, Ldap",
    "SASL_SSL, listener.name.clients.oauthbearer.sasl.server.callback.handler.class, '', nobody has signed",
    "SASL_SSL, sasl.oauthbearer.expected.audience, '', without an audience",
    "SASL_SSL, super.users, '', super.users",
    "SASL_SSL, allow.everyone.if.no.acl.found, '', allow.everyone"
  })
  void aLoginThatBatonLacksIsRefused(
      SecurityProtocol protocol, String name, String value, String cause) {
    fitTo(protocol);

    configs.put(name, value);

    assertThat(refusals()).singleElement().asString().contains(cause);
  }

  @Test
  void theOperatorSaysWhetherEveryoneIsAllowed() {
    fitTo(SecurityProtocol.SSL);
    configs.put("allow.everyone.if.no.acl.found", "");

    supplied.put("allow.everyone.if.no.acl.found", "False");
    assertThat(refusals()).isEmpty();
    supplied.put("allow.everyone.if.no.acl.found", "true");
    assertThat(refusals()).singleElement().asString().contains("add ACLs");
  }

  @Test
  void brokersMustNameTheirUsersAlike() {
    var other = new HashMap<>(configs);
    other.put("ssl.principal.mapping.rules", "DEFAULT");
    sides.brokers.put(1, other);
    fitTo(SecurityProtocol.SSL);

    assertThat(refusals()).singleElement().asString().contains("differs between the brokers");
  }

  @Test
  void aListenerMayBeUnrestrictedIfItIsOnKafka() {
    fitTo(SecurityProtocol.PLAINTEXT);
    own.get("clients").put("anonymous", "unrestricted");
    assertThat(refusals()).isNotEmpty();

    supplied.put("super.users", "User:ANONYMOUS");
    assertThat(refusals()).isEmpty();
  }

  @Test
  void loginsNeedNoAuthorizerUnlessTheControllersHaveOne() {
    configs.put("authorizer.class.name", "");
    fitTo(SecurityProtocol.SASL_SSL);
    assertThat(refusals()).isEmpty();

    sides.controllerConfigs.put("authorizer.class.name", "any");
    assertThat(refusals()).singleElement().asString().contains("only Kafka's controllers");
  }

  @Test
  void aclsNeedANodeWithLogins() {
    own = Map.of("default", Map.of("protocol", "PLAINTEXT"));

    assertThat(refusals()).singleElement().asString().contains("Kafka enforces ACLs");
  }

  @Test
  void whatKafkaHidesIsLeftToTheOperator() {
    fitTo(SecurityProtocol.SASL_SSL);
    configs.put(OF_LISTENER + "oauthbearer.sasl.oauthbearer.sub.claim.name", "");
    own.get("clients").put("oauth.user.claim", "email");

    assertThat(refusals()).isEmpty();
    assertThat(objections().doubts().toList().toString()).contains("sub.claim.name", "JAAS entry");
  }

  private void fitTo(SecurityProtocol protocol) {
    sides.register(0, new Uuid(1, 1), protocol);
    own = LoginObjections.fittingListeners(sides.view(), sides.configs());
  }

  private List<String> refusals() {
    return objections().refusals().toList();
  }

  private LoginObjections objections() {
    return new LoginObjections(sides.view(), sides.configs(), OwnListeners.of(own), supplied);
  }
}
