package dev.baton.sim.schedule;

import java.util.ArrayList;
import java.util.Optional;
import java.util.function.Function;

/** Takes out the steps that a failure does not need: half at a time at first, and then fewer. */
public final class Shrinker {
  private Shrinker() {}

  /**
   * Gives the shortest schedule that it finds to fail.
   *
   * @param failure gives a form of the schedule that fails in the same way, if it finds one
   */
  public static FaultSchedule shrink(
      FaultSchedule failing, Function<FaultSchedule, Optional<FaultSchedule>> failure) {
    FaultSchedule least = failing;
    for (int span = failing.steps().size(); span > 0; span = span == 1 ? 0 : (span + 1) / 2) {
      for (int from = 0; from < least.steps().size(); ) {
        var rest = new ArrayList<>(least.steps());
        rest.subList(from, Math.min(from + span, rest.size())).clear();
        Optional<FaultSchedule> shorter = failure.apply(least.with(rest));
        least = shorter.orElse(least);
        from += shorter.isPresent() ? 0 : span;
      }
    }
    return least;
  }
}
