package dev.baton.sim.check;

import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Status;
import dev.baton.sim.world.Violation;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Answers that make a client skip, rewind or resend are given only when they are so. Nothing is
 * trimmed or deleted unless somebody asked for it.
 */
public final class ErrorsAreTrue {
  private final Set<Integer> doomedTopics = new HashSet<>();
  private final Set<Integer> expiringTopics = new HashSet<>();
  private final Map<PartitionId, Long> trims = new HashMap<>();

  public void deletionAsked(int topic) {
    doomedTopics.add(topic);
  }

  public boolean isDoomed(PartitionId partition) {
    return doomedTopics.contains(partition.topic());
  }

  public void trimAsked(PartitionId partition, long beforeOffset) {
    trims.merge(partition, beforeOffset, Math::max);
  }

  /** With a short retention, any record may expire. */
  public void retentionAsked(int topic) {
    expiringTopics.add(topic);
  }

  /**
   * A sequence error is true only of a batch that came too early or too late.
   *
   * @param inTurn whether its predecessor had been acknowledged when it was sent, and it is still
   *     among its producer's last five
   */
  public void sequenceError(Sent batch, Status status, boolean inTurn) {
    Violation.unless(
        !inTurn,
        this,
        () ->
            "%s answered %s to %s, which was in turn".formatted(batch.partition(), status, batch));
  }

  /** Any refusal of a request that deserves none, other than "try again". */
  public void refused(PartitionId partition, Status status, Object request) {
    boolean plausible =
        switch (status) {
          case NO_LEADER, OUTCOME_UNKNOWN, OVERLOADED -> true;
          case NOT_FOUND -> isDoomed(partition);
          default -> false;
        };
    Violation.unless(
        plausible, this, () -> "%s answered %s to %s".formatted(partition, status, request));
  }

  /** Readers never ask beyond an end that they were shown, so only a trim can make this true. */
  public void outOfRange(PartitionId partition, long offset) {
    Violation.unless(
        offset < trimmed(partition) || isDoomed(partition),
        this,
        () -> "%s called offset %d out of range".formatted(partition, offset));
  }

  public void startsAt(PartitionId partition, long startOffset) {
    Violation.unless(
        startOffset <= trimmed(partition) || isDoomed(partition),
        this,
        () ->
            "%s starts at %d, but was trimmed only to %d"
                .formatted(partition, startOffset, trimmed(partition)));
  }

  private long trimmed(PartitionId partition) {
    return expiringTopics.contains(partition.topic())
        ? Long.MAX_VALUE
        : trims.getOrDefault(partition, 0L);
  }
}
