package dev.baton.cli.fleet;

import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.groupingBy;

import dev.baton.bench.report.HostCounters;
import dev.baton.cli.console.Failure;
import java.util.List;
import java.util.Optional;

/** What a host had counted at one moment. Its text is one line of a usage file. */
public record HostSample(long epochMs, HostCounters counters) {
  public static final String PREFIX = "host ";

  public static Optional<HostSample> take(int firstNode) {
    return HostCounters.read(String.valueOf(firstNode))
        .map(now -> new HostSample(System.currentTimeMillis(), now));
  }

  public static HostSample parse(String line) {
    String[] fields = line.split(" ", -1);
    try {
      return new HostSample(
          Long.parseLong(fields[1]),
          new HostCounters(
              fields[2],
              Long.parseLong(fields[3]),
              Long.parseLong(fields[4]),
              Long.parseLong(fields[5]),
              Long.parseLong(fields[6]),
              Long.parseLong(fields[7]),
              Long.parseLong(fields[8]),
              Long.parseLong(fields[9]),
              Long.parseLong(fields[10])));
    } catch (NumberFormatException | ArrayIndexOutOfBoundsException _) {
      throw new Failure("'" + line + "' is not a line of 'baton fleet usage'");
    }
  }

  /** What each host counted from its first sample in the span to its last. */
  public static List<HostCounters> between(long fromEpochMs, long toEpochMs, List<HostSample> all) {
    return all.stream()
        .filter(each -> each.epochMs >= fromEpochMs && each.epochMs <= toEpochMs)
        .sorted(comparingLong(HostSample::epochMs))
        .collect(groupingBy(each -> each.counters.host()))
        .values()
        .stream()
        .filter(own -> own.size() > 1)
        .map(own -> own.getLast().counters.since(own.getFirst().counters))
        .toList();
  }

  @Override
  public String toString() {
    return PREFIX
        + "%s %s %s %s %s %s %s %s %s %s"
            .formatted(
                epochMs,
                counters.host(),
                counters.millis(),
                counters.ticks(),
                counters.stolenTicks(),
                counters.synRetransmits(),
                counters.listenOverflows(),
                counters.retransmits(),
                counters.packetsIn(),
                counters.packetsOut());
  }
}
