package dev.baton.adopt.survey;

import static dev.baton.kafka.login.Mechanisms.OAUTHBEARER;
import static dev.baton.kafka.login.Mechanisms.PLAIN;
import static org.apache.kafka.common.config.SaslConfigs.SASL_OAUTHBEARER_EXPECTED_AUDIENCE;
import static org.apache.kafka.common.config.SaslConfigs.SASL_OAUTHBEARER_EXPECTED_ISSUER;
import static org.apache.kafka.common.config.SaslConfigs.SASL_OAUTHBEARER_JWKS_ENDPOINT_URL;
import static org.apache.kafka.common.config.SaslConfigs.SASL_OAUTHBEARER_JWT_VALIDATOR_CLASS;
import static org.apache.kafka.common.config.SaslConfigs.SASL_OAUTHBEARER_SUB_CLAIM_NAME;

import dev.baton.kafka.login.Mechanisms;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.function.Predicate;
import org.apache.kafka.common.config.internals.BrokerSecurityConfigs;
import org.apache.kafka.common.security.ssl.SslPrincipalMapper;

/**
 * What a listener of Baton's must be set to, so that it admits the clients of one of Kafka's under
 * the same names.
 */
final class ListenerNeeds {
  private static final String KAFKAS_CLASSES = "org.apache.kafka.common.security.";
  private static final String HANDLER =
      BrokerSecurityConfigs.SASL_SERVER_CALLBACK_HANDLER_CLASS_CONFIG;
  private static final String RULES = BrokerSecurityConfigs.SSL_PRINCIPAL_MAPPING_RULES_CONFIG;

  /**
   * One setting of Baton's listener.
   *
   * @param value one that would do, with a word in capitals where only the operator knows it. It is
   *     empty if the setting must be absent, as is what {@code isMetBy} gets then
   * @param cause what Kafka's listener does
   */
  record Need(String key, String value, Predicate<String> isMetBy, String cause) {}

  final List<Need> needs = new ArrayList<>();

  /** What no setting of Baton's could match. */
  final List<String> refusals = new ArrayList<>();

  /** What Kafka does not show, so that only the operator can compare it. */
  final List<String> doubts = new ArrayList<>();

  private final BrokerListener theirs;

  /** {@code own} are the settings of Baton's listener, if there is one yet. */
  ListenerNeeds(BrokerListener theirs, Map<String, String> own) {
    this.theirs = theirs;
    String protocol = theirs.protocol().name;
    needs.add(new Need("protocol", protocol, protocol::equals, "is " + protocol));
    theirs.values(BrokerSecurityConfigs.PRINCIPAL_BUILDER_CLASS_CONFIG).stream()
        .filter(it -> !it.startsWith(KAFKAS_CLASSES))
        .forEach(it -> refuseClass("principal builder", it));
    ofCertificates();
    if (theirs.hasSasl()) {
      ofMechanisms(own);
    }
  }

  private void ofCertificates() {
    if (!theirs.needsCertificate() && !theirs.namesByCertificate()) {
      needs.add(new Need("client.ca.file", "", String::isEmpty, "needs no certificate"));
      return;
    }
    if (!theirs.needsCertificate()) {
      refuse(
          "takes clients with and without a certificate, and Baton's cannot; give the others a listener of their own, and set %s=required"
              .formatted(theirs.key("ssl.client.auth")));
    }
    needs.add(new Need("client.ca.file", "CA.pem", it -> !it.isEmpty(), "asks for certificates"));
    doubt("its trust store; client.ca.file must have the same authorities");
    if (theirs.namesByCertificate()) {
      String rules = agreed(RULES, theirs.values(RULES), "DEFAULT");
      needs.add(
          new Need(
              "client.principal.rules",
              rules,
              it -> canonical(it).equals(canonical(rules)),
              "names its users by " + RULES));
    }
  }

  private static String canonical(String rules) {
    return SslPrincipalMapper.fromRules(rules.isEmpty() ? "DEFAULT" : rules).toString();
  }

  private void ofMechanisms(Map<String, String> own) {
    SortedSet<String> all = theirs.mechanisms();
    all.stream()
        .filter(it -> !Mechanisms.KNOWN.contains(it))
        .forEach(
            it ->
                refuse(
                    "offers %s, which Baton lacks; move its clients to SCRAM, and take it out of %s"
                        .formatted(it, theirs.key("sasl.enabled.mechanisms"))));
    List<String> known = all.stream().filter(Mechanisms.KNOWN::contains).toList();
    String list = known.isEmpty() ? "SCRAM-SHA-512" : String.join(",", known);
    needs.add(new Need("sasl", list, it -> items(it).containsAll(known), "offers " + all));
    for (String mechanism : known) {
      theirs.values(mechanism, HANDLER).stream()
          .filter(it -> !it.startsWith(KAFKAS_CLASSES))
          .forEach(it -> refuseClass("callback handler", it));
    }
    if (known.contains(PLAIN)) {
      needs.add(
          new Need(
              "plain.users.file",
              "JAAS_ENTRY.conf",
              it -> !it.isEmpty(),
              "has PLAIN's users in a JAAS entry, which every node needs in a file"));
      doubt("its JAAS entry for PLAIN; plain.users.file must have the same users");
    }
    if (known.contains(OAUTHBEARER)) {
      ofTokens(own);
    }
    items(own.getOrDefault("sasl", "")).stream()
        .filter(it -> !all.contains(it))
        .forEach(
            it ->
                doubts.add(
                    "Baton offers %s at Kafka's listener %s, and Kafka does not; take it out of sasl, unless you want that"
                        .formatted(it, theirs.name())));
  }

