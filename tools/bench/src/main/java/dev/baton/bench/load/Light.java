package dev.baton.bench.load;

import static dev.baton.bench.load.Load.requireRange;

/**
 * Makes a load's producers and groups light ones, and says what only those can do.
 *
 * @param maxPartitions each producer writes to from 1 to so many
 * @param wideProducers how many of the producers write to {@code widePartitions} instead
 * @param pastProducers further ones, that each send one message in the warm-up and are gone
 * @param newcomers further ones in each second, that time a write over fresh connections
 * @param staticPercent of the groups have static members
 * @param assignPercent of the groups use plain {@code assign}
 * @param dormantGroups further groups, that commit in the warm-up and sleep until the load stops
 * @param churningGroups further groups, in which a member leaves and comes back every ten seconds
 * @param rewindingGroups further groups, of one stock member, that seek back and are reset
 * @param pipeline unless 0, each message is a batch of its own, and a producer that has so many
 *     unanswered skips further ones
 * @param workers processes on each host; 0 for as many as the load needs
 */
public record Light(
    int maxPartitions,
    int wideProducers,
    int widePartitions,
    int pastProducers,
    int newcomers,
    int staticPercent,
    int assignPercent,
    int dormantGroups,
    int churningGroups,
    int rewindingGroups,
    int pipeline,
    int workers) {

  public static final Light DEFAULT = new Light(5, 0, 1_000, 0, 0, 20, 10, 0, 0, 0, 0, 0);

  public Light {
    requireRange("a producer's partitions", maxPartitions, 1, 1_000_000);
    requireRange("wide producers", wideProducers, 0, 1_000_000);
    requireRange("a wide producer's partitions", widePartitions, 1, 1_000_000);
    requireRange("past producers", pastProducers, 0, 100_000_000);
    requireRange("newcomers", newcomers, 0, 10_000);
    requireRange("the percentage of static groups", staticPercent, 0, 100);
    requireRange("the percentage of groups that assign", assignPercent, 0, 100 - staticPercent);
    requireRange("dormant groups", dormantGroups, 0, 1_000_000);
    requireRange("churning groups", churningGroups, 0, 1_000_000);
    requireRange("rewinding groups", rewindingGroups, 0, 1_000);
    requireRange("the pipeline", pipeline, 0, 1_000);
    requireRange("workers", workers, 0, 1_000);
  }
}
