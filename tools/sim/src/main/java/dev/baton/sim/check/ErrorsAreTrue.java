package dev.baton.sim.check;

import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Status;
import dev.baton.sim.world.Violation;
import dev.baton.sim.world.Witness;
import java.util.HashSet;
import java.util.Set;

/** Answers that make a client skip, rewind or resend are given only when they are so. */
public final class ErrorsAreTrue implements Witness {
  private final Set<Integer> doomedTopics = new HashSet<>();
  private boolean diskWasLimited;

  @Override
  public void diskLimited() {
    diskWasLimited = true;
  }

  public void deletionAsked(int topic) {
    doomedTopics.add(topic);
  }

  public boolean isDoomed(PartitionId partition) {
    return doomedTopics.contains(partition.topic());
  }

  /**
   * A sequence error is true only of a batch that came too early, or from an old epoch.
   *
   * @param inTurn whether the client knows that it did neither
   */
  public void sequenceError(Sent batch, Status status, boolean inTurn) {
    Violation.unless(
        !inTurn,
        this,
        () ->
            "%s answered %s to %s, which was in turn".formatted(batch.partition(), status, batch));
  }

  /** A producer is remembered for a while after each batch that it has stored. */
  public void forgotten(Sent batch, long idleMs, long keptMs) {
    Violation.unless(
        idleMs >= keptMs,
        this,
        () ->
            "%s forgot the producer of %s, which had been idle for %d ms at most, not %d"
                .formatted(batch.partition(), batch, idleMs, keptMs));
  }

  /** Any refusal of a request that deserves none, other than "try again". */
  public void refused(PartitionId partition, Status status, Object request) {
    boolean plausible =
        switch (status) {
          case NO_LEADER, OUTCOME_UNKNOWN, OVERLOADED -> true;
          case DISK_FULL -> diskWasLimited;
          case NOT_FOUND -> isDoomed(partition);
          default -> false;
        };
    Violation.unless(
        plausible, this, () -> "%s answered %s to %s".formatted(partition, status, request));
  }
}
