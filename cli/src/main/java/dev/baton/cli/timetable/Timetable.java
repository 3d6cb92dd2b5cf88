package dev.baton.cli.timetable;

import static dev.baton.cli.console.Failure.require;
import static dev.baton.cli.timetable.Step.BACK;
import static dev.baton.cli.timetable.Step.CONTROL;
import static dev.baton.cli.timetable.Step.FORWARD;
import static dev.baton.cli.timetable.Step.MOVE;
import static dev.baton.cli.timetable.Step.RETIRE;
import static dev.baton.cli.timetable.Step.UPGRADE;

import java.time.Duration;
import java.time.Instant;
import java.util.List;

/**
 * What every host is told alike.
 *
 * @param begin when the control begins. By then the nodes must serve, and the load be warm
 * @param stepLimit the longest that a later step may take
 */
public record Timetable(
    List<Step> steps, Instant begin, Duration control, Duration stepLimit, Duration faultGap) {

  /** The load goes on for so long after the last step, as clients feel that step late. */
  static final Duration AFTERMATH = Duration.ofSeconds(10);

  public Timetable {
    steps = steps.stream().distinct().sorted().toList();
    require(steps.contains(CONTROL), "--steps must include control");
    require(steps.contains(BACK) == steps.contains(FORWARD), "back and forward go together");
    require(steps.contains(MOVE) || !steps.contains(BACK), "back needs move");
    require(steps.contains(MOVE) || !steps.contains(RETIRE), "retire needs move");
    require(steps.contains(RETIRE) || !steps.contains(UPGRADE), "upgrade needs retire");
    require(
        faultGap.compareTo(Fault.POWER_LOSS.lasts) > 0,
        "--fault-gap must be longer than a fault, which can last %d s"
            .formatted(Fault.POWER_LOSS.lasts.toSeconds()));
    require(
        !steps.contains(FORWARD) || stepLimit.compareTo(faultGap.multipliedBy(Fault.GAPS)) > 0,
        "--step-limit must be longer than " + Fault.GAPS + " times --fault-gap");
  }

  Instant controlEnd() {
    return begin.plus(control);
  }

  Instant controlStorm() {
    return begin.plus(control.dividedBy(2));
  }
}
