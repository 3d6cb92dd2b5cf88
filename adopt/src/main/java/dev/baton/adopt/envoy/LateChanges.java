package dev.baton.adopt.envoy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.kafka.common.internals.Topic.isInternal;

import dev.baton.adopt.link.KafkaView;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.image.MetadataImage;

/**
 * Notices what is changed in Kafka after its retirement. The catalog may change too by then, so
 * Kafka's metadata is compared with digests that were recorded at that moment.
 */
final class LateChanges {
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
                  "topics",
                      digest(
                          image.topics().topicsById().values().stream()
                              .filter(it -> !isInternal(it.name()))
                              .map(it -> it.id() + " " + it.partitions().size())),
                  "configs",
                      digest(
                          image.configs().resourceData().keySet().stream()
                              .filter(
                                  it -> it.type() != ConfigResource.Type.BROKER || it.isDefault())
                              .filter(
                                  it ->
                                      it.type() != ConfigResource.Type.TOPIC
                                          || !isInternal(it.name()))
                              .flatMap(
                                  it ->
                                      lines(
                                          it.type().id() + it.name(),
                                          image.configs().configMapForResource(it)))),
                  "ACLs", digest(image.acls().acls().keySet().stream().map(Uuid::toString)),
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
    }
    return digests;
  }

  /** {@code recorded} is empty if Kafka was abandoned, and nothing can be said then. */
  Optional<String> since(Map<String, Long> recorded, KafkaView view) {
    List<String> kinds =
        digests(view.image()).entrySet().stream()
            .filter(it -> !recorded.getOrDefault(it.getKey(), it.getValue()).equals(it.getValue()))
            .map(Map.Entry::getKey)
            .toList();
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
