package dev.baton.kafka.admin;

import static dev.baton.core.model.RealmSettings.SESSION_TIMEOUT;
import static org.apache.kafka.coordinator.group.GroupCoordinatorConfig.CONSUMER_GROUP_MAX_SESSION_TIMEOUT_MS_DEFAULT;
import static org.apache.kafka.coordinator.group.GroupCoordinatorConfig.CONSUMER_GROUP_MIN_SESSION_TIMEOUT_MS_DEFAULT;
import static org.apache.kafka.coordinator.group.GroupCoordinatorConfig.CONSUMER_GROUP_SESSION_TIMEOUT_MS_DEFAULT;

import dev.baton.core.api.Broker;
import dev.baton.core.api.Catalog;
import dev.baton.core.model.RealmSettings;
import dev.baton.core.proto.Reply;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigSource;

/** A group's configs. The heartbeat interval is not among them, as it sets the pace of a move. */
record GroupConfigs(Catalog catalog, RealmConfigs realm, String group) implements Configs {
  private static final ConfigKey KEY =
      new ConfigKey(
          SESSION_TIMEOUT,
          ConfigDef.Type.INT,
          Integer.toString(CONSUMER_GROUP_SESSION_TIMEOUT_MS_DEFAULT),
          ConfigDef.Range.between(
              CONSUMER_GROUP_MIN_SESSION_TIMEOUT_MS_DEFAULT,
              CONSUMER_GROUP_MAX_SESSION_TIMEOUT_MS_DEFAULT));

  @Override
  public List<Config> describe() {
    List<Config.Synonym> synonyms = RealmConfigs.synonyms(KEY.named("group." + KEY.name()), null);
    String own = catalog.realmConfigs().get(RealmSettings.sessionTimeoutOf(group));
    if (own != null) {
      synonyms.addFirst(new Config.Synonym(KEY.name(), own, ConfigSource.GROUP_CONFIG));
    }
    return List.of(Config.of(KEY.name(), KEY.wireType(), KEY.defaultValue(), synonyms));
  }

  @Override
  public Set<String> names() {
    return Set.of(SESSION_TIMEOUT);
  }

  @Override
  public ConfigKey key(String name) {
    if (!name.equals(SESSION_TIMEOUT)) {
      throw new InvalidConfigurationException(
          "In Baton a group's only config is " + SESSION_TIMEOUT + ", not " + name);
    }
    return KEY;
  }

  @Override
  public Map<String, String> check(Map<String, String> set, List<String> unset) {
    var checked = new TreeMap<>(set);
    checked.replaceAll((name, value) -> key(name).parse(value));

    return checked;
  }

  @Override
  public void store(
      Broker.Topics topics, Map<String, String> set, List<String> unset, Consumer<Reply> done) {
    String name = RealmSettings.sessionTimeoutOf(group);
    String value = set.get(SESSION_TIMEOUT);
    topics.configureRealm(
        value == null ? Map.of() : Map.of(name, value),
        unset.isEmpty() ? List.of() : List.of(name),
        done);
  }
}
