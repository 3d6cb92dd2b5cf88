package dev.baton.cli.timetable;

import static dev.baton.bench.report.ReportText.duration;
import static java.util.Comparator.comparingDouble;
import static java.util.Comparator.comparingLong;

import dev.baton.bench.report.Report;
import dev.baton.cli.console.Table;
import dev.baton.cli.usage.Figure;
import dev.baton.cli.usage.NodeUsage;
import dev.baton.cli.usage.UsageTables;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalDouble;
import java.util.StringJoiner;
import java.util.function.ToDoubleFunction;

/** Where each step's time went, how long clients waited in it, and where long waits began. */
public record StepReport(
    long timedFromEpochMs,
    List<Report.Second> timeline,
    List<StepRecord> steps,
    List<NodeUsage> nodes) {
  private static final double PROMISED_WAIT_MS = 3_000;
  private static final int NODES_NAMED = 5;

  /** A node is done with a move when its leads are this close to their last count. */
  private static final long SETTLED_LEADS = 2;

  private static final long SETTLED_BYTES = 1_000_000;

  private record Finish(NodeUsage node, long atEpochMs) {}

  @Override
  public String toString() {
    var text = new StringJoiner("\n\n").add(waits().toString());
    for (StepRecord step : steps) {
      List<NodeUsage> during = NodeUsage.between(step.fromEpochMs(), step.toEpochMs(), nodes);
      if (!during.isEmpty()) {
        text.add("In the step '" + step.name() + "':\n" + UsageTables.byCluster(during));
        if (List.of("move", "back", "forward").contains(step.name())) {
          addFinishes(step, during, text);
        }
        addFirstLongWait(step, text);
      }
    }
    return text.toString();
  }

  private Table waits() {
    Table table =
        new Table(
            "STEP",
            "RESULT",
            "SECONDS",
            "MESSAGES/S",
            "WORST WRITE",
            "WORST DELIVERY",
            "ELECTIONS");
    for (StepRecord step : steps) {
      List<Report.Second> seconds = secondsOf(step);
      double lasted = (double) (step.toEpochMs() - step.fromEpochMs()) / 1e3;
      double elections =
          NodeUsage.between(step.fromEpochMs(), step.toEpochMs(), nodes).stream()
              .mapToDouble(node -> node.risen("elected"))
              .sum();
      table.add(
          step.name(),
          step.succeeded() ? "done" : "FAILED",
          Math.round(lasted),
          Math.round(seconds.stream().mapToLong(Report.Second::acknowledged).average().orElse(0)),
          longest(seconds, Report.Second::ackMs),
          longest(seconds, Report.Second::deliveryMs),
          Math.round(elections));
    }
    return table;
  }

  private void addFinishes(StepRecord step, List<NodeUsage> during, StringJoiner text) {
    Table table = new Table("SECONDS UNTIL NODES HAD", "NODES", "HALF", "90%", "ALL", "LAST NODE");
    List<NodeUsage> last = new ArrayList<>();
    for (String cluster : during.stream().map(NodeUsage::cluster).distinct().toList()) {
      List<NodeUsage> own = during.stream().filter(it -> it.cluster().equals(cluster)).toList();
      addRow(table, cluster + ": their leads", finishes(own, "led", SETTLED_LEADS), step, last);
      addRow(
          table,
          cluster + ": all history",
          finishes(own, "copiedBytes", SETTLED_BYTES),
          step,
          last);
    }
    text.add(table.toString())
        .add(UsageTables.compare(last.stream().distinct().toList()).toString());
  }

  private static List<Finish> finishes(List<NodeUsage> nodes, String name, long slack) {
    return nodes.stream()
        .map(node -> new Finish(node, node.settledAtEpochMs(name, slack)))
        .filter(finish -> finish.atEpochMs() >= 0)
        .sorted(comparingLong(Finish::atEpochMs))
        .toList();
  }

  private static void addRow(
      Table table, String what, List<Finish> finishes, StepRecord step, List<NodeUsage> last) {
    if (finishes.isEmpty()) {
      return;
    }
    List<Object> row = new ArrayList<>(List.of(what, finishes.size()));
    for (int percent : List.of(50, 90, 100)) {
      Finish finish = finishes.get(Math.ceilDiv(finishes.size() * percent, 100) - 1);
      row.add(Math.round((double) (finish.atEpochMs() - step.fromEpochMs()) / 1e3));
    }
    row.add(finishes.getLast().node().node());
    table.add(row.toArray());
    last.add(finishes.getLast().node());
  }

  private void addFirstLongWait(StepRecord step, StringJoiner text) {
    for (Report.Second second : secondsOf(step)) {
      double waitMs = Math.max(second.ackMs(), second.deliveryMs());
      if (waitMs > PROMISED_WAIT_MS) {
        long dueMs = epochMs(second);
        // A wait is counted at the node when it ends. An infinite one takes in all later samples.
        long countedMs = (long) (dueMs + waitMs + PROMISED_WAIT_MS);
        List<NodeUsage> slowest =
            NodeUsage.between(dueMs - 1_000, countedMs, nodes).stream()
                .sorted(comparingDouble(Figure.WRITE_WAIT.of()).reversed())
                .limit(NODES_NAMED)
                .toList();
        text.add(
            "The first wait of over 3 s began %d s into it. Writes then waited longest at:\n%s"
                .formatted((dueMs - step.fromEpochMs()) / 1_000, UsageTables.compare(slowest)));
        return;
      }
    }
  }

  /** The load goes on after the last step, and those seconds count as that step's. */
  private List<Report.Second> secondsOf(StepRecord step) {
    long fromMs = step.equals(steps.getFirst()) ? Long.MIN_VALUE : step.fromEpochMs();
    int next = steps.indexOf(step) + 1;
    long toMs = next == steps.size() ? Long.MAX_VALUE : steps.get(next).fromEpochMs();
    return timeline.stream()
        .filter(second -> epochMs(second) >= fromMs && epochMs(second) < toMs)
        .toList();
  }

  private long epochMs(Report.Second second) {
    return timedFromEpochMs + second.second() * 1_000;
  }

  private static String longest(List<Report.Second> seconds, ToDoubleFunction<Report.Second> wait) {
    OptionalDouble longest = seconds.stream().mapToDouble(wait).max();
    return longest.isPresent() ? duration(longest.getAsDouble()) : "no load";
  }
}
