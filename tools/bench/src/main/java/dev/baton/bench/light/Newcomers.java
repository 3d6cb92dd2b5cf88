package dev.baton.bench.light;

import dev.baton.bench.check.PartitionLedger;
import dev.baton.bench.client.KeyedTraffic;
import dev.baton.bench.client.Schedule;
import dev.baton.bench.timing.Latencies;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Times how soon a partition takes a write over fresh connections. A client that waits on a silent
 * node says nothing about that, so a newcomer that is not answered soon starts a further producer,
 * and the first acknowledgement ends its wait.
 */
final class Newcomers {
  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** Past this, none is started. A newcomer's wait still runs from its intended start. */
  private static final int MAX_PRODUCERS = 1_000;

  private final Loop loop;
  private final KeyedTraffic traffic;
  private final Function<List<PartitionLedger>, LightProducer> newProducer;
  private final List<Newcomer> newcomers = new ArrayList<>();
  private int producers;

  Newcomers(
      Loop loop, KeyedTraffic traffic, Function<List<PartitionLedger>, LightProducer> newProducer) {
    this.loop = loop;
    this.traffic = traffic;
    this.newProducer = newProducer;
  }

  void arrive(PartitionLedger partition, long dueNanos) {
    newcomers.add(new Newcomer(partition, dueNanos));
  }

  void tick() {
    newcomers.forEach(Newcomer::advance);
    newcomers.removeIf(each -> each.served && each.writing.isEmpty());
  }

  int unfinished() {
    return newcomers.size();
  }

  void close() {
    for (Newcomer each : newcomers) {
      each.end(Latencies.INFINITE);
      each.writing.forEach(LightProducer::close);
    }
    newcomers.clear();
  }

  private final class Newcomer {
    private final List<PartitionLedger> partition;
    private final long dueNanos;
    private final List<LightProducer> starting = new ArrayList<>();
    private final List<LightProducer> writing = new ArrayList<>();
    private long nextTryNanos;
    private boolean served;

    Newcomer(PartitionLedger partition, long dueNanos) {
      this.partition = List.of(partition);
      this.dueNanos = dueNanos;
    }

    void advance() {
      long nowNanos = loop.nowNanos();
      if (writing.stream().anyMatch(LightProducer::hasWritten)) {
        end(nowNanos - dueNanos);
      }
      writing.stream().filter(LightProducer::isIdle).forEach(this::close);
      writing.removeIf(LightProducer::isIdle);
      // The message is made only now, so that it waits no longer than any other producer's.
      for (LightProducer ready : starting.stream().filter(LightProducer::hasId).toList()) {
        starting.remove(ready);
        writing.add(ready);
        ready.flush(traffic.sendTo(partition, Schedule.Purpose.EXTRA), loop.nowNanos());
      }
      if (!served && nowNanos >= nextTryNanos && producers < MAX_PRODUCERS) {
        nextTryNanos = nowNanos + RETRY_NANOS;
        producers++;
        starting.add(newProducer.apply(partition));
        starting.getLast().start();
      }
    }

    /** Producers that have sent their message stay until it has an outcome. */
    void end(long waitNanos) {
      if (!served) {
        served = true;
        loop.recorder.newcomerWaits.record(partition.getFirst().index(), dueNanos, waitNanos);
        starting.forEach(this::close);
        starting.clear();
      }
    }

    private void close(LightProducer producer) {
      producer.close();
      producers--;
    }
  }
}
