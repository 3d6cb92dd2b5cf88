package dev.baton.kafka.admin;

import static dev.baton.core.model.TopicSetting.MAX_MESSAGE_BYTES;
import static dev.baton.core.model.TopicSetting.MIN_INSYNC_REPLICAS;
import static dev.baton.core.model.TopicSetting.RETENTION_BYTES;
import static dev.baton.core.model.TopicSetting.RETENTION_MS;
import static org.apache.kafka.common.config.ConfigDef.Range.atLeast;
import static org.apache.kafka.common.config.ConfigDef.Range.between;
import static org.apache.kafka.common.config.ConfigDef.Type.BOOLEAN;
import static org.apache.kafka.common.config.ConfigDef.Type.DOUBLE;
import static org.apache.kafka.common.config.ConfigDef.Type.INT;
import static org.apache.kafka.common.config.ConfigDef.Type.LIST;
import static org.apache.kafka.common.config.ConfigDef.Type.LONG;
import static org.apache.kafka.common.config.ConfigDef.Type.STRING;

import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigDef.ValidList;
import org.apache.kafka.common.config.ConfigDef.ValidString;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.record.internal.CompressionType;
import org.jspecify.annotations.Nullable;

/**
 * Every topic config of Kafka 4.4, and those of earlier versions that definitions still carry, each
 * with the broker config that gives its default. Types and ranges are Kafka's. So are the defaults,
 * but that every message is flushed, and that a timestamp may lie any time ahead.
 */
final class TopicConfigKeys {
  /** Kafka 4.4 does not describe these, so they show only where they are set. */
  static final Set<String> UNLISTED =
      Set.of(
          "internal.segment.bytes",
          "message.downconversion.enable",
          "message.format.version",
          "message.timestamp.difference.max.ms");

  private static final long NEVER = Long.MAX_VALUE;
  private static final int LARGEST_ARRAY = Integer.MAX_VALUE - 8;
  private static final Map<String, ConfigKey> KEYS = new LinkedHashMap<>();
  private static final Map<String, String> BROKER_NAMES = new HashMap<>();

  static {
    add(RETENTION_MS.key, LONG, RETENTION_MS.defaultValue, atLeast(-1), "log.retention.ms");
    add(RETENTION_BYTES.key, LONG, RETENTION_BYTES.defaultValue, null, "log.retention.bytes");
    add(
        MAX_MESSAGE_BYTES.key,
        INT,
        MAX_MESSAGE_BYTES.defaultValue,
        atLeast(0),
        "message.max.bytes");
    add(MIN_INSYNC_REPLICAS, INT, 1, atLeast(1), MIN_INSYNC_REPLICAS);
    addThoseOfBatches();
    addThoseOfCompaction();
    addThoseThatOnlyTuneKafka();
  }

  private TopicConfigKeys() {}

  static Map<String, ConfigKey> all() {
    return Collections.unmodifiableMap(KEYS);
  }

  static @Nullable String brokerName(String name) {
    return BROKER_NAMES.get(name);
  }

  private static void addThoseOfBatches() {
    var codecs = ValidString.in("uncompressed", "zstd", "lz4", "snappy", "gzip", "producer");
    add("compression.type", STRING, "producer", codecs, "compression.type");
    for (var codec : List.of(CompressionType.GZIP, CompressionType.LZ4, CompressionType.ZSTD)) {
      String name = "compression." + codec.name + ".level";
      add(name, INT, codec.defaultLevel(), codec.levelValidator(), name);
    }
    String expanded = "max.decompressed.message.bytes";
    add(expanded, INT, LARGEST_ARRAY, between(1, LARGEST_ARRAY), expanded);
    var times = ValidString.in("CreateTime", "LogAppendTime");
    add("message.timestamp.type", STRING, "CreateTime", times, "log.message.timestamp.type");
    for (String side : List.of("before", "after")) {
      String name = "message.timestamp." + side + ".max.ms";
      add(name, LONG, NEVER, atLeast(0), "log." + name);
    }
    add("message.timestamp.difference.max.ms", LONG, NEVER, atLeast(0));
  }

