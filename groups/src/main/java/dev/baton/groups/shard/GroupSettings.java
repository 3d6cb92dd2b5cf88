package dev.baton.groups.shard;

import java.util.Map;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.coordinator.group.GroupConfigManager;
import org.apache.kafka.coordinator.group.GroupCoordinatorConfig;
import org.apache.kafka.coordinator.group.modern.share.ShareGroupConfig;

/** Where Baton's group settings differ from Kafka's defaults. docs/limits.md has the reasons. */
final class GroupSettings {
  static final GroupCoordinatorConfig KAFKA =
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

  /** No group has settings of its own. */
  static final GroupConfigManager PER_GROUP =
      new GroupConfigManager(KAFKA, ShareGroupConfig.fromProps(Map.of()));

  private GroupSettings() {}
}
