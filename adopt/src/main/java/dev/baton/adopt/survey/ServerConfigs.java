package dev.baton.adopt.survey;

import static org.apache.kafka.server.config.ServerTopicConfigSynonyms.ALL_TOPIC_CONFIG_SYNONYMS;
import static org.apache.kafka.server.config.ServerTopicConfigSynonyms.TOPIC_CONFIG_SYNONYMS;

import dev.baton.adopt.link.KafkaView;
import dev.baton.core.model.TopicSetting;
import dev.baton.kafka.admin.ForeignSettings;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The configs in force on those of Kafka's brokers and controllers that have answered, by id. The
 * metadata log lacks all that their own files set. A value that Kafka keeps secret is empty here.
 */
public record ServerConfigs(
    Map<Integer, Map<String, String>> brokers, Map<Integer, Map<String, String>> controllers) {
  public static final ServerConfigs UNKNOWN = new ServerConfigs(Map.of(), Map.of());

  static final String AUTHORIZER = "authorizer.class.name";

  /** Of a polled view. No client can ask a controller, so one without configs stands for those. */
  public static ServerConfigs ofInformant(KafkaView view) {
    int id = view.polled().orElseThrow().informant();
    return new ServerConfigs(Map.of(id, view.brokerConfigs(id)), Map.of(-1, Map.of()));
  }

  public boolean isKnown() {
    return !brokers.isEmpty() && !controllers.isEmpty();
  }

  public boolean hasAuthorizer() {
    return valuesOf(AUTHORIZER).stream().anyMatch(it -> !it.isBlank());
  }

  /** Whether Kafka says that it has none. Controllers check the changes that brokers forward. */
  public boolean allowsAll() {
    return isKnown() && valuesOf(AUTHORIZER).equals(Set.of("")) && !hasAuthorizerAnywhere();
  }

  /** On a broker or a controller. Either kind may keep its configs to itself once it has one. */
  public boolean hasAuthorizerAnywhere() {
    return hasAuthorizer()
        || controllers.values().stream().anyMatch(it -> !it.getOrDefault(AUTHORIZER, "").isBlank());
  }

  /** Whether it is a default for topics that can be changed without a restart. */
  static boolean isDynamicDefault(String name) {
    return TOPIC_CONFIG_SYNONYMS.containsValue(name);
  }

  /**
   * A survey gives the defaults for topics as the brokers' files have them. The rest must come from
   * the same view as the topics' own configs, or two changes could be seen in the wrong order.
   */
  public ServerConfigs withDefaultsOf(KafkaView view) {
    var all = new TreeMap<Integer, Map<String, String>>();
    brokers.forEach(
        (id, ofFile) -> {
          Map<String, String> configs = new HashMap<>(view.brokerConfigs(id));
          configs.keySet().removeIf(name -> !isDynamicDefault(name));
          ofFile.forEach(configs::putIfAbsent);
          all.put(id, configs);
        });
    return new ServerConfigs(all, controllers);
  }

  /** All that any broker has for it. */
  public SortedSet<String> valuesOf(String name) {
    var values = new TreeSet<String>();
    brokers
        .values()
        .forEach(configs -> Optional.ofNullable(configs.get(name)).ifPresent(values::add));
    return values;
  }

  /** For each topic config, all values that the brokers give to a topic which does not set it. */
  public SortedMap<String, SortedSet<String>> topicDefaults() {
    var defaults = new TreeMap<String, SortedSet<String>>();
    for (Map<String, String> configs : brokers.values()) {
      ALL_TOPIC_CONFIG_SYNONYMS.forEach(
          (name, synonyms) ->
              synonyms.stream()
                  .filter(it -> configs.containsKey(it.name()))
                  .findFirst()
                  .map(it -> it.converter().apply(configs.getOrDefault(it.name(), "").strip()))
                  .map(
                      it ->
                          name.equals(TopicSetting.RETENTION_MS.key) && it.startsWith("-")
                              ? "-1"
                              : it)
                  .ifPresent(
                      value -> defaults.computeIfAbsent(name, _ -> new TreeSet<>()).add(value)));
    }
    return defaults;
  }

  /** Those on which all brokers agree, and which differ from Baton's. */
  public Map<String, String> agreedTopicDefaults() {
    var agreed = new TreeMap<String, String>();
    topicDefaults()
        .forEach(
            (name, values) -> {
              if (values.size() == 1 && !ForeignSettings.isDefault(name, values.getFirst())) {
                agreed.put(name, values.getFirst());
              }
            });
    return agreed;
  }
}
