package dev.baton.core.peer;

import static dev.baton.core.peer.Peers.HEARTBEAT_MS;

/** How late this node's heartbeats are, which shows whether it is short of CPU. */
final class HeartbeatLag {
  private static final int BEATS_IN_LAG = 4;

  private long beatDueMs;
  private long behindMs;
  private double lagMs;
  private long sampledAtMs;
  private int samplesSinceBeat;

  void start(long nowMs) {
    beatDueMs = nowMs;
    sampledAtMs = nowMs;
  }

  /**
   * Gives the beats missed. Lateness adds up, and a rest that it stretched would pass for silence.
   */
  int onBeat(long nowMs) {
    long lateMs = Math.max(0, nowMs - beatDueMs);
    beatDueMs = nowMs + HEARTBEAT_MS;
    // A pause that has been counted already must not count twice.
    if (samplesSinceBeat == 0 || nowMs - sampledAtMs >= HEARTBEAT_MS) {
      sample(nowMs);
    }
    sampledAtMs = nowMs;
    samplesSinceBeat = 0;
    behindMs += lateMs;
    int missed = (int) (behindMs / HEARTBEAT_MS);
    behindMs %= HEARTBEAT_MS;
    return missed;
  }

  /**
   * A starved loop can take seconds for one turn, and reaches no beat in it. So the lag is also
   * taken in passing, if a beat is well overdue. Returns whether it was.
   */
  boolean sampleIfOverdue(long nowMs) {
    if (nowMs - sampledAtMs < HEARTBEAT_MS + HEARTBEAT_MS / 2) {
      return false;
    }
    sample(nowMs);
    sampledAtMs = nowMs;
    samplesSinceBeat++;
    return true;
  }

  /** Whether one turn has outlasted two long pauses, where a collector or a busy host makes one. */
  boolean isStuckInATurn() {
    return samplesSinceBeat > 1;
  }

  private void sample(long nowMs) {
    lagMs +=
        (Math.clamp(nowMs - sampledAtMs - HEARTBEAT_MS, 0, HEARTBEAT_MS) - lagMs) / BEATS_IN_LAG;
  }

  /** A moving average, in which one pause of the collector or the process counts for little. */
  int lagMs() {
    return (int) lagMs;
  }
}
