package dev.baton.cli.operate;

import dev.baton.cli.console.Failure;
import dev.baton.core.api.MoveStatus;
import dev.baton.core.model.Adoptions;
import java.util.Locale;

/** The phases of a move that one can wait for. */
public enum MovePhase {
  /** Every write goes to the target. */
  DRAINING,
  /** The target holds all history too, and the source is released unless the move holds it. */
  DONE,
  /** The source has been let go. */
  RELEASED;

  /** A cancelled move fails, since what it left on the source will never arrive. */
  boolean isReachedBy(MoveStatus move) {
    if (move.confirmed() && move.state().equals("cancelled")) {
      throw new Failure("the move from %s to %s was cancelled".formatted(move.from(), move.to()));
    }
    return move.confirmed() && behind(move) == 0 && move.gate().isEmpty();
  }

  String obstacleIn(MoveStatus move) {
    if (behind(move) == 0 && move.confirmed()) {
      return move.gate();
    }
    if (behind(move) == 0) {
      return "the catalog is out of reach, so the move's status is not confirmed";
    }
    return "%d of %d partitions are not %s yet, and the move is %s"
        .formatted(behind(move), move.total(), this, move.state());
  }

  private int behind(MoveStatus move) {
    int unopened = move.planned() + move.shadowing() + move.sealed();
    return switch (this) {
      case DRAINING -> unopened;
      case DONE -> unopened + move.draining() + (staysHeld(move) ? 0 : move.held());
      case RELEASED -> unopened + move.draining() + move.held();
    };
  }

  /** Kafka's topics are released only whole. */
  private static boolean staysHeld(MoveStatus move) {
    return move.terms().hold()
        || (move.from().equals(Adoptions.KAFKA) && move.terms().percent() > 0);
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
