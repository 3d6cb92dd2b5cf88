package dev.baton.cli.usage;

import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ToLongBiFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** One node's samples, in order of time. */
public record NodeUsage(String cluster, int node, List<Sample> samples) {
  /** In order of id. */
  public static List<NodeUsage> read(List<Path> files) throws IOException {
    List<Sample> samples = new ArrayList<>();
    for (Path file : files) {
      String text = Files.readString(file); // A host that died may have left half a line.
      text.substring(0, text.lastIndexOf('\n') + 1)
          .lines()
          .filter(line -> !line.isBlank())
          .forEach(line -> samples.add(Sample.parse(line)));
    }
    return of(samples);
  }

  static List<NodeUsage> of(List<Sample> samples) {
    return samples.stream()
        .sorted(comparingLong(Sample::epochMs))
        .collect(groupingBy(Sample::node, TreeMap::new, toList()))
        .values()
        .stream()
        .map(own -> new NodeUsage(own.getFirst().cluster(), own.getFirst().node(), own))
        .toList();
  }

  /** Of these nodes, those that have two samples in the span, with only those samples. */
  public static List<NodeUsage> between(long fromEpochMs, long toEpochMs, List<NodeUsage> nodes) {
    return nodes.stream()
        .map(node -> node.between(fromEpochMs, toEpochMs))
        .filter(node -> node.samples.size() > 1)
        .toList();
  }

  private NodeUsage between(long fromEpochMs, long toEpochMs) {
    return new NodeUsage(
        cluster,
        node,
        samples.stream()
            .filter(each -> each.epochMs() >= fromEpochMs && each.epochMs() <= toEpochMs)
            .toList());
  }

  /**
   * By how much a counter rose. A sum over threads falls when one ends, which counts as no rise.
   */
  public long risen(String counter) {
    return sum(
        counter, (before, after) -> Math.max(0, value(after, counter) - value(before, counter)));
  }

  /** How fast a counter rose while the node ran, or 0 if that is unknown. */
  public double perSecond(String counter) {
    long elapsedMs = sum(counter, (before, after) -> after.epochMs() - before.epochMs());
    return elapsedMs == 0 ? 0 : 1e3 * (double) risen(counter) / (double) elapsedMs;
  }

  /** One counter's rise for each unit of another's, or 0 if that did not rise. */
  public double ratio(String counter, String unit) {
    double units = perSecond(unit);
    return units == 0 ? 0 : perSecond(counter) / units;
  }

  public LongStream values(String gauge) {
    return having(gauge).stream().mapToLong(each -> value(each, gauge));
  }

  /** From when a value stayed within {@code slack} of its last, or -1 if it was never further. */
  public long settledAtEpochMs(String name, long slack) {
    List<Sample> known = having(name);
    for (int n = known.size() - 2; n >= 0; n--) {
      if (Math.abs(value(known.get(n), name) - value(known.getLast(), name)) > slack) {
        return known.get(n + 1).epochMs();
      }
    }
    return -1;
  }

  /** Over each two samples in a row that have the counter, and are of one process. */
  private long sum(String counter, ToLongBiFunction<Sample, Sample> between) {
    List<Sample> known = having(counter);
    return IntStream.range(1, known.size())
        .filter(n -> known.get(n - 1).pid() == known.get(n).pid())
        .mapToLong(n -> between.applyAsLong(known.get(n - 1), known.get(n)))
        .sum();
  }

  private List<Sample> having(String name) {
    return samples.stream().filter(each -> each.values().containsKey(name)).toList();
  }

  private static long value(Sample sample, String name) {
    return Objects.requireNonNull(sample.values().get(name));
  }
}
