package dev.baton.bench.client;

import dev.baton.bench.check.PartitionLedger;
import org.jspecify.annotations.Nullable;

/** When one producer sends, and what. Times never depend on how earlier sends went. */
public interface Schedule {
  enum Purpose {
    /** Counts towards the load's rate. */
    TRAFFIC,
    PROBE,
    /** For a backlog, a storm or a past producer. */
    EXTRA
  }

  /** One message to send. It is scheduled unless {@code delayMs} is 0. */
  record Send(
      PartitionLedger partition, String key, int valueBytes, Purpose purpose, long delayMs) {
    public Send after(long otherDelayMs) {
      return new Send(partition, key, valueBytes, purpose, otherDelayMs);
    }
  }

  /** The time from the previous slot to the next. */
  long nextGapNanos();

  /** What to send in the slot that is now due, if anything. */
  @Nullable Send nextSend();

  /** Whether any of its messages are scheduled. */
  default boolean delaysAny() {
    return false;
  }
}
