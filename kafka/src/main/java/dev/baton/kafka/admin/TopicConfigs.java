package dev.baton.kafka.admin;

import static dev.baton.core.model.TopicSetting.MIN_INSYNC_REPLICAS;
import static org.apache.kafka.common.config.ConfigDef.Importance.LOW;
import static org.apache.kafka.common.config.ConfigDef.Range.atLeast;
import static org.apache.kafka.common.config.ConfigDef.Range.between;
import static org.apache.kafka.common.config.ConfigDef.Type.BOOLEAN;
import static org.apache.kafka.common.config.ConfigDef.Type.DOUBLE;
import static org.apache.kafka.common.config.ConfigDef.Type.INT;
import static org.apache.kafka.common.config.ConfigDef.Type.LONG;

import dev.baton.core.model.TopicSetting;
import dev.baton.kafka.routing.ReplicationFactor;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigSource;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigType;
import org.jspecify.annotations.Nullable;

/**
 * The topic configs that Baton acts on, those that may only state what it does anyway, and those
 * that it keeps and ignores, as no client could tell.
 */
final class TopicConfigs {
  record Config(String name, String value, ConfigType type, ConfigSource source) {}

  private static final List<Config> FIXED =
      List.of(
          preset("cleanup.policy", "delete", ConfigType.LIST),
          preset("compression.type", "producer", ConfigType.STRING),
          preset("message.timestamp.type", "CreateTime", ConfigType.STRING),
          preset("remote.storage.enable", "false", ConfigType.BOOLEAN),
          preset("unclean.leader.election.enable", "false", ConfigType.BOOLEAN));

  /**
   * These tune Kafka's files, or a compaction that no topic here has. Types, ranges and defaults
   * are Kafka's, except that every message is flushed.
   */
  private static final ConfigDef IGNORED =
      new ConfigDef()
          .define("segment.bytes", INT, 1 << 30, atLeast(1 << 20), LOW, "")
          .define("segment.ms", LONG, 604_800_000L, atLeast(1), LOW, "")
          .define("segment.jitter.ms", LONG, 0L, atLeast(0), LOW, "")
          .define("segment.index.bytes", INT, 10 << 20, atLeast(4), LOW, "")
          .define("index.interval.bytes", INT, 4_096, atLeast(0), LOW, "")
          .define("preallocate", BOOLEAN, false, LOW, "")
          .define("file.delete.delay.ms", LONG, 60_000L, atLeast(0), LOW, "")
          .define("flush.messages", LONG, 1L, atLeast(1), LOW, "")
          .define("flush.ms", LONG, Long.MAX_VALUE, atLeast(0), LOW, "")
          .define("delete.retention.ms", LONG, 86_400_000L, atLeast(0), LOW, "")
          .define("min.compaction.lag.ms", LONG, 0L, atLeast(0), LOW, "")
          .define("max.compaction.lag.ms", LONG, Long.MAX_VALUE, atLeast(1), LOW, "")
          .define("min.cleanable.dirty.ratio", DOUBLE, 0.5, between(0, 1), LOW, "");

  private final int shownReplicas;
  private final int keptReplicas;

  TopicConfigs(int askedReplicas, int nodes) {
    shownReplicas = ReplicationFactor.shown(askedReplicas, nodes);
    keptReplicas = ReplicationFactor.kept(askedReplicas, nodes);
  }

  /** Every config, with the topic's own values in place of the defaults. */
  List<Config> describe(Map<String, String> own) {
    return defaults()
        .map(
            config -> {
              String value = own.get(config.name);
              return value == null
                  ? config
                  : new Config(config.name, value, config.type, ConfigSource.TOPIC_CONFIG);
            })
        .toList();
  }

  /** Gives the value as it is stored, or refuses one that Baton would not honour. */
  String check(String name, @Nullable String value) {
    Config config = known(name);
    if (value == null) {
      throw new InvalidConfigurationException(name + " needs a value");
    }
    for (TopicSetting setting : TopicSetting.values()) {
      if (setting.key.equals(name)) {
        return number(name, value, setting.min, setting.max);
      }
    }
    if (name.equals(MIN_INSYNC_REPLICAS)) {
      return number(name, value, 1, keptReplicas);
    }
    ConfigDef.ConfigKey ignored = IGNORED.configKeys().get(name);
    if (ignored != null) {
      return parse(ignored, value);
    }
    String given = value.strip();
    if (!config.value.equals(
        config.type == ConfigType.BOOLEAN ? given.toLowerCase(Locale.ROOT) : given)) {
      throw new InvalidConfigurationException(
          "Baton supports only " + name + "=" + config.value + ", not " + value);
    }
    return config.value;
  }

  List<String> names() {
    return defaults().map(Config::name).toList();
  }

  Config known(String name) {
    return defaults()
        .filter(config -> config.name.equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                new InvalidConfigurationException(
                    "Baton does not support the topic config "
                        + name
                        + ". It supports "
                        + String.join(", ", names())));
  }

  private Stream<Config> defaults() {
    Stream<Config> settings =
        Arrays.stream(TopicSetting.values())
            .map(setting -> preset(setting.key, "" + setting.defaultValue, typeOf(setting)));
    Config insync = preset(MIN_INSYNC_REPLICAS, "" + (shownReplicas / 2 + 1), ConfigType.INT);
    Stream<Config> ignored =
        IGNORED.configKeys().values().stream()
            .map(
                key ->
                    preset(key.name, "" + key.defaultValue, ConfigType.valueOf(key.type.name())));
    return Stream.of(settings, Stream.of(insync), FIXED.stream(), ignored).flatMap(each -> each);
  }

  private static String parse(ConfigDef.ConfigKey key, String value) {
    try {
      return String.valueOf(IGNORED.parse(Map.of(key.name, value)).get(key.name));
    } catch (ConfigException e) {
      throw new InvalidConfigurationException(e.getMessage(), e);
    }
  }

  private static ConfigType typeOf(TopicSetting setting) {
    return setting.max <= Integer.MAX_VALUE ? ConfigType.INT : ConfigType.LONG;
  }

  private static Config preset(String name, String value, ConfigType type) {
    return new Config(name, value, type, ConfigSource.DEFAULT_CONFIG);
  }

  private static String number(String name, String value, long min, long max) {
    String rule = name + " must be a number from " + min + " to " + max + ", not " + value;
    long number;
    try {
      number = Long.parseLong(value.strip());
    } catch (NumberFormatException e) {
      throw new InvalidConfigurationException(rule, e);
    }
    if (number < min || number > max) {
      throw new InvalidConfigurationException(rule);
    }
    return Long.toString(number);
  }
}
