package dev.baton.core.peer;

import static dev.baton.core.peer.Peers.HEARTBEAT_MS;

/** How late this node's heartbeats are, which shows whether it is short of CPU. */
final class Lateness {
  private static final int BEATS_IN_LAG = 4;

  private long beatDueMs;
  private long behindMs;
  private double lagMs;

  void start(long nowMs) {
    beatDueMs = nowMs;
  }

  /**
   * Gives the beats missed. Lateness adds up, and a rest that it stretched would pass for silence.
   */
  int onBeat(long nowMs) {
    long lateMs = Math.max(0, nowMs - beatDueMs);
    beatDueMs = nowMs + HEARTBEAT_MS;
    lagMs += (Math.min(lateMs, HEARTBEAT_MS) - lagMs) / BEATS_IN_LAG;
    behindMs += lateMs;
    int missed = (int) (behindMs / HEARTBEAT_MS);
    behindMs %= HEARTBEAT_MS;
    return missed;
  }

  /** A moving average, in which one pause of the collector or the process counts for little. */
  int lagMs() {
    return (int) lagMs;
  }
}
