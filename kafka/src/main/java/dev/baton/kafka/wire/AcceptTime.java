package dev.baton.kafka.wire;

import dev.baton.groups.request.Moment;
import java.util.function.LongSupplier;

/**
 * Stamps each socket as the port accepts it. The fence against late commits needs connections' ages
 * in their true order, which is lost once they are spread over the client loops.
 */
final class AcceptTime {
  /** The kernel's clock is coarse, and a stamp that is too early gets a commit refused. */
  private static final long LEAST_WAIT_MS = 50;

  private final LongSupplier nowMs;
  private long lastMs = Long.MIN_VALUE;
  private long accepted;

  /** The clock is the node's monotonic one. */
  AcceptTime(LongSupplier nowMs) {
    this.nowMs = nowMs;
  }

  /** A socket that has waited at the port may have had a request all that time. */
  Moment next(long waitedMs) {
    long ms = nowMs.getAsLong() - (waitedMs < LEAST_WAIT_MS ? 0 : waitedMs);
    lastMs = Math.max(lastMs, ms);
    return new Moment(lastMs, ++accepted);
  }
}
