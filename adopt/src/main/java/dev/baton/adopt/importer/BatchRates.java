package dev.baton.adopt.importer;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.apache.kafka.common.TopicPartition;

/**
 * Finds a partition that gets batches faster than Baton could write them back, which is one in each
 * round trip to Kafka.
 */
final class BatchRates {
  private static final long WINDOW_MS = 10_000;

  /** With less room than this, a backlog would hardly shrink. */
  private static final double MAX_SHARE = 0.7;

  private final LongSupplier clock;
  private final Map<TopicPartition, Integer> batches = new HashMap<>();
  private long sinceMs;
  private long appends;
  private long appendsMs;
  private Optional<String> tooFast = Optional.empty();

  BatchRates(LongSupplier clock) {
    this.clock = clock;
    sinceMs = clock.getAsLong();
  }

  /** For those that were read at Kafka's end. */
  void onRead(TopicPartition partition, int count) {
    roll();
    batches.merge(partition, count, Integer::sum);
  }

  void onAppended(long tookMs) {
    appends++;
    appendsMs += tookMs;
  }

  /** By the last whole window. Nothing is known before Baton has sent a batch. */
  Optional<String> tooFast() {
    roll();
    return tooFast;
  }

  private void roll() {
    long elapsedMs = clock.getAsLong() - sinceMs;
    if (elapsedMs < WINDOW_MS) {
      return;
    }
    double tripMs = (double) appendsMs / Math.max(appends, 1);
    tooFast =
        batches.entrySet().stream()
            .max(Map.Entry.comparingByValue())
            .filter(it -> it.getValue() * tripMs > MAX_SHARE * elapsedMs)
            .map(
                it ->
                    "%s gets about %d batches a second, and Kafka takes %d ms for one"
                        .formatted(
                            it.getKey(), it.getValue() * 1000L / elapsedMs, Math.round(tripMs)));
    batches.clear();
    appends = 0;
    appendsMs = 0;
    sinceMs += elapsedMs;
  }
}
