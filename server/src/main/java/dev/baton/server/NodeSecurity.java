package dev.baton.server;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.baton.kafka.listener.Listener;
import dev.baton.kafka.listener.PlainUsers;
import dev.baton.kafka.listener.PortSettings;
import dev.baton.kafka.socket.TlsPort;
import dev.baton.server.net.Encryption;
import dev.baton.server.net.Secret;
import dev.baton.server.security.Caller;
import dev.baton.server.security.Caller.Role;
import dev.baton.server.security.Certificates;
import dev.baton.server.security.IssuerTrust;
import dev.baton.server.security.JaasUsers;
import dev.baton.server.security.JwtVerifier;
import dev.baton.server.security.MutualTls;
import dev.baton.server.security.Operators;
import dev.baton.server.security.Tls;
import dev.baton.server.security.TlsChangeover;
import dev.baton.server.security.TlsFiles;
import dev.baton.server.security.TlsFiles.Port;
import dev.baton.server.security.Watched;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A node's secret, certificates and operators. It keeps them up to date until closed. */
final class NodeSecurity implements AutoCloseable {
  private static final long LOOK_EVERY_MS = 500;

  /** No operator can have this name. */
  private static final String SECRET_HOLDER = "(realm secret)";

  private final Secret secret;
  private final PortSettings kafka;
  private final Map<Port, Tls> encryption = new EnumMap<>(Port.class);
  private final Optional<TlsChangeover.Step> changeover;
  private final ScheduledExecutorService watcher =
      Executors.newSingleThreadScheduledExecutor(
          new DefaultThreadFactory("security-files", /* daemon= */ true));
  private @Nullable Watched<Certificates> certificates;
  private @Nullable Watched<Operators> operators;

  NodeSecurity(NodeConfig config) throws StartupException {
    this(config, /* strict= */ false);
  }

  /**
   * Earlier releases started with a certificate that lacks the admin host, so a start still does.
   * Nor does it wait for an OAuth issuer.
   */
  NodeSecurity(NodeConfig config, boolean strict) throws StartupException {
    changeover = config.security().changeover();
    secret = new Secret(keepWatching(config.readSecret()));
    try {
      if (config.security().tls().isPresent()) {
        TlsFiles files = config.security().tls().get();
        certificates =
            keepWatching(
                Certificates.watch(
                    files,
                    hosts(config, port -> strict || port != Port.ADMIN),
                    hosts(config, port -> port == Port.ADMIN)));
        for (Port port : files.ports()) {
          encryption.put(port, new Tls(port, certificates));
        }
      }
      if (config.security().operatorsFile().isPresent()) {
        operators = keepWatching(Operators.watch(config.security().operatorsFile().get()));
      }
      var listeners = new ArrayList<Listener>();
      for (ListenerConfig listener : config.listeners()) {
        listeners.add(listener(listener, strict));
      }
      kafka = new PortSettings(listeners, config.security().leaseMs());
    } catch (IOException e) {
      watcher.shutdownNow();
      throw new StartupException(String.valueOf(e.getMessage()));
    }
  }

  Secret secret() {
    return secret;
  }

  Encryption on(Port port) {
    Tls tls = encryption.get(port);
    if (tls == null) {
      return Encryption.NONE;
    }
    return changeover.isPresent() ? new TlsChangeover(tls, changeover.get()) : tls;
  }

  PortSettings kafka() {
    return kafka;
  }

  /** In epoch seconds, or NaN without TLS. */
  double certificateExpiry() {
    return certificates == null
        ? Double.NaN
        : certificates.get().own().getNotAfter().toInstant().getEpochSecond();
  }

  /** Once operators have names, no change of a running realm is anonymous. */
  Optional<Caller> holderOf(String presented) {
    if (secret.matches(presented)) {
      return Optional.of(new Caller(SECRET_HOLDER, operators == null ? Role.OPERATOR : Role.NODE));
    }
    return operators == null ? Optional.empty() : operators.get().holderOf(presented);
  }

  @Override
  public void close() {
    watcher.shutdownNow();
  }

  private Listener listener(ListenerConfig config, boolean strict) throws IOException {
    TlsPort tls = null;
    if (config.clientTrust().isPresent()) {
      tls =
          new MutualTls(
              requireNonNull(certificates), keepWatching(config.clientTrust().get().watch()));
    } else if (config.encrypted()) {
      tls = new Tls(Port.KAFKA, requireNonNull(certificates));
    }
    JwtVerifier tokens = config.issuer().isEmpty() ? null : verifier(config.issuer().get());
    if (tokens != null && strict) {
      tokens.checkKeys();
    }
    PlainUsers plainUsers =
        config.plainUsers().isEmpty()
            ? null
            : JaasUsers.logins(keepWatching(JaasUsers.watch(config.plainUsers().get())));
    return new Listener(
        config.info(),
        config.endpoint().listen(),
        config.authentication(),
        tls,
        tokens,
        plainUsers);
  }

  private JwtVerifier verifier(JwtVerifier.Issuer issuer) throws IOException {
    return new JwtVerifier(
        issuer,
        issuer.authorities().isEmpty()
            ? Optional.empty()
            : Optional.of(keepWatching(IssuerTrust.watch(issuer.authorities().get()))));
  }

  /** Those that others are told to dial with TLS. */
  private static List<String> hosts(NodeConfig config, Predicate<Port> which) {
    return Stream.of(Port.values())
        .filter(which)
        .filter(port -> port == Port.KAFKA || config.security().encrypts(port))
        .flatMap(
            port ->
                switch (port) {
                  case KAFKA ->
                      config.listeners().stream()
                          .filter(ListenerConfig::encrypted)
                          .map(ListenerConfig::endpoint);
                  case PEER -> Stream.of(config.peer());
                  case ADMIN -> Stream.of(config.admin());
                })
        .map(endpoint -> endpoint.advertise().host())
        .distinct()
        .toList();
  }

  private <T> Watched<T> keepWatching(Watched<T> files) {
    var _ = watcher.scheduleWithFixedDelay(files::look, LOOK_EVERY_MS, LOOK_EVERY_MS, MILLISECONDS);
    return files;
  }
}
