package dev.baton.adopt.link;

import static java.util.stream.Collectors.joining;
import static org.apache.kafka.common.config.SaslConfigs.SASL_JAAS_CONFIG;
import static org.apache.kafka.common.config.SaslConfigs.SASL_OAUTHBEARER_TOKEN_ENDPOINT_URL;
import static org.apache.kafka.common.config.internals.BrokerSecurityConfigs.ALLOWED_SASL_OAUTHBEARER_FILES_CONFIG;
import static org.apache.kafka.common.config.internals.BrokerSecurityConfigs.ALLOWED_SASL_OAUTHBEARER_URLS_CONFIG;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.network.ChannelBuilder;
import org.apache.kafka.common.security.JaasContext;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;

/**
 * Baton's own logins to Kafka, with their key stores. Kafka's client shares a login while anyone
 * has it open, so a link that is made meanwhile neither waits for an OAuth issuer nor fails with
 * it.
 */
public final class OpenLogins implements AutoCloseable {
  /** The lists that the operator has given the JVM, and which therefore stay as they are. */
  private static final Set<String> GIVEN =
      Stream.of(ALLOWED_SASL_OAUTHBEARER_URLS_CONFIG, ALLOWED_SASL_OAUTHBEARER_FILES_CONFIG)
          .filter(it -> System.getProperty(it) != null)
          .collect(Collectors.toSet());

  private final List<ChannelBuilder> channels = new ArrayList<>();

  /** It blocks, and throws a {@link ConfigException} whose message has no password. */
  public OpenLogins(KafkaSettings settings) {
    allow(
        ALLOWED_SASL_OAUTHBEARER_URLS_CONFIG,
        settings,
        key -> key.endsWith(SASL_OAUTHBEARER_TOKEN_ENDPOINT_URL));
    allow(
        ALLOWED_SASL_OAUTHBEARER_FILES_CONFIG,
        settings,
        key -> key.contains("sasl.oauthbearer.") && key.endsWith(".file"));
    try {
      channels.add(open(settings.forBrokers()));
      channels.add(open(settings.forControllers()));
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  @Override
  public void close() {
    channels.forEach(ChannelBuilder::close);
    channels.clear();
  }

  /** Kafka's client takes tokens only from what the JVM lists, here what the file names. */
  private static void allow(String list, KafkaSettings settings, Predicate<String> keys) {
    String named =
        settings.properties().entrySet().stream()
            .filter(it -> keys.test(it.getKey()))
            .map(Map.Entry::getValue)
            .collect(joining(","));
    if (!named.isEmpty() && !GIVEN.contains(list)) {
      System.setProperty(list, named);
    }
  }

  private static ChannelBuilder open(Map<String, Object> properties) {
    var config = new AdminClientConfig(properties);
    try {
      if (config.getPassword(SASL_JAAS_CONFIG) != null) {
        var _ = JaasContext.loadClientContext(config.values());
      }
    } catch (IllegalArgumentException _) {
      // Kafka's message quotes the word at which its parser stopped, which may be the password.
      throw new ConfigException(
          SASL_JAAS_CONFIG + " is malformed, or names a forbidden login module");
    }
    try {
      return ClientUtils.createChannelBuilder(config, Time.SYSTEM, new LogContext());
    } catch (KafkaException | IllegalArgumentException e) {
      throw new ConfigException(
          Stream.<Throwable>iterate(e, it -> it != null, Throwable::getCause)
              .skip(e.getCause() == null ? 0 : 1)
              .limit(2)
              .map(it -> String.valueOf(it.getMessage()))
              .distinct()
              .collect(joining(": ")));
    }
  }
}
