package dev.baton.server;

import static dev.baton.server.Settings.either;

import dev.baton.kafka.login.SaslSettings;
import dev.baton.server.security.TlsChangeover;
import dev.baton.server.security.TlsFiles;
import dev.baton.server.security.TlsFiles.Port;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;

/** The settings for TLS, Kafka's logins and operators. */
public record SecurityConfig(
    Optional<TlsFiles> tls,
    Optional<TlsChangeover.Step> changeover,
    Optional<SaslSettings> sasl,
    Optional<Path> operatorsFile,
    boolean allowUnencrypted) {

  static SecurityConfig from(Settings settings) throws StartupException {
    return new SecurityConfig(
        tls(settings),
        changeover(settings),
        sasl(settings),
        settings.optional("operators.file", settings::path),
        settings
            .optional("allow.unencrypted", either("true", "false", Boolean::valueOf))
            .orElse(false));
  }

  /** Without TLS, secrets and records could be read on the way, and connections taken over. */
  void checkExposure(Port port, InetSocketAddress listen, Settings settings)
      throws StartupException {
    boolean encrypted = tls.isPresent() && tls.get().ports().contains(port);
    boolean carriesPasswords =
        port == Port.KAFKA && sasl.filter(SaslSettings::offersPlain).isPresent();
    if (!encrypted && carriesPasswords && !listen.getAddress().isLoopbackAddress()) {
      throw settings.error(
          "kafka.sasl has PLAIN, which beyond loopback needs TLS on the Kafka port");
    }
    if (changeover.isPresent()
        && port != Port.KAFKA
        && !allowUnencrypted
        && !listen.getAddress().isLoopbackAddress()) {
      throw settings.error("tls.changeover lets plaintext in, so it needs allow.unencrypted=true");
    }
    if (!encrypted && !allowUnencrypted && !listen.getAddress().isLoopbackAddress()) {
      throw settings.error(
          port.name().toLowerCase(Locale.ROOT)
              + ".listen is beyond loopback, and has no TLS; set "
              + (tls.isPresent() ? "tls.ports" : "tls.cert.file, tls.key.file and tls.ca.file")
              + ", or to accept that, allow.unencrypted=true");
    }
  }

  /** Any one of the settings asks for TLS, so that a forgotten one never means plaintext. */
  private static Optional<TlsFiles> tls(Settings settings) throws StartupException {
    if (!settings.anySetUnder("tls.")) {
      return Optional.empty();
    }
    return Optional.of(
        new TlsFiles(
            settings.required("tls.cert.file", settings::path),
            settings.required("tls.key.file", settings::path),
            settings.required("tls.ca.file", settings::path),
            settings
                .optional("tls.ports", SecurityConfig::ports)
                .orElse(EnumSet.allOf(Port.class))));
  }

  /** The default for the ports includes Kafka's, whose clients would all be cut off. */
  private static Optional<TlsChangeover.Step> changeover(Settings settings)
      throws StartupException {
    Optional<TlsChangeover.Step> step =
        settings.optional(
            "tls.changeover",
            either(
                "accept",
                "dial",
                word -> TlsChangeover.Step.valueOf(word.toUpperCase(Locale.ROOT))));
    if (step.isPresent() && settings.optional("tls.ports", SecurityConfig::ports).isEmpty()) {
      throw settings.error("tls.changeover needs tls.ports, such as tls.ports=peer,admin");
    }
    return step;
  }

  /** As with TLS, a lease without mechanisms is a mistake, and never means an open port. */
  private static Optional<SaslSettings> sasl(Settings settings) throws StartupException {
    if (!settings.anySetUnder("kafka.sasl")) {
      return Optional.empty();
    }
    long leaseMs =
        settings
            .optional("kafka.sasl.lease.ms", Settings.number(3_000, 7 * 86_400_000L))
            .orElse(SaslSettings.DEFAULT_LEASE_MS);
    return Optional.of(
        settings.required(
            "kafka.sasl",
            value ->
                new SaslSettings(
                    List.of(value.toUpperCase(Locale.ROOT).split("\\s*,\\s*")), leaseMs)));
  }

  private static Set<Port> ports(String value) {
    Set<Port> ports = EnumSet.noneOf(Port.class);
    for (String item : value.split(",", -1)) {
      if (!item.strip().matches("(?i)kafka|peer|admin")) {
        throw new IllegalArgumentException("'" + item.strip() + "' is not kafka, peer or admin");
      }
      ports.add(Port.valueOf(item.strip().toUpperCase(Locale.ROOT)));
    }
    return ports;
  }
}
