package dev.baton.core.model;

import dev.baton.core.proto.Topic;

/** The numeric topic configs that Baton acts on, under Kafka's names. */
public enum TopicSetting {
  /** How long records are kept after they were appended. -1 is for ever. */
  RETENTION_MS("retention.ms", 7 * 24 * 3_600_000L, -1, Long.MAX_VALUE),
  /** How many bytes a partition keeps at least. -1 is no limit. */
  RETENTION_BYTES("retention.bytes", -1, -1, Long.MAX_VALUE),
  /** The largest record batch. */
  MAX_MESSAGE_BYTES("max.message.bytes", 1_048_588, 0, 16 << 20);

  /** It has no fixed default or range, as those depend on the number of replicas. */
  public static final String MIN_INSYNC_REPLICAS = "min.insync.replicas";

  public final String key;
  public final long defaultValue;
  public final long min;
  public final long max;

  TopicSetting(String key, long defaultValue, long min, long max) {
    this.key = key;
    this.defaultValue = defaultValue;
    this.min = min;
    this.max = max;
  }

  /** The value of any config: the topic's own, or else the realm's. */
  public static String text(Topic topic, String key, String otherwise) {
    return topic.getConfigsOrDefault(key, topic.getRealmConfigsOrDefault(key, otherwise));
  }

  /** Zero unless the topic or the realm sets it. */
  public static int minInSyncReplicas(Topic topic) {
    return Integer.parseInt(text(topic, MIN_INSYNC_REPLICAS, "0"));
  }

  /** Configs are checked before they reach the catalog, so the text is a number. */
  public long of(Topic topic) {
    String text = text(topic, key, "");
    return text.isEmpty() ? defaultValue : Long.parseLong(text);
  }
}
