package dev.baton.bench.run;

import dev.baton.bench.check.PartitionLedger;
import dev.baton.bench.client.Group;
import dev.baton.bench.client.Recorder;
import dev.baton.bench.load.Plan;
import dev.baton.bench.load.Share;
import dev.baton.bench.report.HostCounters;
import dev.baton.bench.report.LoadHost;
import dev.baton.bench.report.Progress;
import dev.baton.bench.report.Report.Second;
import dev.baton.bench.report.Report.Traffic;
import dev.baton.bench.report.Report.Worst;
import dev.baton.bench.report.Results;
import dev.baton.bench.timing.Latencies;
import dev.baton.bench.timing.WaitMeter;
import dev.baton.bench.timing.WaitMeter.Wait;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Sums up what the recorder holds. */
public record Tally(Plan plan, Recorder recorder) {
  Progress progress(List<Group> groups) {
    long worstNanos =
        recorder.partitions.stream().mapToLong(p -> worstOn(p.index()).nanos()).max().orElse(0);
    return new Progress(
        recorder.sent.sum(),
        recorder.acknowledged.sum(),
        recorder.read.sum(),
        groups.stream().filter(Group::lagging).mapToLong(Group::lag).sum(),
        Latencies.toMs(worstNanos),
        recorder.violations.count());
  }

  public Results results(String run, Share share, long stoppedAtNanos, List<HostCounters> hosts) {
    long timedNanos = recorder.clock.timedNanosAt(stoppedAtNanos);
    Traffic traffic = traffic(timedNanos);
    List<Worst> acks = worstOnEach(recorder.ackWaits);
    List<Worst> deliveries = worstOnEach(recorder.deliveryWaits);
    return new Results(
        run,
        List.of(share),
        recorder.clock.toEpochMs(stoppedAtNanos - timedNanos),
        TimeUnit.NANOSECONDS.toMillis(timedNanos),
        traffic,
        recorder.counts(),
        IntStream.range(0, acks.size())
            .mapToObj(n -> new Results.Partition(acks.get(n), deliveries.get(n)))
            .toList(),
        new Results.Distributions(
            recorder.ackWaits.latencies().encode(),
            recorder.deliveryWaits.latencies().encode(),
            recorder.commitWaits.encode(),
            recorder.sendDelays.encode(),
            recorder.lateness.encode(),
            recorder.newcomerWaits.latencies().encode()),
        recorder.errors.list(),
        recorder.rebalances.list(),
        recorder.violations.list(),
        hosts.stream()
            .map(
                host ->
                    new LoadHost(
                        host, traffic.achievedPerSecond(), recorder.violations.count(), null))
            .toList(),
        recorder.acknowledgedByNode(),
        timeline(timedNanos));
  }

  private Wait worstOn(int partition) {
    return recorder.ackWaits.worstOn(partition).longer(recorder.deliveryWaits.worstOn(partition));
  }

  private Traffic traffic(long timedNanos) {
    return new Traffic(
        recorder.sent.sum(),
        recorder.probes.sum(),
        recorder.acknowledged.sum(),
        recorder.failed.sum(),
        recorder.read.sum(),
        recorder.readBack.sum(),
        recorder.audits.sum(),
        plan.load().producers().messagesPerSecond(),
        timedNanos == 0 ? 0 : Math.round(recorder.achieved.sum() * 1e9 / timedNanos));
  }

  /** Only those that a report may name keep their stages. */
  private List<Worst> worstOnEach(WaitMeter meter) {
    long namedNanos =
        recorder.partitions.stream()
            .map(each -> meter.worstOn(each.index()).nanos())
            .sorted(Comparator.reverseOrder())
            .limit(Results.NAMED_PARTITIONS)
            .toList()
            .getLast();
    return recorder.partitions.stream().map(each -> worst(each, meter, namedNanos)).toList();
  }

  private Worst worst(PartitionLedger partition, WaitMeter meter, long namedNanos) {
    Wait wait = meter.worstOn(partition.index());
    return new Worst(
        partition.name().toString(),
        recorder.clock.toEpochMs(wait.dueNanos()),
        Latencies.toMs(wait.nanos()),
        wait.nanos() < namedNanos ? List.of() : wait.stages());
  }

  private List<Second> timeline(long timedNanos) {
    return LongStream.range(0, Math.ceilDiv(timedNanos, TimeUnit.SECONDS.toNanos(1)))
        .mapToObj(
            second ->
                new Second(
                    second,
                    Latencies.toMs(recorder.ackWaits.worstNanosIn(second)),
                    Latencies.toMs(recorder.deliveryWaits.worstNanosIn(second)),
                    Latencies.toMs(recorder.newcomerWaits.worstNanosIn(second)),
                    recorder.achievedIn(second)))
        .toList();
  }
}
