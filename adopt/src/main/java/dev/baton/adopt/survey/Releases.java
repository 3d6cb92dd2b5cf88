package dev.baton.adopt.survey;

import static dev.baton.adopt.survey.Objections.when;

import dev.baton.adopt.link.KafkaView;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.metadata.VersionRange;
import org.apache.kafka.server.common.MetadataVersion;

/** Which releases of Kafka can be adopted. The cut relies on protocols that any may change. */
record Releases(KafkaView view, ServerConfigs configs) {
  /** Each has passed {@code scripts/measure adopt-faults}. */
  private static final List<String> TESTED =
      List.of("3.7", "3.8", "3.9", "4.0", "4.1", "4.2", "4.3", "4.4");

  private static final String NEW_COORDINATOR = "group.coordinator.new.enable";
  private static final String PROTOCOLS = "group.coordinator.rebalance.protocols";

  /** A cluster's metadata.version stays as it is when its jars are upgraded, so both count. */
  Stream<String> refusals() {
    var cluster = view.image().cluster();
    MetadataVersion level = view.image().features().metadataVersionOrThrow();
    return Stream.of(
            cluster.brokers().values().stream()
                .filter(it -> !view.isBaton(it.id()))
                .flatMap(it -> ofNode("broker " + it.id(), it.supportedFeatures())),
            cluster.controllers().values().stream()
                .flatMap(it -> ofNode("controller " + it.id(), it.supportedFeatures())),
            untested(
                "metadata.version",
                level.featureLevel(),
                "raise it with kafka-features.sh upgrade, once every node runs such a release"),
            otherCoordinators())
        .flatMap(it -> it);
  }

  private static Stream<String> ofNode(String node, Map<String, VersionRange> features) {
    VersionRange levels = features.get(MetadataVersion.FEATURE_NAME);
    return levels == null
        ? Stream.empty()
        : untested(node, levels.max(), "run such a release there, or unregister the node");
  }

  private static Stream<String> untested(String subject, short level, String remedy) {
    String release =
        Stream.of(MetadataVersion.VERSIONS)
            .filter(it -> it.featureLevel() == level)
            .map(MetadataVersion::shortVersion)
            .findFirst()
            .orElse("level " + level);
    return when(
        !TESTED.contains(release),
        "Kafka's %s is at %s, and Baton is tested with %s to %s; %s"
            .formatted(subject, release, TESTED.getFirst(), TESTED.getLast(), remedy));
  }

  /**
   * Kafka 4.0 can be made to keep the old group coordinator, whose cut needs more care than {@link
   * KafkaView#hasOldCoordinator} would give it. Before 3.9 the new one wrote other records.
   */
  private Stream<String> otherCoordinators() {
    boolean previewsNew =
        configs.valuesOf(NEW_COORDINATOR).contains("true")
            || configs.valuesOf(PROTOCOLS).stream().anyMatch(it -> it.contains("consumer"));
    return Stream.concat(
        when(
            !view.hasOldCoordinator()
                && hasBrokerBefore(MetadataVersion.IBP_4_1_IV0)
                && configs.valuesOf(NEW_COORDINATOR).contains("false"),
            "Kafka 4.0 runs its old group coordinator; remove " + NEW_COORDINATOR),
        when(
            previewsNew && hasBrokerBefore(MetadataVersion.IBP_3_9_IV0),
            "Kafka runs its early preview of the consumer protocol; upgrade its brokers to 4.0"));
  }

  private boolean hasBrokerBefore(MetadataVersion release) {
    return view.image().cluster().brokers().values().stream()
        .filter(it -> !view.isBaton(it.id()))
        .flatMap(it -> Stream.ofNullable(it.supportedFeatures().get(MetadataVersion.FEATURE_NAME)))
        .anyMatch(levels -> levels.max() < release.featureLevel());
  }
}
