package dev.baton.kafka.admin;

import java.util.List;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigSource;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigType;

/**
 * A config as DescribeConfigs shows it.
 *
 * @param synonyms the places where it is set, beginning with the one that wins
 */
record Config(
    String name,
    String value,
    ConfigType type,
    ConfigSource source,
    boolean readOnly,
    List<Synonym> synonyms) {
  record Synonym(String name, String value, ConfigSource source) {}

  /** A config that can be changed, and has this value unless a synonym gives another. */
  static Config of(String name, ConfigType type, String otherwise, List<Synonym> synonyms) {
    Synonym inForce =
        synonyms.isEmpty()
            ? new Synonym(name, otherwise, ConfigSource.DEFAULT_CONFIG)
            : synonyms.getFirst();
    return new Config(name, inForce.value, type, inForce.source, false, synonyms);
  }

  static Config readOnly(String name, ConfigType type, String value, ConfigSource source) {
    return new Config(name, value, type, source, true, List.of(new Synonym(name, value, source)));
  }
}
