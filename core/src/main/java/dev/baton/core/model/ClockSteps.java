package dev.baton.core.model;

import dev.baton.core.proto.ClockStep;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Spans of wall time that the clocks have jumped over. Nothing shows whether they were behind
 * before or are ahead since, and either way no record has aged by it.
 *
 * @param all in the order of their ends
 */
public record ClockSteps(List<ClockStep> all) {
  static final int MAX_STEPS = 16;

  /** Two nodes' views of one step end no further apart. */
  private static final long SAME_END_MS = 300_000;

  /** The catalog folds with this. Past the limit, the step that is shortest for its age goes. */
  public ClockSteps with(ClockStep added) {
    ClockStep.Builder merged = added.toBuilder();
    var others = new ArrayList<ClockStep>();
    for (ClockStep step : all) {
      if (!endTogether(step, added)
          || step.getToMs() < added.getFromMs()
          || added.getToMs() < step.getFromMs()) {
        others.add(step);
      } else {
        merged.setFromMs(Math.min(merged.getFromMs(), step.getFromMs()));
        merged.setToMs(Math.max(merged.getToMs(), step.getToMs()));
      }
    }
    if (others.size() >= MAX_STEPS) {
      others.remove(
          Collections.min(
              others,
              Comparator.comparingDouble(
                  it -> (double) lengthMs(it) / Math.abs(added.getToMs() - it.getToMs()))));
    }
    others.add(merged.build());
    others.sort(Comparator.comparingLong(ClockStep::getToMs));
    return new ClockSteps(List.copyOf(others));
  }

  public boolean covers(ClockStep step) {
    return all.stream()
        .filter(it -> endTogether(it, step))
        .anyMatch(it -> it.getFromMs() <= step.getFromMs() && step.getToMs() <= it.getToMs());
  }

  /** Without those that have been undone, as the clocks are back at this time. */
  public ClockSteps standingAt(long nowMs) {
    return new ClockSteps(all.stream().filter(it -> it.getToMs() - SAME_END_MS <= nowMs).toList());
  }

  /**
   * From where the clocks have jumped forward, once they are set from one time to another. Setting
   * them back may undo earlier steps only in part, and the rest of those is then a jump of its own.
   */
  public long startOfJump(long formerMs, long nowMs) {
    ClockSteps standing = standingAt(formerMs);
    long startMs = formerMs;
    for (ClockStep step : standing.all) {
      if (nowMs < Math.min(formerMs, step.getToMs())) {
        long passedSinceMs = Math.max(formerMs - standing.redate(step.getToMs()), 0);
        startMs = Math.min(startMs, step.getFromMs() + passedSinceMs);
      }
    }
    return startMs;
  }

  /** The latest time, by the clocks as they now run, at which they can have shown this date. */
  public long redate(long dateMs) {
    long latestMs = dateMs;
    for (ClockStep step : all) {
      if (latestMs < step.getToMs()) {
        latestMs = Math.min(latestMs + lengthMs(step), step.getToMs());
      }
    }
    return latestMs;
  }

  private static boolean endTogether(ClockStep one, ClockStep other) {
    return Math.abs(one.getToMs() - other.getToMs()) <= SAME_END_MS;
  }

  private static long lengthMs(ClockStep step) {
    return step.getToMs() - step.getFromMs();
  }
}
