package dev.baton.core.api;

import java.util.List;
import java.util.Objects;

/**
 * The partitions whose members have lost too many disks, and how each goes on.
 *
 * @param done true once there are none, and every node serves
 * @param raisesFeatureLevel whether it may need a higher level, for gaps or to save records
 * @param mustBeStopped the former processes of nodes that have come back at other addresses
 */
public record RecoveryPlan(
    boolean done,
    boolean raisesFeatureLevel,
    List<Partition> partitions,
    List<UnheardNode> mustBeStopped) {
  /** A node of an earlier release leaves {@code mustBeStopped} out of its answer. */
  public RecoveryPlan {
    mustBeStopped = Objects.requireNonNullElse(mustBeStopped, List.of());
  }

  /**
   * For a user's partition, all before {@code atRiskFrom} is kept. Whatever the lost disks held
   * from there on may be lost, and new records begin at {@code resumesAt}. That rises with the
   * clock until the partition is recovered. Both are -1 for the others.
   *
   * <p>Earlier records that no disk holds have an entry of their own, with the offsets around them.
   *
   * @param node the one with the best copy, or zero if there is none
   * @param recovered whether this round has done it
   */
  public record Partition(
      String partition,
      int node,
      long atRiskFrom,
      long resumesAt,
      String atRisk,
      boolean recovered) {}
}
