package dev.baton.sim;

import dev.baton.core.port.Observer;
import dev.baton.sim.Simulation.Outcome;
import dev.baton.sim.world.Violation;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.SortedMap;
import java.util.TreeMap;

/** Adds up the outcomes of many seeds, from any thread. */
final class Tally {
  private static final int SHOWN_OF_EACH_KIND = 5;

  private final PrintWriter out;
  private final long startNanos = System.nanoTime();
  private final SortedMap<String, LongSummaryStatistics> counts = new TreeMap<>();
  private final SortedMap<String, List<Long>> failures = new TreeMap<>();
  private long seeds;
  private long simulatedMs;
  private long events;
  private long traceHash;

  Tally(PrintWriter out) {
    this.out = out;
    for (Observer.Event event : Observer.Event.values()) {
      counts.put(event.name(), new LongSummaryStatistics());
    }
  }

  synchronized void add(Outcome outcome) {
    seeds++;
    simulatedMs += outcome.simulatedMs();
    events += outcome.events();
    traceHash += outcome.traceHash();
    outcome
        .counts()
        .forEach(
            (name, n) -> counts.computeIfAbsent(name, _ -> new LongSummaryStatistics()).accept(n));
    Violation violation = outcome.violation();
    if (violation != null) {
      var alike = failures.computeIfAbsent(violation.kind(), _ -> new ArrayList<>());
      alike.add(outcome.seed());
      if (alike.size() <= SHOWN_OF_EACH_KIND) {
        String message = String.valueOf(violation.getMessage()).replaceAll("\\s+", " ");
        int timing = outcome.schedule().timing();
        out.printf(
            "seed %d failed at %.3f s%s: %s%n",
            outcome.seed(),
            outcome.simulatedMs() / 1e3,
            timing == 0 ? "" : " under timing " + timing,
            message);
        out.flush();
      }
    }
  }

  synchronized boolean allPassed() {
    return failures.isEmpty();
  }

  synchronized void printSummary() {
    out.printf("%n%-42s %12s %9s%n", "reached", "times", "in seeds");
    counts.forEach((name, n) -> out.printf("%-42s %12d %9d%n", name, n.getSum(), n.getCount()));
    out.println();
    failures.forEach(
        (kind, failed) ->
            out.printf(
                "%d x %s, first %s%n",
                failed.size(), kind, failed.stream().sorted().limit(20).toList()));
    out.printf(
        "%d of %d seeds failed. %d s simulated, %d events, in %.1f s. Trace hash %016x.%n",
        failures.values().stream().mapToInt(List::size).sum(),
        seeds,
        simulatedMs / 1000,
        events,
        (System.nanoTime() - startNanos) / 1e9,
        traceHash);
  }
}
