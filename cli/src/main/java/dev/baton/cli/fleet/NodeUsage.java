package dev.baton.cli.fleet;

import static java.util.Comparator.comparingDouble;
import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.baton.cli.console.Table;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;

/**
 * What one node used over a span of time, while it ran.
 *
 * @param peakCores between two samples
 */
public record NodeUsage(
    String cluster, int node, double cores, double peakCores, double peakResidentMb) {

  /** In order of id. Leaves out a node that has no two samples of one process in the span. */
  public static List<NodeUsage> between(long fromEpochMs, long toEpochMs, List<Sample> samples) {
    List<NodeUsage> nodes = new ArrayList<>();
    samples.stream()
        .filter(each -> each.epochMs() >= fromEpochMs && each.epochMs() <= toEpochMs)
        .sorted(comparingLong(Sample::epochMs))
        .collect(groupingBy(Sample::node, TreeMap::new, toList()))
        .values()
        .forEach(ofOneNode -> add(ofOneNode, nodes));
    return nodes;
  }

  /** One row for each node, with the light producers' messages that it acknowledged. */
  public static Table table(List<NodeUsage> nodes, Map<Integer, Long> messages, double seconds) {
    Table table =
        new Table("NODE", "CLUSTER", "MESSAGES/S", "CORES", "PEAK CORES", "PEAK RESIDENT MB");
    for (NodeUsage each : nodes) {
      table.add(
          each.node,
          each.cluster,
          Math.round(messages.getOrDefault(each.node, 0L) / seconds),
          String.format(Locale.ROOT, "%.2f", each.cores),
          String.format(Locale.ROOT, "%.2f", each.peakCores),
          Math.round(each.peakResidentMb));
    }
    return table;
  }

  /** One row for each cluster, with its median node and its highest. */
  public static Table table(List<NodeUsage> nodes) {
    Table table = new Table("CLUSTER", "NODES", "CORES", "PEAK CORES", "PEAK RESIDENT MB");
    nodes.stream()
        .collect(groupingBy(NodeUsage::cluster, LinkedHashMap::new, toList()))
        .forEach(
            (cluster, own) ->
                table.add(
                    cluster,
                    own.size(),
                    spread(own, NodeUsage::cores, "%.2f"),
                    spread(own, NodeUsage::peakCores, "%.2f"),
                    spread(own, NodeUsage::peakResidentMb, "%.0f")));
    return table;
  }

  private static void add(List<Sample> samples, List<NodeUsage> nodes) {
    double cpuMs = 0;
    double ranMs = 0;
    double peakCores = 0;
    for (int n = 1; n < samples.size(); n++) {
      Sample before = samples.get(n - 1);
      Sample after = samples.get(n);
      if (before.pid() == after.pid() && after.epochMs() > before.epochMs()) {
        double usedMs = (double) (after.cpuMs() - before.cpuMs());
        double elapsedMs = (double) (after.epochMs() - before.epochMs());
        cpuMs += usedMs;
        ranMs += elapsedMs;
        peakCores = Math.max(peakCores, usedMs / elapsedMs);
      }
    }
    if (ranMs > 0) {
      Sample largest = samples.stream().max(comparingLong(Sample::residentKb)).orElseThrow();
      nodes.add(
          new NodeUsage(
              largest.cluster(),
              largest.node(),
              cpuMs / ranMs,
              peakCores,
              largest.residentKb() * 1024 / 1e6));
    }
  }

  private static String spread(
      List<NodeUsage> nodes, ToDoubleFunction<NodeUsage> amount, String format) {
    List<NodeUsage> ascending = nodes.stream().sorted(comparingDouble(amount)).toList();
    return String.format(
        Locale.ROOT,
        format + ", at most " + format + " (%d)",
        amount.applyAsDouble(ascending.get(ascending.size() / 2)),
        amount.applyAsDouble(ascending.getLast()),
        ascending.getLast().node());
  }
}
