package dev.baton.core.api;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What is left to give up, in order to do without a cluster.
 *
 * @param abandoned true once nothing is, and the realm has retired the cluster
 * @param raisesFeatureLevel whether it may need a higher level, for gaps or to save records
 * @param mustBeStopped the cluster's nodes
 */
public record Losses(
    String cluster,
    boolean abandoned,
    boolean raisesFeatureLevel,
    List<Loss> partitions,
    List<UnheardNode> mustBeStopped) {
  /** The name under which the survivors list what they may have forgotten. No topic has it. */
  public static final String UNKNOWN_PARTITIONS = "(unknown)";

  /** A node of an earlier release leaves {@code mustBeStopped} out of its answer. */
  public Losses {
    mustBeStopped = Objects.requireNonNullElse(mustBeStopped, List.of());
  }

  public enum Kind {
    /** No surviving node has a copy, so the partition starts again, empty. */
    EVERYTHING,
    /** It goes on from a shadow's copy, without whatever had not reached that. */
    LATEST_WRITES,
    /** Some of its history had not been copied, so it has a gap, or starts after one. */
    HISTORY
  }

  /**
   * What one partition loses.
   *
   * @param missed for the latest writes of a user's partition, and all zero if nothing is known of
   *     them. A node of an earlier release gives none
   */
  public record Loss(String partition, Kind kind, String detail, @Nullable MissedWrites missed) {
    public static Loss of(String partition, Kind kind, String detail) {
      return new Loss(partition, kind, detail, null);
    }
  }
}
