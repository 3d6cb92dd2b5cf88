package dev.baton.core.peer;

import static dev.baton.core.peer.Peers.HEARTBEAT_MS;

import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.NodeState;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * How late this node's heartbeats are, and how much of a CPU its protocol loop uses. Together they
 * tell a busy loop from one that waits for a CPU.
 */
final class LoopLoad {
  private static final int BEATS_IN_LAG = 4;

  /** Longer than most pauses, yet a node that has lost its CPU says so within two of its turns. */
  private static final long BUSY_WINDOW_MS = 350;

  private record Reading(long atMs, long cpuMs, long occupiedMs) {}

  private final Deque<Reading> readings = new ArrayDeque<>();

  private long beatDueMs;
  private long behindMs;

  /** A moving average, in which one pause of the collector or the process counts for little. */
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

  /** Sets the lag, and the shares of recent time in which the loop has run and has had work. */
  NodeState.Builder describe(NodeState.Builder state, Scheduler loop) {
    long nowMs = loop.nowMs();
    var to = new Reading(nowMs, loop.cpuMs(), loop.occupiedMs());
    readings.addLast(to);
    Reading from = readings.removeFirst();
    while (!readings.isEmpty() && nowMs - readings.getFirst().atMs() >= BUSY_WINDOW_MS) {
      from = readings.removeFirst();
    }
    readings.addFirst(from);
    long spanMs = Math.max(nowMs - from.atMs(), 1);
    return state
        .setLagMs((int) lagMs)
        .setBusyPercent(Math.clamp(100 * (to.cpuMs() - from.cpuMs()) / spanMs, 0, 100))
        .setOccupiedPercent(
            Math.clamp(Math.ceilDiv(100 * (to.occupiedMs() - from.occupiedMs()), spanMs), 0, 100));
  }
}
