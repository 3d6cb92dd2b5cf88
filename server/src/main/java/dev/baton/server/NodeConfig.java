package dev.baton.server;

import static dev.baton.server.Settings.either;
import static dev.baton.server.Settings.number;

import dev.baton.core.history.Scrubber;
import dev.baton.server.net.Address;
import dev.baton.server.net.ForkedThreads;
import dev.baton.server.net.Secret;
import dev.baton.server.security.TlsFiles.Port;
import dev.baton.server.security.Watched;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A node's settings, which {@code docs/reference.md} describes.
 *
 * @param store "segments" or "packs"
 * @param clientThreads zero runs clients on the protocol loop
 * @param peerThreads zero leaves the peers' sockets to the protocol loop
 * @param dataThreads the protocol loop is one of them
 */
public record NodeConfig(
    int nodeId,
    String cluster,
    String zone,
    String host,
    Path dataDir,
    Optional<Path> journalDir,
    String store,
    List<ListenerConfig> listeners,
    Endpoint peer,
    Endpoint admin,
    Optional<InetAddress> peerConnectFrom,
    List<Address> seeds,
    List<Address> link,
    Path secretFile,
    SecurityConfig security,
    int clientThreads,
    int peerThreads,
    int dataThreads,
    long checkpointBytes,
    long scrubPeriodHours) {

  /** Where a listener binds, and how others should dial it. */
  public record Endpoint(InetSocketAddress listen, Address advertise) {}

  private static final Set<String> NODE_KEYS =
      Set.of(
          "node.id",
          "cluster",
          "zone",
          "host",
          "data.dir",
          "journal.dir",
          "store",
          Settings.ANY_LISTENER + "protocol",
          "kafka.sasl.lease.ms",
          "peer.listen",
          "peer.advertise",
          "peer.connect.from",
          "admin.listen",
          "admin.advertise",
          "seeds",
          "link",
          "secret.file",
          "operators.file",
          "tls.cert.file",
          "tls.key.file",
          "tls.ca.file",
          "tls.ports",
          "tls.changeover",
          "allow.unencrypted",
          "client.threads",
          "peer.threads",
          "data.threads",
          "checkpoint.bytes",
          "scrub.period.hours");

  static final Set<String> KEYS =
      Stream.concat(
              NODE_KEYS.stream(),
              ListenerConfig.KEYS.stream()
                  .flatMap(key -> Stream.of("kafka." + key, Settings.ANY_LISTENER + key)))
          .collect(Collectors.toUnmodifiableSet());

  private static final long DEFAULT_CHECKPOINT_BYTES = 128 << 20;

  /**
   * On six cores, a thread for peers' sockets takes an eighth to a fifth off the protocol loop. On
   * fewer it is off, as with few peers a message costs up to a tenth more CPU. Turn it on there if
   * the loop is full while cores are idle. See journal/room-on-the-protocol-loop.md.
   */
  private static final long MIN_CORES_FOR_PEER_THREAD = 6;

  /**
   * Three threads take up to a fifth of the work off the protocol loop, but each message then costs
   * 4 to 10% more CPU. So more are only for a node whose loop is full while cores are idle. See
   * journal/forking-the-loop.md.
   */
  private static final long DEFAULT_DATA_THREADS = 1;

  /** Reads a properties file. */
  public static NodeConfig load(Path file) throws StartupException {
    return load(file, Map.of());
  }

  /**
   * Reads a properties file, if there is one, and then the environment's {@code BATON_CFG_}
   * variables.
   */
  public static NodeConfig load(@Nullable Path file, Map<String, String> environment)
      throws StartupException {
    var settings = Settings.read(file, environment, KEYS);
    var security = SecurityConfig.from(settings);
    var peer = endpoint(settings, "peer", 9192);
    var admin = endpoint(settings, "admin", 9292);
    long cores = Runtime.getRuntime().availableProcessors();
    var config =
        new NodeConfig(
            settings.required("node.id", number(1, Integer.MAX_VALUE)).intValue(),
            settings.required("cluster", NodeConfig::name),
            settings.optional("zone", NodeConfig::name).orElse("default"),
            settings.optional("host", NodeConfig::name).orElse(peer.advertise().host()),
            settings.required("data.dir", settings::folder),
            settings.optional("journal.dir", settings::folder),
            settings.optional("store", either("segments", "packs", s -> s)).orElse("segments"),
            ListenerConfig.allFrom(settings, security),
            peer,
            admin,
            settings.optional("peer.connect.from", host -> InetAddress.getAllByName(host)[0]),
            settings.optional("seeds", NodeConfig::addresses).orElse(List.of(peer.advertise())),
            settings.optional("link", NodeConfig::addresses).orElse(List.of()),
            settings.required("secret.file", settings::path),
            security,
            settings
                .optional("client.threads", number(0, 1024))
                .orElse(clientThreadsFor(cores))
                .intValue(),
            settings
                .optional("peer.threads", number(0, 1))
                .orElse(cores >= MIN_CORES_FOR_PEER_THREAD ? 1L : 0L)
                .intValue(),
            settings
                .optional("data.threads", number(1, ForkedThreads.MAX_THREADS))
                .orElse(DEFAULT_DATA_THREADS)
                .intValue(),
            settings
                .optional("checkpoint.bytes", number(1 << 16, 1L << 40))
                .orElse(DEFAULT_CHECKPOINT_BYTES),
            settings
                .optional("scrub.period.hours", number(1, 365 * 24))
                .orElse(Scrubber.DEFAULT_PERIOD_HOURS));
    config.checkTogether(settings);
    return config;
  }

  /** That of the first listener. */
  public Endpoint kafka() {
    return listeners.getFirst().endpoint();
  }

  /** Every address that the node binds, by its setting. */
  Map<String, InetSocketAddress> ports() {
    var ports = new LinkedHashMap<String, InetSocketAddress>();
    listeners.forEach(it -> ports.put(it.key("listen"), it.endpoint().listen()));
    ports.put("peer.listen", peer.listen());
    ports.put("admin.listen", admin.listen());
    return ports;
  }

  Watched<Secret.Values> readSecret() throws StartupException {
    try {
      return new Watched<>(
          List.of(secretFile), texts -> Secret.Values.parse(texts.getOrDefault(secretFile, "")));
    } catch (IOException | IllegalArgumentException e) {
      throw new StartupException("secret.file", e);
    }
  }

  private void checkTogether(Settings settings) throws StartupException {
    security.checkExposure(Port.PEER, peer.listen(), settings);
    security.checkExposure(Port.ADMIN, admin.listen(), settings);
    Map<String, InetSocketAddress> ports = ports();
    if (Set.copyOf(ports.values()).size() < ports.size()) {
      String kafka =
          listeners.stream().map(it -> it.key("listen")).collect(Collectors.joining(", "));
      throw settings.error(kafka + ", peer.listen and admin.listen must all differ");
    }
    for (Address address : link) {
      if (seeds.contains(address) || address.equals(peer.advertise())) {
        throw settings.error("link: " + address + " is in this node's own cluster");
      }
    }
  }

  static Endpoint endpoint(Settings settings, String name, int defaultPort)
      throws StartupException {
    String listenKey = name + ".listen";
    String advertiseKey = name + ".advertise";
    var given = settings.optional(listenKey, Address::parse);
    var listen =
        settings
            .optional(listenKey, value -> Address.parse(value).resolve().getFirst())
            .orElse(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), defaultPort));
    var advertise = settings.optional(advertiseKey, NodeConfig::dialable);
    if (advertise.isEmpty() && listen.getAddress().isAnyLocalAddress()) {
      throw settings.error(listenKey + " is a wildcard, so " + advertiseKey + " must be set");
    }
    return new Endpoint(
        listen, advertise.or(() -> given).orElse(new Address("127.0.0.1", defaultPort)));
  }

  private static List<Address> addresses(String value) {
    return Arrays.stream(value.split(","))
        .map(String::strip)
        .filter(item -> !item.isEmpty())
        .map(NodeConfig::dialable)
        .distinct()
        .toList();
  }

  /** Names are not looked up here: another node's name may not exist yet. */
  private static Address dialable(String value) {
    var address = Address.parse(value);
    if (address.host().matches("[0.]+|\\[[0:]+]")) {
      throw new IllegalArgumentException("'" + value + "' is a wildcard, which nobody can dial");
    }
    return address;
  }

  private static String name(String value) {
    if (!value.matches("\\p{Alnum}[\\w.-]{0,252}")) {
      throw new IllegalArgumentException(
          "'" + value + "' is not a name of up to 253 letters, digits, '.', '_' and '-'");
    }
    return value;
  }

  /**
   * Each busy loop costs a wake-up for every beat, but a single one is full before the protocol
   * loop is. On two cores the hop costs more than a second loop gives. A storm of reconnects fills
   * every loop, and beyond four the one that accepts is the limit.
   */
  private static long clientThreadsFor(long cores) {
    return cores <= 2 ? 0 : Math.clamp(cores / 2, 2, 4);
  }
}
