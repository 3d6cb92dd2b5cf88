package dev.baton.bench.report;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One host of the load, while it was timed.
 *
 * @param clocks null if they were not measured
 */
public record LoadHost(
    HostCounters counters, long messagesPerSecond, long violations, @Nullable ClockOffsets clocks) {
  private static final String ROW = "%s %10s %10s  %s%n";

  /** One row for each, from the host that lost most of its cores. */
  static String table(List<LoadHost> hosts) {
    return ROW.formatted(
            HostCounters.headings("Hosts of the load"),
            "messages/s",
            "violations",
            "brokers' clocks")
        + hosts.stream()
            .sorted(Comparator.comparing(LoadHost::counters, HostCounters.MOST_STOLEN_FIRST))
            .map(LoadHost::row)
            .collect(Collectors.joining());
  }

  /** For two workers of one host, which both tell its counters. */
  LoadHost plus(LoadHost other) {
    return new LoadHost(
        counters,
        messagesPerSecond + other.messagesPerSecond,
        violations + other.violations,
        clocks);
  }

  LoadHost with(ClockOffsets measured) {
    return new LoadHost(counters, messagesPerSecond, violations, measured);
  }

  LoadHost withViolations(long count) {
    return new LoadHost(counters, messagesPerSecond, count, clocks);
  }

  private String row() {
    return ROW.formatted(
        counters.cells(), messagesPerSecond, violations, clocks == null ? "not measured" : clocks);
  }
}
