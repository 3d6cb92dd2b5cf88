package dev.baton.adopt.link;

import static dev.baton.core.model.AdoptedProperties.SUPER_USERS;
import static org.apache.kafka.clients.admin.AdminClientConfig.BOOTSTRAP_CONTROLLERS_CONFIG;
import static org.apache.kafka.clients.admin.AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG;

import dev.baton.core.model.AdoptedProperties;
import dev.baton.files.SmallFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.utils.Utils;

/**
 * How to reach Kafka: an admin client's properties, with {@code bootstrap.servers} and, unless
 * Baton is only a client, {@code bootstrap.controllers}. One that starts with {@code controller.}
 * applies to the controllers only.
 */
public record KafkaSettings(Map<String, String> properties) {
  private static final String CONTROLLER_PREFIX = "controller.";
  private static final String QUIET_MS = "adopt.quiet.ms";
  private static final long DEFAULT_QUIET_MS = 60_000;
  private static final String USER = "User:";

  /**
   * Throws {@link ConfigException} if a list of addresses is malformed. The controllers may be
   * missing, as a Kafka with ZooKeeper has none.
   */
  public KafkaSettings {
    properties = Map.copyOf(properties);
    nodes(properties, BOOTSTRAP_SERVERS_CONFIG);
    if (!properties.getOrDefault(QUIET_MS, "1").strip().matches("[1-9][0-9]{0,9}")) {
      throw new ConfigException(QUIET_MS + " must be a positive number of milliseconds");
    }
    try {
      var _ = AdoptedProperties.isAsClient(properties);
    } catch (IllegalArgumentException e) {
      throw new ConfigException(e.getMessage());
    }
    if (properties.containsKey(BOOTSTRAP_CONTROLLERS_CONFIG)) {
      nodes(properties, BOOTSTRAP_CONTROLLERS_CONFIG);
    }
  }

  /**
   * Completes the catalog's properties from this node's copy of the file that they name, which can
   * take super users away but add none. It blocks, and throws a {@link ConfigException} whose
   * message has no password.
   */
  public static KafkaSettings read(Map<String, String> ofCatalog) {
    var all = new HashMap<String, String>();
    String file = ofCatalog.get(AdoptedProperties.FILE);
    if (file != null) {
      try {
        if (!Files.isRegularFile(Path.of(file))) { // To read a pipe would block for good.
          throw new IOException("it is missing, or no regular file");
        }
        all.putAll(AdoptedProperties.inLowerCase(SmallFiles.properties(Path.of(file))));
      } catch (IOException | IllegalArgumentException e) {
        throw new ConfigException(
            "every node needs its own copy of %s: %s".formatted(file, e.getMessage()));
      }
    }
    var demoted = new HashSet<>(all.containsKey(SUPER_USERS) ? superUsers(ofCatalog) : Set.of());
    demoted.removeAll(superUsers(all));
    all.putAll(ofCatalog);
    if (!demoted.isEmpty()) {
      all.put(
          SUPER_USERS,
          superUsers(ofCatalog).stream()
              .filter(it -> !demoted.contains(it))
              .sorted()
              .map(USER::concat)
              .collect(Collectors.joining(";")));
    }
    all.remove(AdoptedProperties.FILE);
    return new KafkaSettings(all);
  }

  public static Set<String> superUsers(Map<String, String> properties) {
    return Stream.of(properties.getOrDefault(SUPER_USERS, "").split(";", -1))
        .map(String::strip)
        .filter(it -> it.startsWith(USER))
        .map(it -> it.substring(USER.length()))
        .collect(Collectors.toSet());
  }

  public Map<String, Object> forBrokers() {
    var config = new HashMap<String, Object>(properties);
    config.keySet().removeIf(key -> key.startsWith(CONTROLLER_PREFIX));
    config.remove(BOOTSTRAP_CONTROLLERS_CONFIG);
    return config;
  }

  public Map<String, Object> forControllers() {
    Map<String, Object> config = forBrokers();
    config.putAll(Utils.entriesWithPrefix(properties, CONTROLLER_PREFIX));
    config.remove(BOOTSTRAP_SERVERS_CONFIG);
    config.put(
        BOOTSTRAP_CONTROLLERS_CONFIG, properties.getOrDefault(BOOTSTRAP_CONTROLLERS_CONFIG, ""));
    return config;
  }

  /** For how long a topic must have had no direct writer before it is fenced. */
  public long quietMs() {
    return Long.parseLong(properties.getOrDefault(QUIET_MS, "" + DEFAULT_QUIET_MS).strip());
  }

  public boolean isAsClient() {
    return AdoptedProperties.isAsClient(properties);
  }

  /** Their ids are negative, as the true ones are not known yet. */
  public List<Node> bootstrapServers() {
    return nodes(properties, BOOTSTRAP_SERVERS_CONFIG);
  }

  /** Likewise. */
  public List<Node> controllers() {
    return nodes(properties, BOOTSTRAP_CONTROLLERS_CONFIG);
  }

  /** Leaves out the values, some of which are passwords. */
  @Override
  public String toString() {
    return "KafkaSettings" + properties.keySet();
  }

  private static List<Node> nodes(Map<String, String> properties, String key) {
    if (!properties.containsKey(key)) {
      throw new ConfigException("the file has no line that begins with " + key + "=");
    }
    var nodes = new ArrayList<Node>();
    for (String address : properties.getOrDefault(key, "").split(",", -1)) {
      String host = Utils.getHost(address.strip());
      if (host == null || host.isEmpty() || !address.strip().matches(".*:[0-9]{1,5}")) {
        throw new ConfigException(key + " must be a list of HOST:PORT, without quotes");
      }
      nodes.add(new Node(-1 - nodes.size(), host, Utils.getPort(address.strip())));
    }
    return nodes;
  }
}
