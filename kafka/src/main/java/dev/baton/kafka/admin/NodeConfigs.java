package dev.baton.kafka.admin;

import static java.util.stream.Collectors.toUnmodifiableMap;
import static org.apache.kafka.common.config.ConfigDef.Range.atLeast;
import static org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigSource.DEFAULT_CONFIG;
import static org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigSource.DYNAMIC_BROKER_CONFIG;
import static org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigSource.STATIC_BROKER_CONFIG;

import dev.baton.core.api.Broker;
import dev.baton.core.api.Catalog;
import dev.baton.core.model.RealmSettings;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigType;

/**
 * One node's broker configs: the realm's, and some facts. A topic's default cannot differ by node,
 * or it would change with each handoff.
 */
record NodeConfigs(Catalog catalog, RealmConfigs realm, NodeInfo node) implements Configs {
  /**
   * Tools set these around a reassignment, and stop if they cannot. They are only kept, as Baton
   * paces its copies itself.
   */
  static final Map<String, ConfigKey> THROTTLES =
      Stream.of(
              "leader.replication.throttled.rate",
              "follower.replication.throttled.rate",
              "replica.alter.log.dirs.io.max.bytes.per.second")
          .map(name -> new ConfigKey(name, ConfigDef.Type.LONG, "" + Long.MAX_VALUE, atLeast(0)))
          .collect(toUnmodifiableMap(ConfigKey::name, key -> key));

  @Override
  public List<Config> describe() {
    var configs = new ArrayList<>(facts());
    for (Config ofRealm : realm.inForce()) {
      String name = ofRealm.name();
      String own = catalog.realmConfigs().get(storedName(name));
      if (own != null) {
        var synonyms = new ArrayList<>(ofRealm.synonyms());
        synonyms.addFirst(new Config.Synonym(name, own, DYNAMIC_BROKER_CONFIG));
        configs.add(Config.of(name, ofRealm.type(), own, synonyms));
      } else if (ofRealm.source() != DEFAULT_CONFIG || !THROTTLES.containsKey(name)) {
        // Kafka lists no throttle that is not set, and Cruise Control waits for one to vanish.
        configs.add(ofRealm);
      }
    }
    return configs;
  }

  @Override
  public Set<String> names() {
    return THROTTLES.keySet();
  }

  @Override
  public ConfigKey key(String name) {
    ConfigKey key = realm.key(name);
    if (!THROTTLES.containsKey(name)) {
      throw new InvalidRequestException(
          name + " is the same on all nodes: set it with --entity-default");
    }
    return key;
  }

  @Override
  public Map<String, String> check(Map<String, String> set, List<String> unset) {
    set.keySet().forEach(this::key);
    return realm.check(set, List.of());
  }

  @Override
  public void store(
      Broker.Topics topics, Map<String, String> set, List<String> unset, Consumer<Reply> done) {
    var stored = new TreeMap<String, String>();
    set.forEach((name, value) -> stored.put(storedName(name), value));
    topics.configureRealm(stored, unset.stream().map(this::storedName).toList(), done);
  }

  private List<Config> facts() {
    String id = "" + node.getId();
    return List.of(
        Config.readOnly("broker.id", ConfigType.INT, id, STATIC_BROKER_CONFIG),
        Config.readOnly("node.id", ConfigType.INT, id, STATIC_BROKER_CONFIG),
        Config.readOnly("broker.rack", ConfigType.STRING, node.getZone(), STATIC_BROKER_CONFIG),
        Config.readOnly("log.dirs", ConfigType.LIST, "data.dir", STATIC_BROKER_CONFIG),
        Config.readOnly("log.retention.hours", ConfigType.INT, "168", DEFAULT_CONFIG),
        Config.readOnly("delete.topic.enable", ConfigType.BOOLEAN, "true", DEFAULT_CONFIG),
        Config.readOnly(
            "auto.leader.rebalance.enable", ConfigType.BOOLEAN, "true", DEFAULT_CONFIG));
  }

  private String storedName(String name) {
    return RealmSettings.ofNode(node.getId(), name);
  }
}
