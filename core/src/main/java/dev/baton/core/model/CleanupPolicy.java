package dev.baton.core.model;

import static java.util.Objects.requireNonNull;

import dev.baton.core.proto.Topic;
import java.util.Map;

/**
 * A topic's {@code cleanup.policy}, and the configs that govern its compaction, as in Kafka.
 *
 * @param deletes whether {@code retention.ms} and {@code retention.bytes} apply
 * @param tombstoneMs how long a tombstone stays after it was first cleaned
 * @param segmentMs Kafka never cleans its active segment. So records wait until the oldest that is
 *     not yet cleaned has this age, or until they fill {@code segmentBytes}
 */
public record CleanupPolicy(
    boolean compacts,
    boolean deletes,
    long tombstoneMs,
    long minLagMs,
    long maxLagMs,
    double dirtyRatio,
    long segmentMs,
    long segmentBytes) {
  public static final String CLEANUP_POLICY = "cleanup.policy";
  public static final String DELETE_RETENTION_MS = "delete.retention.ms";
  public static final String MIN_COMPACTION_LAG_MS = "min.compaction.lag.ms";
  public static final String MAX_COMPACTION_LAG_MS = "max.compaction.lag.ms";
  public static final String MIN_CLEANABLE_DIRTY_RATIO = "min.cleanable.dirty.ratio";
  public static final String SEGMENT_MS = "segment.ms";
  public static final String SEGMENT_BYTES = "segment.bytes";

  /** Kafka's. */
  public static final Map<String, String> DEFAULTS =
      Map.of(
          CLEANUP_POLICY, "delete",
          DELETE_RETENTION_MS, "86400000",
          MIN_COMPACTION_LAG_MS, "0",
          MAX_COMPACTION_LAG_MS, Long.toString(Long.MAX_VALUE),
          MIN_CLEANABLE_DIRTY_RATIO, "0.5",
          SEGMENT_MS, "604800000",
          SEGMENT_BYTES, "1073741824");

  /** Configs are checked before they reach the catalog, so each text can be parsed. */
  public static CleanupPolicy of(Topic topic) {
    return new CleanupPolicy(
        compacts(topic),
        deletes(topic),
        Long.parseLong(text(topic, DELETE_RETENTION_MS)),
        Long.parseLong(text(topic, MIN_COMPACTION_LAG_MS)),
        Long.parseLong(text(topic, MAX_COMPACTION_LAG_MS)),
        Double.parseDouble(text(topic, MIN_CLEANABLE_DIRTY_RATIO)),
        Long.parseLong(text(topic, SEGMENT_MS)),
        Long.parseLong(text(topic, SEGMENT_BYTES)));
  }

  public static boolean compacts(Topic topic) {
    return text(topic, CLEANUP_POLICY).contains("compact");
  }

  public static boolean deletes(Topic topic) {
    return text(topic, CLEANUP_POLICY).contains("delete");
  }

  /** Whether all that another policy lets compaction remove may go under this one too. */
  public boolean removesAllThat(CleanupPolicy other) {
    return compacts && tombstoneMs <= other.tombstoneMs && minLagMs <= other.minLagMs;
  }

  private static String text(Topic topic, String key) {
    return TopicSetting.text(topic, key, requireNonNull(DEFAULTS.get(key)));
  }
}
