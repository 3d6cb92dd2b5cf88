package dev.baton.kafka.wire;

import dev.baton.groups.request.Moment;
import java.util.function.LongSupplier;

/**
 * Stamps each socket as the port accepts it. The fence against late commits needs connections' ages
 * in their true order, which is lost once they are spread over the client loops.
 */
final class AcceptTime {
  private final LongSupplier nowMs;
  private long accepted;

  /** The clock is the node's monotonic one. */
  AcceptTime(LongSupplier nowMs) {
    this.nowMs = nowMs;
  }

  Moment next() {
    return new Moment(nowMs.getAsLong(), ++accepted);
  }
}
