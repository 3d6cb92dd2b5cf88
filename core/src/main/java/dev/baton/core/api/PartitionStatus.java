package dev.baton.core.api;

import java.util.List;

/**
 * One partition's route, as one node knows it.
 *
 * @param name TOPIC-INDEX, or "catalog", "groups-INDEX" or "control of CLUSTER"
 * @param phase its phase in the latest move, or empty if that move does not concern it
 * @param planned the nodes that shadow it and will keep its next leg
 * @param former members of earlier legs that still hold its history
 * @param weight its load, counted in light partitions
 */
public record PartitionStatus(
    String name,
    String cluster,
    long leg,
    int leader,
    int leaderEpoch,
    List<Integer> members,
    String phase,
    List<Integer> planned,
    List<Integer> former,
    int weight) {

  /** The users' partitions, and then the internal ones. */
  public record All(List<PartitionStatus> partitions) {}
}
