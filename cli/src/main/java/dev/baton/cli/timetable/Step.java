package dev.baton.cli.timetable;

import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;

/** The steps of a timetable, in their order. */
public enum Step {
  /** The load alone, with a retry storm. */
  CONTROL(0),
  /** A move, with a storm. It is held if {@link #BACK} follows. */
  MOVE(1),
  BACK(2),
  /** The move again, through the faults of {@link Fault}. */
  FORWARD(3),
  /** The report, the release and {@code retire}. The source's nodes then stop. */
  RETIRE(0),
  /** A rolling upgrade of the target, by zones. */
  UPGRADE(0);

  /** The number that the realm gives the move of this step, or 0. */
  final int move;

  Step(int move) {
    this.move = move;
  }

  static Optional<Step> valueOfMove(long move) {
    return Stream.of(values()).filter(step -> move > 0 && step.move == move).findFirst();
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
