package dev.baton.core.peer;

import dev.baton.core.port.Scheduler;

/**
 * A peer's wall clock: its last word, carried forward by this node's monotonic time.
 *
 * <p>A hypervisor can stop every clock of its guest. Then only a peer's clock shows the stall, by
 * jumping ahead. One peer is believed, as it may be the only one heard before a stale request is
 * acted on, and a needless stall costs an admin client no more than a retry.
 */
final class PeerClock {
  /** Less is taken for a difference between two envelopes' delays. */
  private static final long LEAST_JUMP_MS = 1_000;

  /** A peer's clock can be set back, so a lead is forgotten after one or two of these. */
  private static final long PERIOD_MS = 10_000;

  private long toldMs;
  private long toldAtMs;

  /** The most that it was ahead of the monotonic time, in this period and the one before. */
  private long leadMs;

  private long earlierLeadMs;
  private long periodStartMs;

  void onTold(long wallClockMs, Scheduler own) {
    long nowMs = own.nowMs();
    long newLeadMs = wallClockMs - nowMs;
    if (toldMs == 0) {
      leadMs = newLeadMs;
      earlierLeadMs = newLeadMs;
    }
    long jumpMs = newLeadMs - Math.max(leadMs, earlierLeadMs);
    if (jumpMs >= LEAST_JUMP_MS) {
      own.addLostTime(jumpMs);
    }
    if (nowMs - periodStartMs >= PERIOD_MS) {
      periodStartMs = nowMs;
      earlierLeadMs = leadMs;
      leadMs = newLeadMs;
    }
    leadMs = Math.max(leadMs, newLeadMs);
    toldMs = wallClockMs;
    toldAtMs = nowMs;
  }

  /** It is too low by the time that the envelope took. */
  long wallClockMs(long ownMs, long nowMs) {
    // Whole milliseconds can overstate the time since by one.
    return toldMs == 0 ? ownMs : toldMs + Math.max(nowMs - toldAtMs - 1, 0);
  }
}
