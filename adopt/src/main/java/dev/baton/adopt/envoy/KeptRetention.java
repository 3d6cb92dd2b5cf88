package dev.baton.adopt.envoy;

import static dev.baton.core.model.CleanupPolicy.CLEANUP_POLICY;
import static dev.baton.core.model.TopicSetting.RETENTION_BYTES;
import static dev.baton.core.model.TopicSetting.RETENTION_MS;
import static java.util.Objects.requireNonNull;

import dev.baton.adopt.link.KafkaView;
import dev.baton.core.model.CleanupPolicy;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * How much a topic keeps on Baton. Once it is cut, Kafka's configs may raise that and never lower
 * it: an operator may well free Kafka's disks then, and Baton's is the copy that applications read.
 *
 * @param own the topic's configs
 * @param defaults the realm's
 */
record KeptRetention(Map<String, String> own, Map<String, String> defaults) {
  private static final Map<String, String> BUILT_IN = builtIn();

  private static Map<String, String> builtIn() {
    var all = new HashMap<>(CleanupPolicy.DEFAULTS);
    Stream.of(RETENTION_MS, RETENTION_BYTES).forEach(it -> all.put(it.key, "" + it.defaultValue));
    return all;
  }

  String inForce(String name) {
    return own.getOrDefault(name, defaults.getOrDefault(name, requireNonNull(BUILT_IN.get(name))));
  }

  /** The topic's configs in {@code next}, with what it takes to delete nothing that these keep. */
  Map<String, String> keptIn(KeptRetention next) {
    var configs = new TreeMap<>(next.own);
    for (String name : KafkaView.DELETING_CONFIGS) {
      String kept = keepingBoth(name, inForce(name), next.inForce(name));
      if (!kept.equals(next.inForce(name))) {
        configs.put(name, kept);
      }
    }
    return configs;
  }

  /** A policy may end up empty, and then deletes nothing. */
  private static String keepingBoth(String name, String present, String next) {
    if (name.equals(CLEANUP_POLICY)) {
      return Stream.of(next.split(",")).filter(present::contains).collect(Collectors.joining(","));
    }
    return limit(next) < limit(present) ? present : next;
  }

  private static long limit(String value) {
    long number = Long.parseLong(value);
    return number < 0 ? Long.MAX_VALUE : number;
  }
}
