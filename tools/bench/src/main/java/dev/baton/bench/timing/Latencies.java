package dev.baton.bench.timing;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.AtomicHistogram;
import org.HdrHistogram.Histogram;

/** The distribution of one kind of wait, to three significant digits. Thread-safe. */
public final class Latencies {
  /** The longest stall that the promises allow. */
  public static final Duration PROMISED = Duration.ofSeconds(3);

  /** The wait of something that never happened. It ranks above every other. */
  public static final long INFINITE = Long.MAX_VALUE;

  private static final long MAX_MICROS = TimeUnit.DAYS.toMicros(1);

  public record Summary(
      long count, double p50Ms, double p99Ms, double p999Ms, double maxMs, long over3s) {}

  /** The whole distribution as text, for another process to merge. */
  public record Encoded(String histogram, long over3s) {}

  private final Histogram micros = new AtomicHistogram(MAX_MICROS, 3);
  private final LongAdder overPromise = new LongAdder();

  public static double toMs(long nanos) {
    return nanos == INFINITE ? Double.POSITIVE_INFINITY : Math.round(nanos / 1e3) / 1e3;
  }

  public void record(long nanos) {
    micros.recordValue(Math.clamp(nanos / 1_000, 0, MAX_MICROS));
    if (nanos > PROMISED.toNanos()) {
      overPromise.increment();
    }
  }

  public static Latencies merge(List<Encoded> parts) {
    Latencies all = new Latencies();
    for (Encoded part : parts) {
      ByteBuffer bytes = ByteBuffer.wrap(Base64.getDecoder().decode(part.histogram()));
      all.micros.add(Histogram.decodeFromByteBuffer(bytes, MAX_MICROS));
      all.overPromise.add(part.over3s());
    }
    return all;
  }

  public Encoded encode() {
    Histogram copy = micros.copy();
    ByteBuffer bytes = ByteBuffer.allocate(copy.getNeededByteBufferCapacity());
    int length = copy.encodeIntoByteBuffer(bytes);
    return new Encoded(
        Base64.getEncoder().encodeToString(Arrays.copyOf(bytes.array(), length)),
        overPromise.sum());
  }

  public Summary summary() {
    return new Summary(
        micros.getTotalCount(), atMs(50), atMs(99), atMs(99.9), atMs(100), overPromise.sum());
  }

  private double atMs(double percentile) {
    long value = micros.getValueAtPercentile(percentile);
    return toMs(value >= MAX_MICROS ? INFINITE : value * 1_000);
  }
}
