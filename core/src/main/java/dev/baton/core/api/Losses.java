package dev.baton.core.api;

import java.util.List;

/**
 * What is left to give up, in order to do without a cluster.
 *
 * @param abandoned true once nothing is, and the realm has retired the cluster
 * @param raisesFeatureLevel whether the gaps that it leaves need a higher level than the realm has
 */
public record Losses(
    String cluster, boolean abandoned, boolean raisesFeatureLevel, List<Loss> partitions) {
  public enum Kind {
    /** No surviving node has a copy, so the partition starts again, empty. */
    EVERYTHING,
    /** It goes on from a shadow's copy, without whatever had not reached that. */
    LATEST_WRITES,
    /** Some of its history had not been copied, so it has a gap, or starts after one. */
    HISTORY
  }

  public record Loss(String partition, Kind kind, String detail) {}
}
