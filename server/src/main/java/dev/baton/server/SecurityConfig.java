package dev.baton.server;

import static dev.baton.server.Settings.either;

import dev.baton.kafka.listener.PortSettings;
import dev.baton.server.security.TlsChangeover;
import dev.baton.server.security.TlsFiles;
import dev.baton.server.security.TlsFiles.Port;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;

/** The settings for TLS, users and operators that all of a node's ports share. */
public record SecurityConfig(
    Optional<TlsFiles> tls,
    Optional<TlsChangeover.Step> changeover,
    long leaseMs,
    Optional<Path> operatorsFile,
    boolean allowUnencrypted) {

  static SecurityConfig from(Settings settings) throws StartupException {
    return new SecurityConfig(
        tls(settings),
        changeover(settings),
        settings
            .optional("kafka.sasl.lease.ms", Settings.number(3_000, 7 * 86_400_000L))
            .orElse(PortSettings.DEFAULT_LEASE_MS),
        settings.optional("operators.file", settings::path),
        settings.flag("allow.unencrypted"));
  }

  boolean encrypts(Port port) {
    return tls.isPresent() && tls.get().ports().contains(port);
  }

  /** Without TLS, secrets and records could be read on the way, and connections taken over. */
  void checkExposure(Port port, InetSocketAddress listen, Settings settings)
      throws StartupException {
    if (listen.getAddress().isLoopbackAddress()) {
      return;
    }
    if (changeover.isPresent() && port != Port.KAFKA && !allowUnencrypted) {
      throw settings.error("tls.changeover lets plaintext in, so it needs allow.unencrypted=true");
    }
    if (!encrypts(port)) {
      checkUnencrypted(
          port.name().toLowerCase(Locale.ROOT) + ".listen",
          tls.isPresent() ? "tls.ports" : "tls.cert.file, tls.key.file and tls.ca.file",
          settings);
    }
  }

  /** For a port beyond loopback that has no TLS. {@code remedy} is what to set to give it that. */
  void checkUnencrypted(String listenKey, String remedy, Settings settings)
      throws StartupException {
    if (!allowUnencrypted) {
      throw settings.error(
          "%s is beyond loopback, and has no TLS; set %s, or to accept that, allow.unencrypted=true"
              .formatted(listenKey, remedy));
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

  private static Set<Port> ports(String value) {
    Set<Port> ports = EnumSet.noneOf(Port.class);
    if (value.equalsIgnoreCase("none")) {
      return ports;
    }
    for (String item : value.split(",", -1)) {
      if (!item.strip().matches("(?i)kafka|peer|admin")) {
        throw new IllegalArgumentException("'" + item.strip() + "' is not kafka, peer or admin");
      }
      ports.add(Port.valueOf(item.strip().toUpperCase(Locale.ROOT)));
    }
    return ports;
  }
}
