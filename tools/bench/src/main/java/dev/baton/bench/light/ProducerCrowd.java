package dev.baton.bench.light;

import dev.baton.bench.check.PartitionLedger;
import dev.baton.bench.client.Count;
import dev.baton.bench.client.Schedule;
import dev.baton.bench.client.Topic;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The light producers of a process, and what they send: traffic, probes and storms. */
final class ProducerCrowd {
  /** Past this, sending waits. Messages keep their intended times, as behind a blocked send. */
  private static final long MAX_BUFFERED_BYTES = 256 << 20;

  private static final int PAST_PRODUCERS_AT_ONCE = 200;
  private static final int STORM_MS = 2_000;

  /** Long enough for a broker to store what a producer has sent, even through a handoff. */
  private static final int STORM_DEAF_MS = 500;

  /** Keeps clear of the numbers of the stock producers. */
  private static final int FIRST_NUMBER = 1 << 20;

  private final Loop loop;
  private final CrowdPlan plan;
  private final LightProducer.Pool pool;
  private final List<LightProducer> producers = new ArrayList<>();
  private final LightProducer prober;
  private final List<LightProducer> visitors = new ArrayList<>();
  private final Newcomers newcomers;
  private int nextNumber = FIRST_NUMBER;
  private int visitsLeft;
  private long trafficDueNanos = Long.MAX_VALUE;
  private long probeDueNanos = Long.MAX_VALUE;
  private long newcomerDueNanos = Long.MAX_VALUE;
  private long stopAtNanos = Long.MAX_VALUE;
  private long surgeFromNanos;
  private long surgeUntilNanos;
  private double surgeFactor = 1;

  ProducerCrowd(Loop loop, CrowdPlan plan) {
    this.loop = loop;
    this.plan = plan;
    pool = new LightProducer.Pool(plan.compression(), plan.lingerMs());
    plan.producers().forEach(partitions -> producers.add(create(partitions)));
    prober = create(loop.recorder.partitions);
    visitsLeft = plan.pastProducers();
    newcomers = new Newcomers(loop, plan.traffic(), this::create);
  }

  /** Starts the producers one by one, and then the traffic. */
  void start(int gapMs) {
    prober.start();
    for (int n = 0; n < producers.size(); n++) {
      loop.after((long) n * gapMs, producers.get(n)::start);
    }
    trafficDueNanos = loop.nanosIn((long) producers.size() * gapMs);
    probeDueNanos = trafficDueNanos;
    newcomerDueNanos = plan.newcomersPerSecond() > 0 ? trafficDueNanos : Long.MAX_VALUE;
    tick();
  }

  /** Producers that have no id yet, and past ones that have yet to come and go. */
  long unsettled() {
    return producers.stream().filter(each -> !each.hasId()).count() + visitsLeft + visitors.size();
  }

  void surge(long fromNanos, long untilNanos, double factor) {
    surgeFromNanos = fromNanos;
    surgeUntilNanos = untilNanos;
    surgeFactor = factor;
  }

  void stopAt(long nanos) {
    stopAtNanos = nanos;
    visitsLeft = 0;
  }

  /** Falls to 0 once all that was due before the stop is acknowledged or has failed. */
  long unfinished() {
    return pool.bufferedBytes + newcomers.unfinished() + Math.max(0, stopAtNanos - trafficDueNanos);
  }

  void close() {
    trafficDueNanos = Long.MAX_VALUE;
    probeDueNanos = Long.MAX_VALUE;
    newcomerDueNanos = Long.MAX_VALUE;
    producers.forEach(LightProducer::close);
    newcomers.close();
    visitors.forEach(LightProducer::close);
    prober.close();
  }

  /**
   * Each producer, at a moment of its own, stops reading, fills one partition's window with
   * batches, and then loses all its connections.
   */
  void storm() {
    for (LightProducer producer : producers) {
      loop.after(loop.random.nextInt(STORM_MS - STORM_DEAF_MS), () -> strike(producer));
    }
  }

