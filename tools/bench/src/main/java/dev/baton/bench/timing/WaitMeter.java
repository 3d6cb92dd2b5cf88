package dev.baton.bench.timing;

import java.util.Arrays;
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
  private final Figures timed;

  /**
   * Nobody reads these. Without them, the code that records would first be loaded and compiled as
   * timing starts, and that stall would count in the waits.
   */
  private final Figures warmUp;

  public WaitMeter(RunClock clock, int partitions) {
    this.clock = clock;
    timed = new Figures(partitions);
    warmUp = new Figures(partitions);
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
    Figures figures = clock.isTimed(dueNanos) ? timed : warmUp;
    figures.latencies.record(waitNanos);
    if (waitNanos > figures.worstByPartition.get(partition).nanos()) {
      figures.worstByPartition.accumulateAndGet(
          partition, new Wait(dueNanos, waitNanos, stages.get()), Wait::longer);
    }
    long second = TimeUnit.NANOSECONDS.toSeconds(clock.timedNanosAt(dueNanos));
    figures
        .worstBySecond
        .computeIfAbsent(second, _ -> new LongAccumulator(Math::max, 0))
        .accumulate(waitNanos);
  }

  public Latencies latencies() {
    return timed.latencies;
  }

  public Wait worstOn(int partition) {
    return timed.worstByPartition.get(partition);
  }

  /** The longest wait of the messages that were due in a given second after the warm-up. */
  public long worstNanosIn(long second) {
    LongAccumulator worst = timed.worstBySecond.get(second);
    return worst == null ? 0 : worst.get();
  }

  private static final class Figures {
    final Latencies latencies = new Latencies();
    final AtomicReferenceArray<Wait> worstByPartition;
    final Map<Long, LongAccumulator> worstBySecond = new ConcurrentHashMap<>();

    Figures(int partitions) {
      var none = new Wait[partitions];
      Arrays.fill(none, new Wait(0, 0, List.of()));
      worstByPartition = new AtomicReferenceArray<>(none);
    }
  }
}
