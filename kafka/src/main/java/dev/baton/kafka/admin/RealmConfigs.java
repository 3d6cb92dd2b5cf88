package dev.baton.kafka.admin;

import static org.apache.kafka.common.config.ConfigDef.Range.between;
import static org.apache.kafka.common.config.ConfigDef.Type.BOOLEAN;
import static org.apache.kafka.common.config.ConfigDef.Type.INT;

import dev.baton.core.api.Broker;
import dev.baton.core.api.Catalog;
import dev.baton.core.model.RealmSettings;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Topic;
import dev.baton.kafka.routing.ReplicationFactor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigSource;
import org.jspecify.annotations.Nullable;

/**
 * What Kafka calls the cluster-wide default broker configs: topics' defaults, and how new topics
 * are made. The catalog keeps a topic's default under the topic config's name.
 */
final class RealmConfigs implements Configs {
  /** Kafka gives the defaults of these in other units, and so lists none among their synonyms. */
  private static final Set<String> WITHOUT_DEFAULT =
      Set.of("log.retention.ms", "log.roll.ms", "log.roll.jitter.ms", "log.flush.interval.ms");

  private final Catalog catalog;
  private final TopicConfigs ofTopics;
  private final Map<String, ConfigKey> keys = new LinkedHashMap<>();
  private final Map<String, String> topicNames = new HashMap<>();

  /** New topics have that many nodes to choose from. */
  RealmConfigs(Catalog catalog, int nodes) {
    this.catalog = catalog;
    this.ofTopics = new TopicConfigs(catalog, Topic.getDefaultInstance(), nodes);
    for (String name : ofTopics.names()) {
      String brokerName = TopicConfigKeys.brokerName(name);
      if (brokerName != null) {
        add(ofTopics.key(name).named(brokerName));
        topicNames.put(brokerName, name);
      }
    }
    String factor = "" + ReplicationFactor.shown(-1, nodes);
    add(new ConfigKey(RealmSettings.AUTO_CREATE_TOPICS, BOOLEAN, "false", null));
    add(new ConfigKey(RealmSettings.PARTITIONS, INT, "1", between(1, TopicsApi.MAX_PARTITIONS)));
    add(new ConfigKey(RealmSettings.REPLICATION_FACTOR, INT, factor, between(1, nodes)));
    NodeConfigs.THROTTLES.values().forEach(this::add);
  }

  /** {@code ofRealm} is null unless the realm sets this broker config. */
  static List<Config.Synonym> synonyms(ConfigKey key, @Nullable String ofRealm) {
    var synonyms = new ArrayList<Config.Synonym>();
    if (ofRealm != null) {
      synonyms.add(
          new Config.Synonym(key.name(), ofRealm, ConfigSource.DYNAMIC_DEFAULT_BROKER_CONFIG));
    }
    if (!WITHOUT_DEFAULT.contains(key.name())) {
      synonyms.add(new Config.Synonym(key.name(), key.defaultValue(), ConfigSource.DEFAULT_CONFIG));
    }
    return synonyms;
  }

  /** As in Kafka, only those that have been set. */
  @Override
  public List<Config> describe() {
    return inForce().stream().filter(it -> it.source() != ConfigSource.DEFAULT_CONFIG).toList();
  }

  List<Config> inForce() {
    var configs = new ArrayList<Config>();
    for (ConfigKey key : keys.values()) {
      String value = catalog.realmConfigs().get(storedName(key.name()));
      configs.add(Config.of(key.name(), key.wireType(), key.defaultValue(), synonyms(key, value)));
    }
    return configs;
  }

  @Override
  public Set<String> names() {
    return keys.keySet();
  }

  @Override
  public ConfigKey key(String name) {
    ConfigKey key = keys.get(name);
    if (key == null) {
      throw new InvalidRequestException(
          "Cannot update %s dynamically. A realm's configs are %s".formatted(name, names()));
    }
    return key;
  }

  @Override
  public Map<String, String> check(Map<String, String> set, List<String> unset) {
    var checked = new TreeMap<>(set);
    try {
      checked.replaceAll(this::checkValue);
      var inForce = new HashMap<>(catalog.realmConfigs());
      unset.forEach(name -> inForce.remove(storedName(name)));
      inForce.putAll(asStored(checked));
      ofTopics.checkTogether(inForce);
    } catch (InvalidConfigurationException e) {
      // Kafka has another code for a broker's bad value than for a topic's.
      throw new InvalidRequestException(e.getMessage(), e);
    }

    return checked;
  }

  @Override
  public void store(
      Broker.Topics topics, Map<String, String> set, List<String> unset, Consumer<Reply> done) {
    topics.configureRealm(asStored(set), unset.stream().map(this::storedName).toList(), done);
  }

  private String checkValue(String name, String given) {
    String value = key(name).parse(given);
    return topicNames.containsKey(name) ? ofTopics.checkValue(storedName(name), value) : value;
  }

  private Map<String, String> asStored(Map<String, String> set) {
    var stored = new TreeMap<String, String>();
    set.forEach((name, value) -> stored.put(storedName(name), value));
    return stored;
  }

  private String storedName(String name) {
    return topicNames.getOrDefault(name, name);
  }

  private void add(ConfigKey key) {
    keys.put(key.name(), key);
  }
}
