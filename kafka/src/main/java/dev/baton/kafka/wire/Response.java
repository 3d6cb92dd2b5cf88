package dev.baton.kafka.wire;

import dev.baton.kafka.metrics.LoopCounters;

/**
 * An answer that lays itself out. Produce and Fetch do, since Kafka's classes would build and size
 * a tree of objects for every record. It is written on the client's loop, so it must no longer
 * change.
 */
public interface Response {
  /** At least as many as it writes, in any version. */
  int maxBytes();

  void writeTo(ResponseWriter out, short version);

  /**
   * The bytes of records that it adds to its client's use of a quota, or gives back if negative.
   */
  default int quotaBytes() {
    return 0;
  }

  /** For an answer that does not begin with its throttle time. See {@link ThrottledResponse}. */
  default void addThrottleMs(int throttleMs) {}

  /** Notes its errors, and counts what it carries, once it has been written. */
  default void reportTo(LoopCounters counters) {}

  /** Runs on the client's loop, once the response has been written or is no longer wanted. */
  default void release() {}
}
