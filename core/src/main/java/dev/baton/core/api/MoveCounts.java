package dev.baton.core.api;

import dev.baton.core.model.PartitionId;

/**
 * The partitions that a move selects, in the same terms for its plan and its status.
 *
 * @param users the users' partitions that it takes, which alone have records and are in a report
 * @param internal the group shards and the catalog, if it takes them
 * @param alreadyThere those that need not move, as after an earlier wave
 */
public record MoveCounts(int users, int internal, int alreadyThere) {
  public static final MoveCounts NONE = new MoveCounts(0, 0, 0);

  public MoveCounts plus(PartitionId partition, boolean isThere) {
    if (isThere) {
      return new MoveCounts(users, internal, alreadyThere + 1);
    }
    return partition.isData()
        ? new MoveCounts(users + 1, internal, alreadyThere)
        : new MoveCounts(users, internal + 1, alreadyThere);
  }
}
