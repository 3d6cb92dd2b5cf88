package dev.baton.cli.usage;

import static java.util.Comparator.comparingDouble;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.baton.cli.console.Table;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** What nodes used over a span of time, as text. */
public final class UsageTables {
  private UsageTables() {}

  /** One row for each node, with the light producers' messages that it acknowledged. */
  public static Table byNode(List<NodeUsage> nodes, Map<Integer, Long> messages, double seconds) {
    Table table = new Table("NODE", "CLUSTER", "MESSAGES/S", "CORES", "HOST STOLEN %");
    for (NodeUsage each : nodes) {
      table.add(
          each.node(),
          each.cluster(),
          Math.round(messages.getOrDefault(each.node(), 0L) / seconds),
          Figure.CORES.text(each),
          Figure.STOLEN.text(each));
    }
    return table;
  }

  /** Every figure, for the lowest, the median and the highest node of each cluster. */
  public static Table byCluster(List<NodeUsage> nodes) {
    Map<String, List<NodeUsage>> clusters =
        nodes.stream().collect(groupingBy(NodeUsage::cluster, LinkedHashMap::new, toList()));
    List<String> headings = new ArrayList<>(List.of("A NODE'S"));
    clusters.keySet().forEach(name -> headings.addAll(List.of(name + ": LEAST", "MEDIAN", "MOST")));
    Table table = new Table(headings.toArray(String[]::new));
    for (Figure figure : Figure.ALL) {
      List<String> row = new ArrayList<>(List.of(figure.name()));
      for (List<NodeUsage> own : clusters.values()) {
        List<NodeUsage> ascending = own.stream().sorted(comparingDouble(figure.of())).toList();
        row.add(figure.text(ascending.getFirst()));
        row.add(figure.text(ascending.get(ascending.size() / 2)));
        row.add(figure.text(ascending.getLast()) + " (" + ascending.getLast().node() + ")");
      }
      table.add(row.toArray());
    }
    return table;
  }

  /** The main figures of a few nodes, side by side. */
  public static Table compare(List<NodeUsage> nodes) {
    List<String> headings = new ArrayList<>(List.of("NODE"));
    nodes.forEach(node -> headings.add(Integer.toString(node.node())));
    Table table = new Table(headings.toArray(String[]::new));
    for (Figure figure : Figure.BRIEF) {
      List<String> row = new ArrayList<>(List.of(figure.name()));
      nodes.forEach(node -> row.add(figure.text(node)));
      table.add(row.toArray());
    }
    return table;
  }
}
