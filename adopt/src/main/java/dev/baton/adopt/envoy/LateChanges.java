package dev.baton.adopt.envoy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.kafka.common.internals.Topic.isInternal;

import dev.baton.adopt.link.KafkaView;
import dev.baton.core.api.Catalog;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.image.TopicImage;

/**
 * Notices what is changed in Kafka after its retirement. The catalog may change too by then, so
 * Kafka's metadata is compared with digests that were recorded at that moment.
 */
final class LateChanges {
  private static final String CONFIGS = "configs";
  private static final String OTHER_CONFIGS = CONFIGS + " of no topic";

  private List<Object> digestedFrom = List.of();
  private Map<String, Long> digests = Map.of();

  Map<String, Long> digests(MetadataImage image) {
    // Kafka keeps the parts of its image that a record leaves alone, so most compare at once.
    List<Object> source =
        List.of(image.topics(), image.configs(), image.acls(), image.scram(), image.clientQuotas());
    if (!source.equals(digestedFrom)) {
      digestedFrom = source;
      digests =
          new TreeMap<>(
              Map.of(
                  OTHER_CONFIGS,
                  digest(
                      image.configs().resourceData().keySet().stream()
                          .filter(it -> it.type() != ConfigResource.Type.BROKER || it.isDefault())
                          .filter(it -> it.type() != ConfigResource.Type.TOPIC)
                          .flatMap(it -> configsOf(it, image))),
                  "ACLs",
                  digest(image.acls().acls().keySet().stream().map(Uuid::toString)),
                  "users",
                  digest(
                      image.scram().mechanisms().values().stream()
                          .flatMap(it -> it.entrySet().stream())
                          .map(it -> it.getKey() + Arrays.toString(it.getValue().storedKey()))),
                  "quotas",
                  digest(
                      image.clientQuotas().entities().entrySet().stream()
                          .flatMap(
                              it ->
                                  lines(
                                      new TreeMap<>(it.getKey().entries()).toString(),
                                      it.getValue().quotas())))));
      for (TopicImage topic : image.topics().topicsById().values()) {
        if (!isInternal(topic.name())) {
          digests.put(
              keyOf(topic),
              digest(
                  configsOf(new ConfigResource(ConfigResource.Type.TOPIC, topic.name()), image)));
        }
      }
    }
    return digests;
  }

  /** Each topic has a digest of its own, since the envoy deletes those that Baton has deleted. */
  static String keyOf(TopicImage topic) {
    return CONFIGS + " of " + topic.id();
  }

  private static Stream<String> configsOf(ConfigResource resource, MetadataImage image) {
    return lines(
        resource.type().id() + resource.name(), image.configs().configMapForResource(resource));
  }

  Optional<String> since(Catalog catalog, KafkaView view) {
    Map<String, Long> recorded = catalog.adoptedKafka().getLastDigestsMap();
    var kinds = new TreeSet<String>();
    digests(view.image()).entrySet().stream()
        .filter(it -> !recorded.getOrDefault(it.getKey(), it.getValue()).equals(it.getValue()))
        .forEach(it -> kinds.add(it.getKey().startsWith(CONFIGS) ? CONFIGS : it.getKey()));
    if (new RetiredTopics(view, catalog).wereChangedInKafka()) {
      kinds.add("topics");
    }
    if (kinds.isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
        "Kafka's %s were changed after its retirement, and Baton lacks that change%s"
            .formatted(
                String.join(" and ", kinds),
                view.topicOnOwnBrokers()
                    .map(it -> "; only Kafka has the records of " + it)
                    .orElse("")));
  }

  private static Stream<String> lines(String subject, Map<String, ?> values) {
    return values.entrySet().stream().map(it -> subject + " " + it.getKey() + "=" + it.getValue());
  }

  private static long digest(Stream<String> items) {
    return items
        .mapToLong(it -> UUID.nameUUIDFromBytes(it.getBytes(UTF_8)).getLeastSignificantBits())
        .sum();
  }
}
