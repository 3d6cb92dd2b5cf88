package dev.baton.groups;

import dev.baton.core.api.GroupShard;
import dev.baton.groups.shard.CoordinatorWarmup;

/** Opens a coordinator for each term of a group shard. */
public final class Coordinators implements GroupShard.CoordinatorFactory {
  /** Loads Kafka's coordinator classes, so that the first real shard opens fast. Any thread. */
  public static void warmUp() {
    CoordinatorWarmup.run();
  }

  @Override
  public GroupShard.Coordinator open(GroupShard shard) {
    return new ShardCoordinator(shard);
  }
}
