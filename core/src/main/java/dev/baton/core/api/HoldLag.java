package dev.baton.core.api;

/**
 * How far the standbys of a hold are behind. It is what a loss of the other cluster would cost, and
 * what the way back must first catch up on. Both figures are upper bounds, but writes of about the
 * last second may not count yet.
 *
 * @param partitions the users' partitions that have standbys
 * @param unknownPartitions those with a leader or standby that is out of reach, or has yet to
 *     measure them, and all that a node leads while it has lost one of its terms
 * @param ms the age of the oldest write that some standby lacks
 * @param records those that a standby lacks, added up over the partitions
 */
public record HoldLag(int partitions, int unknownPartitions, long ms, long records) {
  /** A healthy link stays below it. */
  public static final long IN_STEP_MS = 1_500;

  public boolean lags() {
    return ms >= IN_STEP_MS;
  }

  public boolean keepsUp() {
    return !lags() && unknownPartitions == 0;
  }

  /** What follows the words "standbys are". */
  public String describe() {
    String behind = "%,d s and %,d records behind".formatted(Math.round(ms / 1e3), records);
    if (unknownPartitions == 0) {
      return lags() ? behind : "in step";
    }
    return (lags() ? behind + " where that is known, and " : "")
        + "behind by an unknown amount on %,d partitions".formatted(unknownPartitions);
  }
}
