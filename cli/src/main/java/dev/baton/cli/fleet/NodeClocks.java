package dev.baton.cli.fleet;

import dev.baton.bench.report.ClockOffsets;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * Measures how far the nodes' clocks are from this host's. A node reads its clock between a request
 * and the answer, so each reading bounds the offset from both sides, and the quickest does so best.
 */
public final class NodeClocks {
  private static final int READINGS = 5;

  /** More at once would delay each other, and so widen the bounds. */
  private static final int NODES_AT_ONCE = 8;

  /** One node's clock. */
  public interface Clock {
    long readEpochMs() throws IOException;
  }

  private NodeClocks() {}

  /** Leaves out the nodes that do not answer. Empty if none does. */
  public static Optional<ClockOffsets> measure(List<Clock> clocks) throws InterruptedException {
    List<Callable<ClockOffsets>> tasks = new ArrayList<>();
    clocks.forEach(clock -> tasks.add(() -> measure(clock)));
    try (ExecutorService threads = Executors.newFixedThreadPool(NODES_AT_ONCE)) {
      return ClockOffsets.of(
          threads.invokeAll(tasks).stream()
              .filter(task -> task.state() == Future.State.SUCCESS)
              .map(Future::resultNow)
              .toList());
    }
  }

  private static ClockOffsets measure(Clock clock) throws IOException {
    long leastMs = Long.MIN_VALUE;
    long mostMs = Long.MAX_VALUE;
    for (int n = 0; n < READINGS; n++) {
      long askedMs = System.currentTimeMillis();
      long readMs = clock.readEpochMs();
      // Both clocks are read in whole milliseconds.
      leastMs = Math.max(leastMs, readMs - System.currentTimeMillis() - 1);
      mostMs = Math.min(mostMs, readMs - askedMs + 1);
    }
    return new ClockOffsets(leastMs, leastMs, mostMs);
  }
}
