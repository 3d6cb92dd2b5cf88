package dev.baton.server;

import static dev.baton.server.Settings.either;

import dev.baton.adopt.survey.OwnListeners;
import dev.baton.core.model.Listeners;
import dev.baton.core.proto.ListenerInfo;
import dev.baton.kafka.listener.Listener.Authentication;
import dev.baton.kafka.login.Mechanisms;
import dev.baton.server.security.ClientTrust;
import dev.baton.server.security.JwtVerifier;
import dev.baton.server.security.TlsFiles.Port;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.common.security.auth.SecurityProtocol;
import org.apache.kafka.common.security.ssl.SslPrincipalMapper;

/**
 * The settings of one Kafka listener. Those of the default one begin with {@code kafka.}, and those
 * of any other with {@code listener.NAME.}.
 *
 * @param written those that are set, by what follows the prefix
 */
public record ListenerConfig(
    String name,
    NodeConfig.Endpoint endpoint,
    boolean encrypted,
    Authentication authentication,
    List<String> mechanisms,
    Optional<ClientTrust.Source> clientTrust,
    Optional<JwtVerifier.Issuer> issuer,
    Optional<Path> plainUsers,
    Map<String, String> written) {

  /** What may follow either prefix. */
  static final Set<String> KEYS =
      Set.of(
          "listen",
          "advertise",
          "sasl",
          "anonymous",
          "allow.unauthenticated",
          "allow.unencrypted.logins",
          "plain.users.file",
          "client.ca.file",
          "client.crl.file",
          "client.principal.rules",
          "oauth.issuer",
          "oauth.audience",
          "oauth.jwks.url",
          "oauth.ca.file",
          "oauth.user.claim");

  private static final int DEFAULT_PORT = 9092;

  /** The default one comes first. Beside others, it exists only if {@code kafka.listen} is set. */
  static List<ListenerConfig> allFrom(Settings settings, SecurityConfig security)
      throws StartupException {
    var all = new ArrayList<ListenerConfig>();
    Set<String> names = settings.listenerNames();
    if (names.contains(Listeners.DEFAULT)) {
      throw settings.error("the settings of the default listener begin with kafka., not listener.");
    }
    if (names.isEmpty() || KEYS.stream().anyMatch(key -> settings.isSet("kafka." + key))) {
      if (!names.isEmpty()) {
        checkDefaultBesideOthers(settings, security);
      }
      all.add(read(settings, Listeners.DEFAULT, security.encrypts(Port.KAFKA)));
    }
    for (String name : names) {
      all.add(readNamed(settings, name, security));
    }
    boolean hasLogins = all.stream().anyMatch(ListenerConfig::hasLogins);
    for (ListenerConfig listener : all) {
      listener.checkAnonymous(settings, hasLogins);
      listener.checkExposure(settings, security);
    }
    // As with TLS, a lease without logins is a mistake, and never means an open port.
    if (!hasLogins && settings.isSet("kafka.sasl.lease.ms")) {
      throw settings.error("kafka.sasl is not set");
    }
    return List.copyOf(all);
  }

  /** What an adoption compares with Kafka's listeners. */
  static OwnListeners forAdoption(List<ListenerConfig> all) {
    return new OwnListeners(
        all.stream().map(ListenerConfig::info).toList(),
        all.stream().collect(Collectors.toMap(ListenerConfig::name, ListenerConfig::written)));
  }

  /** Whether its clients prove who they are. */
  boolean hasLogins() {
    return authentication != Authentication.NONE && authentication != Authentication.ANONYMOUS;
  }

  /** The full name of one of its settings. */
  String key(String suffix) {
    return Listeners.prefixOf(name) + "." + suffix;
  }

  ListenerInfo info() {
    return ListenerInfo.newBuilder()
        .setName(name)
        .setAddress(endpoint.advertise().toString())
        .setProtocol((mechanisms.isEmpty() ? "" : "SASL_") + (encrypted ? "SSL" : "PLAINTEXT"))
        .addAllMechanisms(mechanisms)
        .setNeedsCertificate(clientTrust.isPresent())
        .build();
  }

  /** A certificate that is added for a new listener must not turn on TLS on the ports in use. */
  private static void checkDefaultBesideOthers(Settings settings, SecurityConfig security)
      throws StartupException {
    settings.require("kafka.listen");
    if (security.tls().isPresent() && !settings.isSet("tls.ports")) {
      throw settings.error(
          "tls.ports must be set beside named listeners, to say whether kafka.listen has TLS:"
              + " give none, or a list of kafka, peer and admin");
    }
  }

  private static ListenerConfig readNamed(Settings settings, String name, SecurityConfig security)
      throws StartupException {
    String prefix = Listeners.prefixOf(name);
    settings.require(prefix + ".listen");
    String protocol = settings.required(prefix + ".protocol", ListenerConfig::protocol);
    ListenerConfig listener = read(settings, name, protocol.endsWith("SSL"));
    String stated = prefix + ".protocol is " + protocol;
    if (listener.encrypted && security.tls().isEmpty()) {
      throw settings.error(stated + ", which needs tls.cert.file, tls.key.file and tls.ca.file");
    }
    if (!listener.info().getProtocol().equals(protocol)) {
      throw settings.error(
          "%s, but %s.sasl is %s"
              .formatted(stated, prefix, listener.mechanisms.isEmpty() ? "not set" : "set"));
    }
    return listener;
  }

  private static ListenerConfig read(Settings settings, String name, boolean encrypted)
      throws StartupException {
    String prefix = Listeners.prefixOf(name);
    var endpoint = NodeConfig.endpoint(settings, prefix, DEFAULT_PORT);
    List<String> mechanisms =
        settings.optional(prefix + ".sasl", Mechanisms::parse).orElse(List.of());
    Optional<Boolean> underAcls =
        settings.optional(prefix + ".anonymous", either("acls", "unrestricted", "acls"::equals));
    Optional<ClientTrust.Source> clientTrust = clientTrust(settings, prefix + ".client.");
    if (clientTrust.isPresent() && !encrypted) {
      throw settings.error(prefix + ".client.ca.file needs TLS on " + prefix + ".listen");
    }
    Authentication authentication;
    if (!mechanisms.isEmpty()) {
      authentication = Authentication.SASL;
    } else if (clientTrust.isPresent()) {
      authentication = Authentication.CERTIFICATE;
    } else {
      authentication = underAcls.orElse(false) ? Authentication.ANONYMOUS : Authentication.NONE;
    }
    Optional<JwtVerifier.Issuer> issuer = Optional.empty();
    if (mechanisms.contains(Mechanisms.OAUTHBEARER)) {
      issuer = Optional.of(issuer(settings, prefix + ".oauth."));
    } else if (settings.anySetUnder(prefix + ".oauth.")) {
      throw settings.error(prefix + ".oauth.* is set, but " + prefix + ".sasl lacks OAUTHBEARER");
    }
    Optional<Path> plainUsers = settings.optional(prefix + ".plain.users.file", settings::path);
    if (plainUsers.isPresent() && !mechanisms.contains(Mechanisms.PLAIN)) {
      throw settings.error(
          prefix + ".plain.users.file is set, but " + prefix + ".sasl lacks PLAIN");
    }
    var written = new HashMap<String, String>();
    for (String key : KEYS) {
      settings.optional(prefix + "." + key, it -> it).ifPresent(it -> written.put(key, it));
    }
    return new ListenerConfig(
        name,
        endpoint,
        encrypted,
        authentication,
        mechanisms,
        clientTrust,
        issuer,
        plainUsers,
        written);
  }

  /**
   * An issuer signs tokens for other services too, so neither name nor audience may be left out.
   */
  private static JwtVerifier.Issuer issuer(Settings settings, String prefix)
      throws StartupException {
    return new JwtVerifier.Issuer(
        settings.required(prefix + "issuer", value -> value),
        settings.required(prefix + "jwks.url", ListenerConfig::keysUrl),
        settings.optional(prefix + "ca.file", settings::path),
        settings.required(prefix + "audience", value -> List.of(value.split("\\s*,\\s*"))),
        settings.optional(prefix + "user.claim", value -> value).orElse("sub"));
  }

  /** Whoever could change the keys on their way could log in as anyone. */
  private static URI keysUrl(String value) {
    if (!value.matches(
        "https://[^/@]+(/.*)?|file:/.+|http://(localhost|127\\.0\\.0\\.1)(:\\d+)?/.*")) {
      throw new IllegalArgumentException(
          "it must begin with https://HOST, file:/, http://localhost or http://127.0.0.1");
    }
    return URI.create(value);
  }

  private static Optional<ClientTrust.Source> clientTrust(Settings settings, String prefix)
      throws StartupException {
    if (!settings.anySetUnder(prefix)) {
      return Optional.empty();
    }
    return Optional.of(
        new ClientTrust.Source(
            settings.required(prefix + "ca.file", settings::path),
            settings.optional(prefix + "crl.file", settings::path),
            settings
                .optional(prefix + "principal.rules", SslPrincipalMapper::fromRules)
                .orElse(SslPrincipalMapper.fromRules("DEFAULT"))));
  }

  private static String protocol(String value) {
    String word = value.toUpperCase(Locale.ROOT);
    if (!SecurityProtocol.names().contains(word)) {
      throw new IllegalArgumentException(
          "'" + value + "' is not one of " + String.join(", ", SecurityProtocol.names()));
    }
    return word;
  }

  /** Neither default would be safe: one lays the users' data open, and the other stops clients. */
  private void checkAnonymous(Settings settings, boolean nodeHasLogins) throws StartupException {
    boolean applies = nodeHasLogins && !hasLogins();
    if (applies && !settings.isSet(key("anonymous"))) {
      throw settings.error(
          "%s has no logins, and another listener has; say what its clients may do, with %s=unrestricted or acls"
              .formatted(key("listen"), key("anonymous")));
    }
    if (!applies && settings.isSet(key("anonymous"))) {
      throw settings.error(
          key("anonymous") + " is only for a listener without logins, beside one that has them");
    }
  }

  private void checkExposure(Settings settings, SecurityConfig security) throws StartupException {
    boolean allowUnauthenticated = settings.flag(key("allow.unauthenticated"));
    boolean allowUnencryptedLogins = settings.flag(key("allow.unencrypted.logins"));
    if (endpoint.listen().getAddress().isLoopbackAddress()) {
      return;
    }
    if (!hasLogins() && !allowUnauthenticated) {
      throw settings.error(
          "%s is beyond loopback, and clients are not authenticated; set %s, or to accept that, set %s=true"
              .formatted(key("listen"), key("sasl"), key("allow.unauthenticated")));
    }
    for (String revealing : List.of(Mechanisms.PLAIN, Mechanisms.OAUTHBEARER)) {
      if (!encrypted && mechanisms.contains(revealing) && !allowUnencryptedLogins) {
        throw settings.error(
            "%s has %s, which beyond loopback needs TLS on the Kafka port; to let anyone on the network read its logins, set %s=true"
                .formatted(key("sasl"), revealing, key("allow.unencrypted.logins")));
      }
    }
    if (name.equals(Listeners.DEFAULT)) {
      security.checkExposure(Port.KAFKA, endpoint.listen(), settings);
    } else if (!encrypted) {
      security.checkUnencrypted(key("listen"), key("protocol") + " to SSL or SASL_SSL", settings);
    }
  }
}