  private static void addThoseOfCompaction() {
    add("cleanup.policy", LIST, "delete", ValidList.in("compact", "delete"), "log.cleanup.policy");
    add("delete.retention.ms", LONG, 86_400_000, atLeast(0), "log.cleaner.delete.retention.ms");
    add("min.compaction.lag.ms", LONG, 0, atLeast(0), "log.cleaner.min.compaction.lag.ms");
    add("max.compaction.lag.ms", LONG, NEVER, atLeast(1), "log.cleaner.max.compaction.lag.ms");
    add("min.cleanable.dirty.ratio", DOUBLE, 0.5, between(0, 1), "log.cleaner.min.cleanable.ratio");
    add("segment.bytes", INT, 1 << 30, atLeast(1 << 20), "log.segment.bytes");
    add("segment.ms", LONG, 604_800_000, atLeast(1), "log.roll.ms");
  }

  private static void addThoseThatOnlyTuneKafka() {
    add("segment.jitter.ms", LONG, 0, atLeast(0), "log.roll.jitter.ms");
    add("segment.index.bytes", INT, 10 << 20, atLeast(4), "log.index.size.max.bytes");
    add("internal.segment.bytes", INT, 1 << 30, null);
    add("index.interval.bytes", INT, 4_096, atLeast(0), "log.index.interval.bytes");
    add("preallocate", BOOLEAN, false, null, "log.preallocate");
    add("file.delete.delay.ms", LONG, 60_000, atLeast(0), "log.segment.delete.delay.ms");
    add("flush.messages", LONG, 1, atLeast(1), "log.flush.interval.messages");
    add("flush.ms", LONG, NEVER, atLeast(0), "log.flush.interval.ms");
    add("unclean.leader.election.enable", BOOLEAN, false, null, "unclean.leader.election.enable");
    add("leader.replication.throttled.replicas", LIST, "", TopicConfigKeys::checkReplicas);
    add("follower.replication.throttled.replicas", LIST, "", TopicConfigKeys::checkReplicas);
    add("remote.storage.enable", BOOLEAN, false, null);
    add("local.retention.ms", LONG, -2, atLeast(-2), "log.local.retention.ms");
    add("local.retention.bytes", LONG, -2, atLeast(-2), "log.local.retention.bytes");
    add("remote.log.copy.disable", BOOLEAN, false, null);
    add("remote.log.delete.on.disable", BOOLEAN, false, null);
    add("remote.copy.lag.ms", LONG, 0, atLeast(-1), "log.remote.copy.lag.ms");
    add("remote.copy.lag.bytes", LONG, -1, atLeast(-1), "log.remote.copy.lag.bytes");
    add("errors.deadletterqueue.group.enable", BOOLEAN, false, null);
    add("message.downconversion.enable", BOOLEAN, true, null);
    add("message.format.version", STRING, "3.0-IV1", TopicConfigKeys::checkVersion);
  }

  private static void checkReplicas(String name, Object value) {
    List<?> replicas = (List<?>) value;
    if (!replicas.equals(List.of("*"))
        && !replicas.stream().allMatch(it -> it.toString().matches("([0-9]+:[0-9]+)?"))) {
      throw new ConfigException(name, value, "It must be * or a list of PARTITION:BROKER");
    }
  }

  private static void checkVersion(String name, Object value) {
    if (!value.toString().matches("[0-9]{1,2}(\\.[0-9]{1,2}){1,3}(-IV[0-9])?")) {
      throw new ConfigException(name, value, "It must be a version of Kafka, such as 2.8-IV1");
    }
  }

  private static void add(
      String name,
      ConfigDef.Type type,
      Object defaultValue,
      ConfigDef.@Nullable Validator range,
      String brokerName) {
    add(name, type, defaultValue, range);
    BROKER_NAMES.put(name, brokerName);
  }

  private static void add(
      String name, ConfigDef.Type type, Object defaultValue, ConfigDef.@Nullable Validator range) {
    KEYS.put(name, new ConfigKey(name, type, defaultValue.toString(), range));
  }
}