  private void strike(LightProducer producer) {
    if (loop.nowNanos() >= stopAtNanos || pool.bufferedBytes >= MAX_BUFFERED_BYTES) {
      return;
    }
    producer.stopReading();
    Schedule.Send send = draw(producer, Schedule.Purpose.EXTRA);
    for (int n = 0; n < Stock.PRODUCER_REQUESTS_IN_FLIGHT; n++) {
      producer.flush(send.after(plan.traffic().delays().drawMs(loop.random)), loop.nowNanos());
    }
    loop.after(STORM_DEAF_MS, () -> count(producer.cut()));
  }

  private void count(List<Batch> unanswered) {
    loop.recorder.add(Count.STORM_PRODUCERS, 1);
    loop.recorder.add(Count.STORM_BATCHES, unanswered.size());
    loop.recorder.add(
        Count.STORM_BATCHES_READ,
        unanswered.stream().filter(batch -> batch.messages.getFirst().hasBeenRead()).count());
  }

  /** The sum of all producers' Poisson arrivals is one Poisson process, dealt out at random. */
  private void tick() {
    long untilNanos = Math.min(loop.nowNanos(), stopAtNanos);
    while (trafficDueNanos < untilNanos && pool.bufferedBytes < MAX_BUFFERED_BYTES) {
      LightProducer producer = producers.get(loop.random.nextInt(producers.size()));
      offer(producer, trafficDueNanos);
      boolean surging = trafficDueNanos >= surgeFromNanos && trafficDueNanos < surgeUntilNanos;
      trafficDueNanos += Math.round(plan.traffic().nextGapNanos() / (surging ? surgeFactor : 1));
    }
    while (probeDueNanos < untilNanos && pool.bufferedBytes < MAX_BUFFERED_BYTES) {
      Schedule.Send probe = plan.probes().nextSend();
      if (probe != null) {
        prober.send(probe, probeDueNanos);
      }
      probeDueNanos += plan.probes().nextGapNanos();
    }
    while (newcomerDueNanos < untilNanos) {
      List<PartitionLedger> partitions = loop.recorder.partitions;
      newcomers.arrive(partitions.get(loop.random.nextInt(partitions.size())), newcomerDueNanos);
      newcomerDueNanos += TimeUnit.SECONDS.toNanos(1) / plan.newcomersPerSecond();
    }
    newcomers.tick();
    if (visitsLeft > 0 || !visitors.isEmpty()) {
      visit();
    }
    if (trafficDueNanos < stopAtNanos || newcomers.unfinished() > 0) {
      loop.after(0, this::tick);
    }
  }

  private void offer(LightProducer producer, long dueNanos) {
    if (plan.pipeline() == 0) {
      producer.send(draw(producer, Schedule.Purpose.TRAFFIC), dueNanos);
    } else if (producer.unsettledMessages() < plan.pipeline()) {
      producer.flush(draw(producer, Schedule.Purpose.TRAFFIC), dueNanos);
    } else {
      loop.recorder.add(Count.SKIPPED, 1);
    }
  }

  /** A past producer sends one message and is gone, but brokers must remember it. */
  private void visit() {
    visitors.stream().filter(LightProducer::isIdle).forEach(LightProducer::close);
    visitors.removeIf(LightProducer::isIdle);
    while (visitsLeft > 0 && visitors.size() < PAST_PRODUCERS_AT_ONCE) {
      List<PartitionLedger> partitions = Topic.partitionsOf(plan.traffic().topics());
      LightProducer visitor = create(List.of(partitions.get(--visitsLeft % partitions.size())));
      visitors.add(visitor);
      visitor.start();
      visitor.flush(draw(visitor, Schedule.Purpose.EXTRA), loop.nowNanos());
    }
  }

  private Schedule.Send draw(LightProducer producer, Schedule.Purpose purpose) {
    return plan.traffic().sendTo(producer.partitions, purpose);
  }

  private LightProducer create(List<PartitionLedger> partitions) {
    return new LightProducer(nextNumber++, partitions, loop, pool);
  }
}
