package dev.baton.kafka.admin;

import static dev.baton.core.model.TopicSetting.MIN_INSYNC_REPLICAS;

import dev.baton.core.model.TopicSetting;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigSource;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigType;
import org.jspecify.annotations.Nullable;

/** The topic configs that Baton acts on, and those that may only state what it does anyway. */
final class TopicConfigs {
  record Config(String name, String value, ConfigType type, ConfigSource source) {}

  private static final List<Config> FIXED =
      List.of(
          preset("cleanup.policy", "delete", ConfigType.LIST),
          preset("compression.type", "producer", ConfigType.STRING),
          preset("flush.messages", "1", ConfigType.LONG),
          preset("message.timestamp.type", "CreateTime", ConfigType.STRING),
          preset("remote.storage.enable", "false", ConfigType.BOOLEAN),
          preset("unclean.leader.election.enable", "false", ConfigType.BOOLEAN));

  private final int replicas;

  TopicConfigs(int replicas) {
    this.replicas = replicas;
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
      return number(name, value, 1, replicas);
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
    Config insync = preset(MIN_INSYNC_REPLICAS, "" + (replicas / 2 + 1), ConfigType.INT);
    return Stream.concat(settings, Stream.concat(Stream.of(insync), FIXED.stream()));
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
