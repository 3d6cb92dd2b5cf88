package dev.baton.kafka.admin;

import java.util.Map;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigType;
import org.jspecify.annotations.Nullable;

/** A config's name, type, default and range. Kafka's own classes parse and check its values. */
record ConfigKey(
    String name, ConfigDef.Type type, String defaultValue, ConfigDef.@Nullable Validator range) {

  /** Kafka's limit too. Appending to a list could otherwise grow the catalog without end. */
  private static final int MAX_VALUE_CHARS = Short.MAX_VALUE;

  ConfigType wireType() {
    return ConfigType.valueOf(type.name());
  }

  ConfigKey named(String other) {
    return new ConfigKey(other, type, defaultValue, range);
  }

  /** Gives the value as Kafka prints it, or refuses it as Kafka does. */
  String parse(String value) {
    if (value.length() > MAX_VALUE_CHARS) {
      throw new InvalidConfigurationException(
          "%s may have %d characters at most".formatted(name, MAX_VALUE_CHARS));
    }
    var definition =
        new ConfigDef()
            .define(name, type, ConfigDef.NO_DEFAULT_VALUE, range, ConfigDef.Importance.LOW, "");
    try {
      return ConfigDef.convertToString(definition.parse(Map.of(name, value)).get(name), type);
    } catch (ConfigException e) {
      throw new InvalidConfigurationException(e.getMessage(), e);
    }
  }
}
