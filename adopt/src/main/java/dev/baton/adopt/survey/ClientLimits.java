package dev.baton.adopt.survey;

import dev.baton.groups.shard.GroupSettings;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.coordinator.group.GroupCoordinatorConfig;

/**
 * The brokers' configs by which Kafka may admit a client that Baton's coordinators would refuse.
 */
final class ClientLimits {
  private record Limit(String name, long ours, boolean isUpper) {}

  private static final List<Limit> ALL =
      List.of(
          new Limit(
              GroupCoordinatorConfig.GROUP_MIN_SESSION_TIMEOUT_MS_CONFIG,
              GroupSettings.KAFKA.classicGroupMinSessionTimeoutMs(),
              false),
          new Limit(
              GroupCoordinatorConfig.GROUP_MAX_SESSION_TIMEOUT_MS_CONFIG,
              GroupSettings.KAFKA.classicGroupMaxSessionTimeoutMs(),
              true),
          new Limit(
              GroupCoordinatorConfig.OFFSET_METADATA_MAX_SIZE_CONFIG,
              GroupSettings.KAFKA.offsetMetadataMaxSize(),
              true),
          new Limit("transaction.max.timeout.ms", GroupSettings.MAX_TRANSACTION_TIMEOUT_MS, true));

  private ClientLimits() {}

  /** Kafka does not show which clients make use of them, so each is an objection. */
  static Stream<String> exceededBy(ServerConfigs configs) {
    return Stream.concat(ALL.stream().flatMap(it -> excess(it, configs)), otherAssignors(configs));
  }

  private static Stream<String> excess(Limit limit, ServerConfigs configs) {
    return configs.valuesOf(limit.name()).stream()
        .map(Long::valueOf)
        .filter(theirs -> limit.isUpper() ? theirs > limit.ours() : theirs < limit.ours())
        .map(
            theirs ->
                "Kafka's brokers have %s=%d, and Baton refuses clients beyond %d; bring the clients within that, and set it on the brokers"
                    .formatted(limit.name(), theirs, limit.ours()));
  }

  private static Stream<String> otherAssignors(ServerConfigs configs) {
    List<String> ours =
        GroupSettings.KAFKA.consumerGroupAssignors().stream()
            .flatMap(it -> Stream.of(it.name(), it.getClass().getName()))
            .toList();
    return configs.valuesOf(GroupCoordinatorConfig.CONSUMER_GROUP_ASSIGNORS_CONFIG).stream()
        .flatMap(it -> Stream.of(it.split(",", -1)))
        .map(String::strip)
        .filter(it -> !it.isEmpty() && !ours.contains(it))
        .map(it -> "Baton cannot run the assignor " + it + " of group.consumer.assignors");
  }
}
