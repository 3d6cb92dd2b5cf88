package dev.baton.bench.report;

import static dev.baton.bench.load.Load.require;

import dev.baton.bench.check.NeverEarly;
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
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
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
    List<LoadHost> hosts,
    Map<Integer, Long> acknowledgedByNode,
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
    // A host that died early must not shift or shorten the time that the report covers.
    long fromEpochMs =
        all.stream()
            .min(
                Comparator.comparing((Results each) -> each.timedMs == 0)
                    .thenComparingLong(Results::timedFromEpochMs))
            .orElseThrow()
            .timedFromEpochMs;
    Map<String, LoadHost> hosts = new TreeMap<>();
    joined(all, Results::hosts)
        .forEach(each -> hosts.merge(each.counters().host(), each, LoadHost::plus));
    Function<Function<Distributions, Encoded>, Encoded> merged =
        kind -> Latencies.merge(all.stream().map(Results::latencies).map(kind).toList()).encode();
    return new Results(
        all.stream().map(Results::run).distinct().collect(Collectors.joining("+")),
        joined(all, Results::shares),
        fromEpochMs,
        all.stream().mapToLong(Results::timedMs).max().orElseThrow(),
        all.stream().map(Results::traffic).reduce(Traffic::plus).orElseThrow(),
        summed(all, Results::counts),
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
        summed(all, Results::acknowledgedByNode),
        mergeTimelines(all, fromEpochMs));
  }

  /** The same, but failing the run, as something could not be checked. */
  public Results unchecked(String reason) {
    Violations more = new Violations();
    more.add(Recorder.UNCHECKED, reason);
    return with(
        Violations.merge(Stream.concat(violations.stream(), more.list().stream()).toList()), hosts);
  }

  public Results withEvidence(UnaryOperator<Violations.Evidence> change) {
    return with(violations.stream().map(each -> each.withEvidence(change)).toList(), hosts);
  }

  /** For the results of one host. */
  public Results with(ClockOffsets clocks) {
    return with(violations, hosts.stream().map(host -> host.with(clocks)).toList());
  }

  /** For the results of one host, once it knows how far ahead the brokers' clocks have been. */
  public Results allowingFor(long aheadMs) {
    List<Violation> left =
        violations.stream().filter(each -> !NeverEarly.isExplained(each, aheadMs)).toList();
    long count = left.stream().mapToLong(Violation::count).sum();
    return left.equals(violations)
        ? this
        : with(left, hosts.stream().map(host -> host.withViolations(count)).toList());
  }

  /**
   * Fails the run if a share is missing, so that the others do not pass for the whole load. Throws
   * {@link IllegalArgumentException} if the shares cannot be of one load.
   */
  public Results asWhole() {
    int count = shares.getFirst().count();
    require(
        shares.stream().allMatch(share -> share.count() == count),
        "these results come from loads that were split in different ways");
    Set<Share> given = Set.copyOf(shares);
    require(given.size() == shares.size(), "a part is given twice");
    List<Integer> missing =
        IntStream.rangeClosed(1, count)
            .filter(number -> !given.contains(new Share(number - 1, count)))
            .boxed()
            .toList();
    return missing.isEmpty()
        ? this
        : unchecked("there are no results from processes %s of %d".formatted(missing, count));
  }

  private Results with(List<Violation> otherViolations, List<LoadHost> otherHosts) {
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
        otherViolations,
        otherHosts,
        acknowledgedByNode,
        timeline);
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
        acknowledgedByNode,
        timeline);
  }

  private static <T> List<T> joined(List<Results> all, Function<Results, List<T>> items) {
    return all.stream().flatMap(each -> items.apply(each).stream()).toList();
  }

  private static <K extends Comparable<K>> Map<K, Long> summed(
      List<Results> all, Function<Results, Map<K, Long>> counts) {
    Map<K, Long> sums = new TreeMap<>();
    all.forEach(each -> counts.apply(each).forEach((key, sum) -> sums.merge(key, sum, Long::sum)));
    return sums;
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
