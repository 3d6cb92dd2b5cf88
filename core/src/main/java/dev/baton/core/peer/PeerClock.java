package dev.baton.core.peer;

import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.Envelope;

/** A peer's wall clock: its last word, carried forward by this node's monotonic time. */
final class PeerClock {
  static final long MINUTE_MS = 60_000;

  private long toldMs;
  private long toldAtMs;

  /** How much later than it has told the peer's time may be. */
  private long spreadMs;

  void onEnvelope(Envelope envelope, long nowMs) {
    boolean exact = envelope.getWallClockMs() != 0;
    toldMs =
        exact
            ? envelope.getWallClockMs()
            : envelope.getNodeState().getWallClockMinutes() * MINUTE_MS;
    toldAtMs = nowMs;
    spreadMs = exact ? 0 : 2 * MINUTE_MS;
  }

  /**
   * It is too low by the time that the envelope took. Earlier builds tell whole minutes or nothing,
   * and are taken to agree with this node as far as they can.
   */
  long aheadMs(Scheduler own) {
    if (toldMs == 0) {
      return 0;
    }
    // Whole milliseconds can overstate the time since by one.
    long leastMs = toldMs + Math.max(own.nowMs() - toldAtMs - 1, 0) - own.wallClockMs();
    return Math.clamp(0, leastMs, leastMs + spreadMs);
  }
}
