package dev.baton.groups.shard;

import dev.baton.core.model.RealmSettings;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.coordinator.group.GroupConfig;
import org.apache.kafka.coordinator.group.GroupConfigManager;
import org.apache.kafka.coordinator.group.GroupCoordinatorConfig;
import org.apache.kafka.coordinator.group.modern.share.ShareGroupConfig;

/** Where Baton's group settings differ from Kafka's. journal/group-coordinator.md says why. */
public final class GroupSettings {
  /** Flink asks for this much by default. */
  public static final long MAX_TRANSACTION_TIMEOUT_MS = Duration.ofHours(1).toMillis();

  public static final GroupCoordinatorConfig KAFKA =
      new GroupCoordinatorConfig(
          new AbstractConfig(
              GroupCoordinatorConfig.CONFIG_DEF,
              Map.of(
                  GroupCoordinatorConfig.GROUP_INITIAL_REBALANCE_DELAY_MS_CONFIG, 200,
                  GroupCoordinatorConfig.CONSUMER_GROUP_HEARTBEAT_INTERVAL_MS_CONFIG, 3_000,
                  GroupCoordinatorConfig.CONSUMER_GROUP_MIN_HEARTBEAT_INTERVAL_MS_CONFIG, 3_000,
                  GroupCoordinatorConfig.CONSUMER_GROUP_ASSIGNMENT_INTERVAL_MS_CONFIG, 0,
                  GroupCoordinatorConfig.GROUP_MAX_SIZE_CONFIG, 10_000,
                  GroupCoordinatorConfig.CONSUMER_GROUP_MAX_SIZE_CONFIG, 10_000),
              false));

  private static final ShareGroupConfig SHARE_GROUPS = ShareGroupConfig.fromProps(Map.of());

  private GroupSettings() {}

  /** Reads each group's own config from the realm's, as they are at that moment. */
  static GroupConfigManager perGroup(Supplier<Map<String, String>> realmConfigs) {
    return new GroupConfigManager(KAFKA, SHARE_GROUPS) {
      // By value, as parsing one costs more than a heartbeat does.
      private final Map<String, GroupConfig> parsed = new HashMap<>();

      @Override
      public Optional<GroupConfig> groupConfig(String group) {
        return Optional.ofNullable(realmConfigs.get().get(RealmSettings.sessionTimeoutOf(group)))
            .map(
                ms ->
                    parsed.computeIfAbsent(
                        ms, _ -> new GroupConfig(Map.of(RealmSettings.SESSION_TIMEOUT, ms))));
      }
    };
  }
}
