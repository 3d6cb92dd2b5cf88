package dev.baton.bench;

import dev.baton.bench.Report.Latency;
import dev.baton.bench.Report.Second;
import dev.baton.bench.Report.Traffic;
import dev.baton.bench.Report.Waits;
import dev.baton.bench.Report.Worst;
import dev.baton.bench.client.Group;
import dev.baton.bench.client.Recorder;
import dev.baton.bench.timing.Latencies;
import dev.baton.bench.timing.WaitMeter.Wait;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Sums up what the recorder holds. */
record Tally(Plan plan, Recorder recorder) {
  private static final int NAMED_PARTITIONS = 3;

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

  Report report(long stoppedAtNanos) {
    long timedNanos = recorder.clock.timedNanosAt(stoppedAtNanos);
    return new Report(
        plan.run(),
        recorder.clock.toEpochMs(stoppedAtNanos - timedNanos),
        TimeUnit.NANOSECONDS.toMillis(timedNanos) / 1e3,
        traffic(timedNanos),
        waits(this::worstOn),
        waits(recorder.ackWaits::worstOn),
        waits(recorder.deliveryWaits::worstOn),
        new Latency(
            recorder.ackWaits.latencies().summary(),
            recorder.deliveryWaits.latencies().summary(),
            recorder.commitWaits.summary(),
            recorder.sendDelays.summary()),
        recorder.errors.countAfterWarmUp(),
        recorder.rebalances.countAfterWarmUp(),
        Stream.concat(recorder.errors.list().stream(), recorder.rebalances.list().stream())
            .toList(),
        recorder.violations.list(),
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

  private Waits waits(IntFunction<Wait> worstOn) {
    List<Worst> ascending =
        recorder.partitions.stream()
            .map(
                partition -> {
                  Wait wait = worstOn.apply(partition.index());
                  return new Worst(
                      partition.name().toString(),
                      recorder.clock.toEpochMs(wait.dueNanos()),
                      Latencies.toMs(wait.nanos()));
                })
            .sorted(Comparator.comparingDouble(Worst::waitMs))
            .toList();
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

  private List<Second> timeline(long timedNanos) {
    return LongStream.range(0, Math.ceilDiv(timedNanos, TimeUnit.SECONDS.toNanos(1)))
        .mapToObj(
            second ->
                new Second(
                    second,
                    Latencies.toMs(recorder.ackWaits.worstNanosIn(second)),
                    Latencies.toMs(recorder.deliveryWaits.worstNanosIn(second))))
        .toList();
  }
}
