package dev.baton.server.monitor;

import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/**
 * Counts durations in fixed buckets. One thread at a time records, with plain stores and no clock,
 * which is what the request path can afford. Any thread may read.
 */
final class Histogram {
  /** Each bucket's inclusive upper bound. A last bucket takes the rest. */
  static final long[] BOUNDS_MICROS = {
    250,
    500,
    1_000,
    2_000,
    3_000,
    5_000,
    7_000,
    10_000,
    15_000,
    20_000,
    30_000,
    50_000,
    75_000,
    100_000,
    150_000,
    250_000,
    500_000,
    1_000_000,
    2_000_000,
    3_000_000,
    10_000_000
  };

  private static final int BUCKETS = BOUNDS_MICROS.length + 1;
  private static final int SUM = BUCKETS;

  private final AtomicLongArray slots = new AtomicLongArray(BUCKETS + 1);

  /** A negative duration, which two nodes' clocks can give, counts as zero. */
  void record(long micros) {
    int bucket = 0;
    while (bucket < BOUNDS_MICROS.length && micros > BOUNDS_MICROS[bucket]) {
      bucket++;
    }
    slots.setOpaque(bucket, slots.getPlain(bucket) + 1);
    slots.setOpaque(SUM, slots.getPlain(SUM) + Math.max(micros, 0));
  }

  long[] counts() {
    return IntStream.range(0, BUCKETS).mapToLong(slots::get).toArray();
  }

  long sumMicros() {
    return slots.get(SUM);
  }
}
