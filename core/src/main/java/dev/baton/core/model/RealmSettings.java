package dev.baton.core.model;

import java.util.Map;
import java.util.stream.Stream;

/** The names of the realm's configs in the catalog, besides those of topics' defaults. */
public final class RealmSettings {
  public static final String AUTO_CREATE_TOPICS = "auto.create.topics.enable";
  public static final String PARTITIONS = "num.partitions";
  public static final String REPLICATION_FACTOR = "default.replication.factor";

  /** The one config of a group. It binds the members that use KIP-848. */
  public static final String SESSION_TIMEOUT = "consumer.session.timeout.ms";

  private static final String OF_GROUP = "group/" + SESSION_TIMEOUT + "/";

  private RealmSettings() {}

  /** Of a new topic that does not say. */
  public static int partitions(Map<String, String> configs) {
    return Integer.parseInt(configs.getOrDefault(PARTITIONS, "1"));
  }

  /** The same. -1 leaves it to Baton. */
  public static int replicationFactor(Map<String, String> configs) {
    return Integer.parseInt(configs.getOrDefault(REPLICATION_FACTOR, "-1"));
  }

  /** For a config that is set on one node only. */
  public static String ofNode(int node, String name) {
    return "node/" + node + "/" + name;
  }

  public static String sessionTimeoutOf(String group) {
    return OF_GROUP + group;
  }

  /** Those that have a config. */
  public static Stream<String> groups(Map<String, String> configs) {
    return configs.keySet().stream()
        .filter(name -> name.startsWith(OF_GROUP))
        .map(name -> name.substring(OF_GROUP.length()));
  }

  /** False for the configs of a single node or group, which no topic need carry. */
  public static boolean isRealmWide(String name) {
    return !name.contains("/");
  }
}
