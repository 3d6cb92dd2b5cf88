package dev.baton.adopt.survey;

import static java.util.stream.Collectors.toCollection;

import dev.baton.adopt.link.KafkaView;
import dev.baton.kafka.login.Mechanisms;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.apache.kafka.common.network.ListenerName;
import org.apache.kafka.common.security.auth.SecurityProtocol;

/**
 * A listener of Kafka's brokers, and how its clients come by their names. Kafka's own followers are
 * such clients. A config has several values where the brokers differ.
 */
public record BrokerListener(String name, SecurityProtocol protocol, ServerConfigs configs) {
  private static final String CLIENT_AUTH = "ssl.client.auth";

  /** No client meets the controllers' listeners, so they are left out. */
  public static List<BrokerListener> allOf(KafkaView view, ServerConfigs configs) {
    return view.image().cluster().brokers().values().stream()
        .filter(it -> !view.isBaton(it.id()))
        .flatMap(it -> it.listeners().values().stream())
        .map(it -> Map.entry(it.listener(), it.securityProtocol()))
        .distinct()
        .map(it -> new BrokerListener(it.getKey(), it.getValue(), configs))
        .sorted(Comparator.comparing(BrokerListener::name))
        .toList();
  }

  public SortedSet<String> mechanisms() {
    return hasSasl() ? items(values("sasl.enabled.mechanisms")) : new TreeSet<>();
  }

  /** Whether a client can be {@code User:ANONYMOUS}. */
  public boolean admitsAnonymous() {
    return !hasSasl() && !needsCertificate();
  }

  /** Whether a user can log in of whom the metadata log has no credential. */
  public boolean hasExternalUsers() {
    return namesByCertificate()
        || mechanisms().contains(Mechanisms.PLAIN)
        || mechanisms().contains(Mechanisms.OAUTHBEARER);
  }

  boolean hasSasl() {
    return protocol == SecurityProtocol.SASL_PLAINTEXT || protocol == SecurityProtocol.SASL_SSL;
  }

  boolean needsCertificate() {
    return clientAuth().equals(Set.of("required"));
  }

  boolean namesByCertificate() {
    return !hasSasl() && clientAuth().stream().anyMatch(it -> !it.equals("none"));
  }

  /** Beside SASL, Kafka heeds only the listener's own setting (KIP-684). */
  private SortedSet<String> clientAuth() {
    return (switch (protocol) {
          case SSL -> values(CLIENT_AUTH);
          case SASL_SSL -> firstOf(key(CLIENT_AUTH));
          case PLAINTEXT, SASL_PLAINTEXT -> Set.<String>of();
        })
        .stream().map(it -> it.toLowerCase(Locale.ROOT)).collect(toCollection(TreeSet::new));
  }

  /** The name under which a config applies to this listener alone. */
  String key(String config) {
    return ListenerName.normalised(name).configPrefix() + config;
  }

  String key(String mechanism, String config) {
    return ListenerName.normalised(name).saslMechanismConfigPrefix(mechanism) + config;
  }

  SortedSet<String> values(String config) {
    return firstOf(key(config), config);
  }

  SortedSet<String> values(String mechanism, String config) {
    return firstOf(key(mechanism, config), key(config), config);
  }

  /** Kafka describes few of the configs that are set for one mechanism, and gives no value. */
  boolean hides(String mechanism, String config) {
    return configs.valuesOf(key(mechanism, config)).contains("");
  }

  static SortedSet<String> items(Set<String> lists) {
    return lists.stream()
        .flatMap(it -> Stream.of(it.split(",", -1)))
        .map(String::strip)
        .filter(it -> !it.isEmpty())
        .collect(toCollection(TreeSet::new));
  }

  private SortedSet<String> firstOf(String... keys) {
    return configs.brokers().values().stream()
        .flatMap(all -> Stream.of(keys).filter(all::containsKey).limit(1).map(all::get))
        .map(String::strip)
        .filter(it -> !it.isEmpty())
        .collect(toCollection(TreeSet::new));
  }
}