  private void ofTokens(Map<String, String> own) {
    SortedSet<String> handlers = theirs.values(OAUTHBEARER, HANDLER);
    if (handlers.isEmpty() || handlers.stream().anyMatch(it -> it.contains(".unsecured."))) {
      refuse(
          "takes tokens that nobody has signed; give its clients an issuer's, and set %s=%soauthbearer.OAuthBearerValidatorCallbackHandler"
              .formatted(theirs.key(OAUTHBEARER, HANDLER), KAFKAS_CLASSES));
    }
    theirs.values(OAUTHBEARER, SASL_OAUTHBEARER_JWT_VALIDATOR_CLASS).stream()
        .filter(it -> !it.startsWith(KAFKAS_CLASSES))
        .forEach(it -> refuseClass("token validator", it));

    String claim = ofToken(SASL_OAUTHBEARER_SUB_CLAIM_NAME, "sub");
    needToken("user.claim", claim, it -> claim.equals(it.isEmpty() ? "sub" : it));

    String issuer = ofToken(SASL_OAUTHBEARER_EXPECTED_ISSUER, "");
    needToken("issuer", issuer, issuer::equals);
    if (isUnset(SASL_OAUTHBEARER_EXPECTED_ISSUER)) {
      doubt("the iss of its clients' tokens; oauth.issuer must be that");
    }

    String audiences = ofToken(SASL_OAUTHBEARER_EXPECTED_AUDIENCE, "");
    needToken("audience", audiences, it -> items(it).equals(items(audiences)));
    if (isUnset(SASL_OAUTHBEARER_EXPECTED_AUDIENCE)) {
      refuse(
          "takes tokens without an audience, and Baton does not; have the issuer add an aud, and set %s to it"
              .formatted(theirs.key(SASL_OAUTHBEARER_EXPECTED_AUDIENCE)));
    }

    // The same keys may be at another address, and Baton fetches none by http beyond loopback.
    String keys = ofToken(SASL_OAUTHBEARER_JWKS_ENDPOINT_URL, "");
    needToken(
        "jwks.url",
        keys.replaceFirst("^http:(?!//(localhost|127\\.0\\.0\\.1)[:/])", "https:"),
        _ -> true);
    if (!keys.isEmpty() && !keys.equals(own.getOrDefault("oauth.jwks.url", keys))) {
      doubt(
          "whether oauth.jwks.url has the same keys as its " + SASL_OAUTHBEARER_JWKS_ENDPOINT_URL);
    }
  }

  /** Empty if Kafka hides it. */
  private String ofToken(String config, String otherwise) {
    if (theirs.hides(OAUTHBEARER, config)) {
      doubt(theirs.key(OAUTHBEARER, config) + "; Baton's oauth settings must have the same value");
      return "";
    }
    return agreed(config, theirs.values(OAUTHBEARER, config), otherwise);
  }

  private boolean isUnset(String config) {
    return !theirs.hides(OAUTHBEARER, config) && theirs.values(OAUTHBEARER, config).isEmpty();
  }

  private void needToken(String key, String value, Predicate<String> isMetBy) {
    needs.add(
        value.isEmpty()
            ? new Need("oauth." + key, "AS_ON_KAFKA", _ -> true, "takes tokens")
            : new Need("oauth." + key, value, isMetBy, "takes tokens with that " + key));
  }

  private String agreed(String config, SortedSet<String> values, String otherwise) {
    if (values.size() > 1) {
      refuse("differs between the brokers in %s; give them all the same".formatted(config));
    }
    return values.isEmpty() ? otherwise : values.getFirst();
  }

  private static Set<String> items(String list) {
    return BrokerListener.items(Set.of(list));
  }

  private void refuseClass(String role, String name) {
    refuse(
        "has the %s %s, which Baton cannot run; move its clients to a listener with Kafka's own, and remove this one"
            .formatted(role, name));
  }

  private void refuse(String what) {
    refusals.add("Kafka's listener " + theirs.name() + " " + what);
  }

  private void doubt(String what) {
    doubts.add("Kafka's listener " + theirs.name() + " does not show " + what);
  }
}
