package dev.baton.bench.timing;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The latest stages of a batch, or of a member's reading of a partition. For one thread. */
public final class Trail {
  public static final int NO_NODE = -1;

  private static final int MAX_STEPS = 32;

  /**
   * All the time that one wait spent in one stage.
   *
   * @param cause the error that led to a back-off, or empty
   * @param fromMs when it first began, after the message was due
   * @param times how often it began
   */
  public record Span(Stage stage, int node, String cause, double fromMs, double ms, int times) {
    public static Span of(Stage stage, long fromNanos, long nanos) {
      return new Span(stage, NO_NODE, "", Latencies.toMs(fromNanos), Latencies.toMs(nanos), 1);
    }

    private Span plus(Span later) {
      return new Span(stage, node, cause, fromMs, ms + later.ms, times + later.times);
    }
  }

  private record Step(Stage stage, int node, String cause, long sinceNanos) {}

  private final Deque<Step> steps = new ArrayDeque<>(2);

  public void enter(Stage stage, int node, long nowNanos) {
    Step last = steps.peekLast();
    if (last == null || last.stage != stage || last.node != node || stage == Stage.IN_FLIGHT) {
      add(new Step(stage, node, "", nowNanos));
    }
  }

  public void backOff(Enum<?> cause, long nowNanos) {
    add(new Step(Stage.BACK_OFF, NO_NODE, cause.name(), nowNanos));
  }

  /** Where the time between two moments went, in the order in which the stages first began. */
  public List<Span> spans(long dueNanos, long fromNanos, long toNanos) {
    List<Step> all = new ArrayList<>(steps);
    all.addFirst(new Step(Stage.EARLIER, NO_NODE, "", fromNanos));
    Map<Step, Span> sums = new LinkedHashMap<>();
    for (int n = 0; n < all.size(); n++) {
      Step step = all.get(n);
      long begin = Math.max(fromNanos, step.sinceNanos);
      long end = n + 1 < all.size() ? Math.min(toNanos, all.get(n + 1).sinceNanos) : toNanos;
      if (begin < end) {
        double fromMs = Latencies.toMs(begin - dueNanos);
        sums.merge(
            new Step(step.stage, step.node, step.cause, 0),
            new Span(step.stage, step.node, step.cause, fromMs, Latencies.toMs(end - begin), 1),
            Span::plus);
      }
    }
    return List.copyOf(sums.values());
  }

  private void add(Step step) {
    if (steps.size() == MAX_STEPS) {
      steps.removeFirst();
    }
    steps.add(step);
  }
}
