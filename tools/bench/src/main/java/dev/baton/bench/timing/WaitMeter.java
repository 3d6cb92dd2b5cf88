package dev.baton.bench.timing;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Supplier;

/**
 * Waits from a message's intended send to one kind of outcome: their distribution, the worst on
 * each partition, and the worst in each second. It takes no lock, so that the clients' threads do
 * not wait for each other here.
 */
public final class WaitMeter {
  public record Wait(long dueNanos, long nanos, List<Trail.Span> stages) {
    public Wait longer(Wait other) {
      return other.nanos > nanos ? other : this;
    }
  }

  private final RunClock clock;
  private final Latencies latencies = new Latencies();
  private final AtomicReferenceArray<Wait> worstByPartition;
  private final Map<Long, LongAccumulator> worstBySecond = new ConcurrentHashMap<>();

  public WaitMeter(RunClock clock, int partitions) {
    this.clock = clock;
    worstByPartition = new AtomicReferenceArray<>(partitions);
    for (int partition = 0; partition < partitions; partition++) {
      worstByPartition.set(partition, new Wait(0, 0, List.of()));
    }
  }

  public void record(int partition, long dueNanos, long waitNanos) {
    record(partition, dueNanos, waitNanos, List::of);
  }

  /**
   * Ignores messages that were due during the warm-up.
   *
   * @param stages are asked for only if this is the partition's longest wait so far
   */
  public void record(
      int partition, long dueNanos, long waitNanos, Supplier<List<Trail.Span>> stages) {
    if (!clock.isTimed(dueNanos)) {
      return;
    }
    latencies.record(waitNanos);
    if (waitNanos > worstOn(partition).nanos()) {
      worstByPartition.accumulateAndGet(
          partition, new Wait(dueNanos, waitNanos, stages.get()), Wait::longer);
    }
    long second = TimeUnit.NANOSECONDS.toSeconds(clock.timedNanosAt(dueNanos));
    worstBySecond
        .computeIfAbsent(second, _ -> new LongAccumulator(Math::max, 0))
        .accumulate(waitNanos);
  }

  public Latencies latencies() {
    return latencies;
  }

  public Wait worstOn(int partition) {
    return worstByPartition.get(partition);
  }

  /** The longest wait of the messages that were due in a given second after the warm-up. */
  public long worstNanosIn(long second) {
    LongAccumulator worst = worstBySecond.get(second);
    return worst == null ? 0 : worst.get();
  }
}
