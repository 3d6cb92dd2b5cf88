package dev.baton.core.stripe;

import static dev.baton.core.model.Invariants.check;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.collections.LongHashSet;

/** The queued work of a fixed set of data partitions, which one thread at a time runs in order. */
public final class Stripe {
  private static final long NO_PARTITION = -2;

  private final Stripes all;
  private final int number;
  private final StepList queued = new StepList();

  // What a fork leaves to the loop.
  private final List<Runnable> actions = new ArrayList<>();
  private final StepList declined = new StepList();
  private final LongHashSet declinedPartitions = new LongHashSet();

  Stripe(Stripes all, int number) {
    this.all = all;
    this.number = number;
  }

  int number() {
    return number;
  }

  /** Runs the step in this turn of the loop, after the partition's earlier ones. */
  public void add(long packedPartition, Step step, long argument) {
    queued.add(packedPartition, step, argument);
    all.onAdded(this);
  }

  /** Runs the action after the steps that are queued now. It must be fit to run forked. */
  public void soon(Runnable action) {
    Step step =
        _ -> {
          action.run();
          return true;
        };
    add(NO_PARTITION, step, 0);
  }

  /** The partition's queued steps in order, and perhaps some that have just run. */
  public List<Step> stepsOf(long packedPartition) {
    return Stream.concat(declined.of(packedPartition), queued.of(packedPartition)).toList();
  }

  void leaveToLoop(Runnable action) {
    actions.add(action);
  }

  /** Once a step has declined, its partition's later steps wait behind it. */
  void runForked() {
    for (int i = 0; i < queued.size(); i++) {
      long partition = queued.partition(i);
      if ((declined.size() > 0 && declinedPartitions.contains(partition)) || !queued.tryRun(i)) {
        queued.copy(i, declined);
        declinedPartitions.add(partition);
      }
    }
    queued.clear();
  }

  void runAlone() {
    runAlone(queued);
  }

  void runActions() {
    for (int i = 0; i < actions.size(); i++) {
      actions.get(i).run();
    }
    actions.clear();
  }

  void runDeclined() {
    if (declined.size() > 0) {
      runAlone(declined);
      declinedPartitions.clear();
    }
  }

  private static void runAlone(StepList steps) {
    for (int i = 0; i < steps.size(); i++) {
      check(steps.tryRun(i), "a step declines only while the loop is forked");
    }
    steps.clear();
  }
}
