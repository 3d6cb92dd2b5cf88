package dev.baton.bench.report;

import static dev.baton.bench.load.Load.require;

import dev.baton.bench.check.Violations;
import dev.baton.bench.check.Violations.Violation;
import dev.baton.bench.client.Recorder;
import dev.baton.bench.load.Share;
import dev.baton.bench.report.Report.Second;
import dev.baton.bench.report.Report.Traffic;
import dev.baton.bench.report.Report.Waits;
import dev.baton.bench.report.Report.Worst;
import dev.baton.bench.timing.Incidents;
import dev.baton.bench.timing.Incidents.Incident;
import dev.baton.bench.timing.Latencies;
import dev.baton.bench.timing.Latencies.Encoded;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * All that some shares of a run found, before percentiles are taken, so that it can be merged with
 * the rest without loss.
 *
 * @param shares those that it covers
 */
public record Results(
    String run,
    List<Share> shares,
    long timedFromEpochMs,
    long timedMs,
    Traffic traffic,
    Map<String, Long> counts,
    List<Partition> partitions,
    Distributions latencies,
    List<Incident> errors,
    List<Incident> rebalances,
    List<Violation> violations,
    List<HostCounters> hosts,
    List<Second> timeline) {

  /** How many of the longest waits a report names, with their stages. */
  public static final int NAMED_PARTITIONS = 3;

  /** One partition's longest waits. */
  public record Partition(Worst ack, Worst delivery) {
    Worst longer() {
      return delivery.waitMs() > ack.waitMs() ? delivery : ack;
    }
  }

  public record Distributions(
      Encoded ack,
      Encoded delivery,
      Encoded commit,
      Encoded sendDelay,
      Encoded lateness,
      Encoded newcomer) {}

  public static Results merge(List<Results> all) {
    long fromEpochMs = all.stream().mapToLong(Results::timedFromEpochMs).min().orElseThrow();
    Map<String, Long> counts = new TreeMap<>();
    all.forEach(each -> each.counts.forEach((key, count) -> counts.merge(key, count, Long::sum)));
    Map<String, HostCounters> hosts = new TreeMap<>(); // The workers of a host all tell of it.
    joined(all, Results::hosts).forEach(each -> hosts.putIfAbsent(each.host(), each));
    Function<Function<Distributions, Encoded>, Encoded> merged =
        kind -> Latencies.merge(all.stream().map(Results::latencies).map(kind).toList()).encode();
    return new Results(
        all.stream().map(Results::run).distinct().collect(Collectors.joining("+")),
        joined(all, Results::shares),
        fromEpochMs,
        all.stream().mapToLong(Results::timedMs).min().orElseThrow(),
        all.stream().map(Results::traffic).reduce(Traffic::plus).orElseThrow(),
        counts,
        joined(all, Results::partitions),
        new Distributions(
            merged.apply(Distributions::ack),
            merged.apply(Distributions::delivery),
            merged.apply(Distributions::commit),
            merged.apply(Distributions::sendDelay),
            merged.apply(Distributions::lateness),
            merged.apply(Distributions::newcomer)),
        Incidents.merge(joined(all, Results::errors)),
        Incidents.merge(joined(all, Results::rebalances)),
        Violations.merge(joined(all, Results::violations)),
        List.copyOf(hosts.values()),
        mergeTimelines(all, fromEpochMs));
  }

  /** The same, but failing the run, as something could not be checked. */
  public Results unchecked(String reason) {
    Violations all = new Violations();
    all.add(Recorder.UNCHECKED, reason);
    return new Results(
        run,
        shares,
        timedFromEpochMs,
        timedMs,
        traffic,
        counts,
        partitions,
        latencies,
        errors,
        rebalances,
        Violations.merge(Stream.concat(violations.stream(), all.list().stream()).toList()),
        hosts,
        timeline);
  }

  /** A report that lacked a share, or had one twice, would pass for the whole load. */
  public void requireWhole() {
    int count = shares.getFirst().count();
    require(
        shares.stream().allMatch(share -> share.count() == count),
        "these results come from loads that were split in different ways");
    require(Set.copyOf(shares).size() == shares.size(), "a part is given twice");
    require(
        shares.size() == count,
        "parts are missing: these results cover %d of %d processes"
            .formatted(shares.size(), count));
  }

  public Report report() {
    return new Report(
        run,
        timedFromEpochMs,
        timedMs / 1e3,
        traffic,
        waits(Partition::longer),
        waits(Partition::ack),
        waits(Partition::delivery),
        new Report.Latency(
            summary(latencies.ack()),
            summary(latencies.delivery()),
            summary(latencies.commit()),
            summary(latencies.sendDelay()),
            summary(latencies.lateness()),
            summary(latencies.newcomer())),
        Incidents.countAfterWarmUp(errors),
        Incidents.countAfterWarmUp(rebalances),
        counts,
        Stream.concat(errors.stream(), rebalances.stream()).toList(),
        violations,
        hosts,
        timeline);
  }

  private static <T> List<T> joined(List<Results> all, Function<Results, List<T>> items) {
    return all.stream().flatMap(each -> items.apply(each).stream()).toList();
  }

  /** Hosts end their warm-ups at different times, so seconds are matched by the wall clock. */
  private static List<Second> mergeTimelines(List<Results> all, long fromEpochMs) {
    List<Second> merged = new ArrayList<>();
    for (Results each : all) {
      long shift = each.timedMs == 0 ? 0 : Math.round((each.timedFromEpochMs - fromEpochMs) / 1e3);
      for (Second second : each.timeline) {
        int at = Math.toIntExact(second.second() + shift);
        while (merged.size() <= at) {
          merged.add(new Second(merged.size(), 0, 0, 0, 0));
        }
        merged.set(
            at,
            new Second(
                at,
                Math.max(merged.get(at).ackMs(), second.ackMs()),
                Math.max(merged.get(at).deliveryMs(), second.deliveryMs()),
                Math.max(merged.get(at).newcomerMs(), second.newcomerMs()),
                merged.get(at).acknowledged() + second.acknowledged()));
      }
    }
    return merged;
  }

  private static Latencies.Summary summary(Encoded encoded) {
    return Latencies.merge(List.of(encoded)).summary();
  }

  private Waits waits(Function<Partition, Worst> kind) {
    List<Worst> ascending =
        partitions.stream().map(kind).sorted(Comparator.comparingDouble(Worst::waitMs)).toList();
    return new Waits(
        percentileMs(ascending, 50),
        percentileMs(ascending, 99),
        percentileMs(ascending, 100),
        ascending.stream().filter(each -> each.waitMs() > Latencies.PROMISED.toMillis()).count(),
        ascending.reversed().stream()
            .filter(each -> each.waitMs() > 0)
            .limit(NAMED_PARTITIONS)
            .toList());
  }

  /** By nearest rank, so that it is always a wait that happened. */
  private static double percentileMs(List<Worst> ascending, int percent) {
    return ascending.get(Math.ceilDiv(ascending.size() * percent, 100) - 1).waitMs();
  }
}
