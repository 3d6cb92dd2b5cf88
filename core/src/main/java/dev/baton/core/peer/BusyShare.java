package dev.baton.core.peer;

import java.util.ArrayDeque;
import java.util.Deque;

/** The share of recent time in which this node's protocol loop has had a CPU and used it. */
final class BusyShare {
  /** Longer than most pauses, yet a node that has lost its CPU says so within two of its turns. */
  private static final long WINDOW_MS = 350;

  private record Reading(long atMs, long cpuMs) {}

  private final Deque<Reading> readings = new ArrayDeque<>();

  int percent(long nowMs, long cpuMs) {
    readings.addLast(new Reading(nowMs, cpuMs));
    Reading from = readings.removeFirst();
    while (!readings.isEmpty() && nowMs - readings.getFirst().atMs() >= WINDOW_MS) {
      from = readings.removeFirst();
    }
    readings.addFirst(from);
    return Math.clamp(100 * (cpuMs - from.cpuMs()) / Math.max(nowMs - from.atMs(), 1), 0, 100);
  }
}
