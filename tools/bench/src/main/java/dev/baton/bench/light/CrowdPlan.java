package dev.baton.bench.light;

import dev.baton.bench.check.PartitionLedger;
import dev.baton.bench.client.Group;
import dev.baton.bench.client.KeyedTraffic;
import dev.baton.bench.client.Schedule;
import java.util.List;

/**
 * What the light clients of one process do.
 *
 * @param producers each one's partitions
 * @param pastProducers further ones, that each send one message in the warm-up and are gone
 * @param traffic of all the producers together
 * @param pipeline the most batches, of one message each, that a producer keeps; 0 to batch freely
 */
public record CrowdPlan(
    List<List<PartitionLedger>> producers,
    int pastProducers,
    int newcomersPerSecond,
    KeyedTraffic traffic,
    Schedule probes,
    String compression,
    int lingerMs,
    int pipeline,
    List<GroupPlan> groups,
    long seed) {

  /**
   * How the members of one group behave.
   *
   * @param assigned they take their partitions by {@code assign}, and never join the group
   * @param isStatic they have instance ids
   */
  public record GroupPlan(
      Group group, boolean assigned, boolean isStatic, Commit commit, Habit habit) {}

  public enum Commit {
    /** Fetches nothing more until the commit is acknowledged, and retries it. */
    SYNC,
    /** Never waits and never retries. The application sees every failure. */
    ASYNC,
    /**
     * Like {@code enable.auto.commit}: less often, changed or not, and silent on a passing failure.
     */
    AUTO
  }

  public enum Habit {
    STEADY,
    /** A member leaves now and then, and a new one takes its place. */
    CHURNING,
    /** Commits once, leaves, and comes back when the load has stopped. */
    DORMANT
  }
}
