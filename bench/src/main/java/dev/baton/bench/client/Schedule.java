package dev.baton.bench.client;

import dev.baton.bench.check.PartitionLedger;
import org.jspecify.annotations.Nullable;

/** When one producer sends, and what. Times never depend on how earlier sends went. */
public interface Schedule {
  record Send(PartitionLedger partition, String key, int valueBytes, boolean probe) {}

  /** The time from the previous slot to the next. */
  long nextGapNanos();

  /** What to send in the slot that is now due, if anything. */
  @Nullable Send nextSend();
}
