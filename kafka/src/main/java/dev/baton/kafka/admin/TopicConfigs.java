package dev.baton.kafka.admin;

import static dev.baton.core.model.TopicSetting.MIN_INSYNC_REPLICAS;

import dev.baton.core.api.Broker;
import dev.baton.core.api.Catalog;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Topic;
import dev.baton.kafka.routing.ReplicationFactor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigSource;
import org.jspecify.annotations.Nullable;

/** A topic's configs. Of Kafka's values it refuses only those that Baton would not honour. */
final class TopicConfigs implements Configs {
  private static final String MIN_LAG = "min.compaction.lag.ms";
  private static final String MAX_LAG = "max.compaction.lag.ms";

  private final Catalog catalog;
  private final Topic topic;
  private final int nodes;

  /** The topic may be one that has yet to be created. Its cluster has that many nodes. */
  TopicConfigs(Catalog catalog, Topic topic, int nodes) {
    this.catalog = catalog;
    this.topic = topic;
    this.nodes = nodes;
  }

  @Override
  public List<Config> describe() {
    return names().stream()
        .filter(name -> topic.containsConfigs(name) || !TopicConfigKeys.UNLISTED.contains(name))
        .map(name -> describe(key(name)))
        .toList();
  }

  private Config describe(ConfigKey key) {
    var synonyms = new ArrayList<Config.Synonym>();
    String own = topic.getConfigsMap().get(key.name());
    if (own != null) {
      synonyms.add(new Config.Synonym(key.name(), own, ConfigSource.TOPIC_CONFIG));
    }
    String brokerName = TopicConfigKeys.brokerName(key.name());
    if (brokerName != null) {
      String ofRealm = catalog.realmConfigs().get(key.name());
      synonyms.addAll(RealmConfigs.synonyms(key.named(brokerName), ofRealm));
    }
    return Config.of(key.name(), key.wireType(), key.defaultValue(), synonyms);
  }

  @Override
  public Set<String> names() {
    return TopicConfigKeys.all().keySet();
  }

  @Override
  public ConfigKey key(String name) {
    ConfigKey key = TopicConfigKeys.all().get(name);
    if (key == null) {
      throw new InvalidConfigurationException("Unknown topic config name: " + name);
    }
    if (name.equals(MIN_INSYNC_REPLICAS)) {
      int majority = ReplicationFactor.shown(topic.getReplicas(), nodes) / 2 + 1;
      int copies = ReplicationFactor.kept(topic.getReplicas(), nodes);
      return new ConfigKey(name, key.type(), "" + majority, ConfigDef.Range.between(1, copies));
    }
    return key;
  }

  @Override
  public Map<String, String> check(Map<String, String> set, List<String> unset) {
    var checked = new TreeMap<>(set);
    checked.replaceAll(this::checkValue);
    var own = new HashMap<>(topic.getConfigsMap());
    unset.forEach(own::remove);
    var inForce = new HashMap<>(catalog.realmConfigs());
    inForce.putAll(own);
    inForce.putAll(checked);
    checkTogether(inForce);
    return checked;
  }

  @Override
  public void store(
      Broker.Topics topics, Map<String, String> set, List<String> unset, Consumer<Reply> done) {
    topics.configure(topic, set, unset, done);
  }

  /** Gives the value as it is stored. */
  String checkValue(String name, String given) {
    ConfigKey key = key(name);
    String value = key.parse(given);
    String objection = value.equals(key.defaultValue()) ? null : objectionTo(name);
    if (objection != null) {
      throw new InvalidConfigurationException(objection);
    }
    return value;
  }

  void checkTogether(Map<String, String> inForce) {
    long least = Long.parseLong(inForce.getOrDefault(MIN_LAG, key(MIN_LAG).defaultValue()));
    long most = Long.parseLong(inForce.getOrDefault(MAX_LAG, key(MAX_LAG).defaultValue()));
    if (least > most) {
      throw new InvalidConfigurationException(
          "%s (%d) may not be above %s (%d)".formatted(MIN_LAG, least, MAX_LAG, most));
    }
  }

  /** For a value that Kafka allows, and that is not the default. */
  private static @Nullable String objectionTo(String name) {
    return switch (name) {
      case "remote.storage.enable" ->
          "remote.storage.enable must be false, as Baton has no tiered storage";
      case "unclean.leader.election.enable" ->
          "unclean.leader.election.enable must be false, as Baton never gives up acknowledged"
              + " records by itself. An operator can, with 'baton recover'";
      default -> null;
    };
  }
}
