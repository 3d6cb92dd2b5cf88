package dev.baton.groups;

import dev.baton.core.api.GroupShard;
import dev.baton.groups.shard.CoordinatorWarmup;
import org.jspecify.annotations.Nullable;

/** Opens a coordinator for each term of a group shard. */
public final class Coordinators implements GroupShard.CoordinatorFactory {
  private final long sweepIntervalMs;

  public Coordinators() {
    this(null);
  }

  /** A test of real processes cannot turn their clocks, so it may have groups swept sooner. */
  public Coordinators(@Nullable Long sweepIntervalMs) {
    this.sweepIntervalMs = sweepIntervalMs == null ? GroupAdmin.SWEEP_INTERVAL_MS : sweepIntervalMs;
  }

  /** Loads Kafka's coordinator classes, so that the first real shard opens fast. Any thread. */
  public static void warmUp() {
    CoordinatorWarmup.run();
  }

  @Override
  public GroupShard.Coordinator open(GroupShard shard) {
    return new ShardCoordinator(shard, sweepIntervalMs);
  }
}
