package dev.baton.core.model;

import java.util.Map;

/** The names of the realm's configs in the catalog, besides those of topics' defaults. */
public final class RealmSettings {
  public static final String AUTO_CREATE_TOPICS = "auto.create.topics.enable";
  public static final String PARTITIONS = "num.partitions";
  public static final String REPLICATION_FACTOR = "default.replication.factor";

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

  /** False for the configs of a single node, which no topic need carry. */
  public static boolean isRealmWide(String name) {
    return !name.contains("/");
  }
}
