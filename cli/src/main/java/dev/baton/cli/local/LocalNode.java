package dev.baton.cli.local;

import static java.util.Objects.requireNonNull;

import dev.baton.cli.console.Failure;
import dev.baton.files.SmallFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Properties;

/** A node of a local realm, as its folder describes it. Addresses are HOST:PORT. */
public record LocalNode(
    Path folder, String cluster, int id, String store, String kafka, String peer, String admin) {

  public static final String CONFIG = "node.properties";
  public static final String JVM_OPTIONS = "jvm.options";
  public static final String DATA = "data";

  /** How far a node's other ports are above its Kafka port. */
  public static final int PEER_OFFSET = 100;

  public static final int ADMIN_OFFSET = 200;

  private static final int SEEDS = 3;

  /** The nodes' Kafka addresses, as in {@code bootstrap.servers}. */
  public static String bootstrap(List<LocalNode> nodes) {
    return String.join(",", nodes.stream().map(LocalNode::kafka).toList());
  }

  /** The value of {@code seeds} or {@code link} for a cluster with these peer addresses. */
  public static String seeds(List<String> peers) {
    return String.join(",", peers.stream().limit(SEEDS).toList());
  }

  static LocalNode read(Path folder) throws IOException {
    Properties config = load(folder);
    return new LocalNode(
        folder,
        nameOf(requireNonNull(folder.getParent()), folder, config, "cluster"),
        Integer.parseInt(nameOf(folder, folder, config, "node.id")),
        setting(folder, config, "store"),
        setting(folder, config, "kafka.listen"),
        setting(folder, config, "peer.listen"),
        setting(folder, config, "admin.listen"));
  }

  /** A node that disagreed with its place would drop out of its cluster's commands in silence. */
  private static String nameOf(Path place, Path folder, Properties config, String name) {
    String value = setting(folder, config, name);
    if (!value.equals(String.valueOf(place.getFileName()))) {
      throw new Failure(
          "%s has %s=%s, but lies in a folder named %s"
              .formatted(folder.resolve(CONFIG), name, value, place.getFileName()));
    }
    return value;
  }

  /**
   * It lets mistakes in other settings pass, so that they cannot keep a node from being stopped.
   */
  private static Properties load(Path folder) throws IOException {
    Properties config = new Properties();
    SmallFiles.properties(folder.resolve(CONFIG))
        .forEach((key, value) -> config.put(key.toLowerCase(Locale.ROOT), value));
    return config;
  }

  private static String setting(Path folder, Properties config, String name) {
    String value = config.getProperty(name);
    if (value == null) {
      throw new Failure(folder.resolve(CONFIG) + " lacks " + name);
    }
    return value.strip();
  }

  public String setting(String name) {
    try {
      return setting(folder, load(folder), name);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The admin address that the node's certificate names. */
  public String advertisedAdmin() throws IOException {
    return load(folder).getProperty("admin.advertise", admin).strip();
  }

  public Path data() {
    return folder.resolve(DATA);
  }

  public Path log() {
    return folder.resolve("node.log");
  }

  public NodeProcess process() {
    return new NodeProcess(this);
  }
}
