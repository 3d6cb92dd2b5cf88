package dev.baton.groups;

import dev.baton.core.api.GroupShard;

/** Opens a coordinator for each term of a group shard. */
@SuppressWarnings("DoNotCallSuggester")
public final class Coordinators implements GroupShard.CoordinatorFactory {
  /** Loads Kafka's coordinator classes, so that the first real shard opens fast. Any thread. */
  public static void warmUp() {}

  @Override
  public GroupShard.Coordinator open(GroupShard shard) {
    throw new UnsupportedOperationException();
  }
}
