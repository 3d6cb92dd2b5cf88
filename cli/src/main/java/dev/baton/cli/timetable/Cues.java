package dev.baton.cli.timetable;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells from the clock and any node's metrics how far a timetable has got. It only goes forward, so
 * a node that is behind or silent delays a cue and never repeats one.
 */
final class Cues {
  /** A host hears of a step after the operator has begun it, and must not give up first. */
  private static final Duration LENIENCE = Duration.ofSeconds(15);

  private final Timetable timetable;
  private Step step = Step.CONTROL;
  private Instant since;
  private double cutOver;
  private boolean sourceRetired;
  private @Nullable Instant endedAt;
  private @Nullable String failure;

  Cues(Timetable timetable) {
    this.timetable = timetable;
    this.since = timetable.controlEnd();
  }

  /** {@code metrics} has the names of {@code NodeMetrics}, and is empty if no node answered. */
  synchronized void observe(Instant now, Map<String, Long> metrics) {
    if (endedAt != null || failure != null) {
      return;
    }
    long move = metrics.getOrDefault("move", 0L);
    Step.valueOfMove(move).ifPresent(shown -> advanceTo(shown, now));
    boolean moved = false;
    if (move > 0 && move == step.move) {
      long waiting = count(metrics, "planned", "shadowing", "sealed");
      long over = count(metrics, "draining", "held", "released");
      cutOver = Math.max(cutOver, (double) over / (double) Math.max(1, waiting + over));
      moved = over > 0 && waiting + count(metrics, "draining") == 0;
    }
    if (moved && step == lastMove() && timetable.steps().contains(Step.RETIRE)) {
      advanceTo(Step.RETIRE, now);
    }
    if (move > 0 && metrics.getOrDefault("clusters", 0L) == 1 && !sourceRetired) {
      advanceTo(Step.RETIRE, now);
      sourceRetired = true;
      since = now;
    }
    long upgrading = metrics.getOrDefault("upgrading", -1L);
    if (upgrading == 1) {
      advanceTo(Step.UPGRADE, now);
    }

    boolean done =
        switch (step) {
          case CONTROL -> now.isAfter(timetable.controlEnd().minus(Timetable.AFTERMATH));
          case MOVE, BACK, FORWARD -> moved;
          case RETIRE -> sourceRetired;
          // A node that has just restarted shows no upgrade until it has the catalog.
          case UPGRADE -> upgrading == 0 && metrics.getOrDefault("ready", 0L) == 1;
        };
    if (metrics.getOrDefault("move.paused", 0L) == 1) {
      failure = "the move was paused, as the operator's host does when a step fails";
    } else if (done && step == timetable.steps().getLast()) {
      endedAt = now;
    } else if (now.isAfter(since.plus(allowance()))) {
      failure = "the realm showed no progress beyond the step '" + step + "' in time";
    }
  }

  synchronized Step step() {
    return step;
  }

  /** When this host first saw the present step, or for the control its end. */
  synchronized Instant since() {
    return since;
  }

  /** The share of the present move's partitions whose writes have changed cluster. */
  synchronized double cutOver() {
    return cutOver;
  }

  synchronized boolean isSourceRetired() {
    return sourceRetired;
  }

  synchronized boolean isOver(Instant now) {
    return failure != null || (endedAt != null && now.isAfter(endedAt.plus(Timetable.AFTERMATH)));
  }

  synchronized @Nullable String failure() {
    return failure;
  }

  private void advanceTo(Step shown, Instant now) {
    if (shown.compareTo(step) > 0) {
      step = shown;
      since = now;
      cutOver = 0;
    }
  }

  /** The faults may outlast their move, and so delay the step after it. */
  private Duration allowance() {
    Duration faults =
        step == Step.RETIRE ? timetable.faultGap().multipliedBy(Fault.GAPS) : Duration.ZERO;
    return timetable.stepLimit().plus(faults).plus(LENIENCE);
  }

  private Step lastMove() {
    List<Step> steps = timetable.steps();
    return steps.contains(Step.FORWARD) ? Step.FORWARD : Step.MOVE;
  }

  private static long count(Map<String, Long> metrics, String... phases) {
    return Stream.of(phases).mapToLong(phase -> metrics.getOrDefault("move." + phase, 0L)).sum();
  }
}
