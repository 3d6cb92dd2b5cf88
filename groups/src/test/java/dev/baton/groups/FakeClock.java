package dev.baton.groups;

import dev.baton.core.port.Scheduler;
import java.util.Comparator;
import java.util.TreeMap;

/** Time that passes only when a test says so. */
final class FakeClock implements Scheduler {
  private record Slot(long atMs, long order) {}

  private final TreeMap<Slot, Runnable> tasks =
      new TreeMap<>(Comparator.comparingLong(Slot::atMs).thenComparingLong(Slot::order));
  private long nowMs;
  private long order;
  long wallClockStartMs = 1_800_000_000_000L;

  @Override
  public long nowMs() {
    return nowMs;
  }

  @Override
  public long wallClockMs() {
    return wallClockStartMs + nowMs;
  }

  @Override
  public Timer after(long delayMs, Runnable action) {
    var slot = new Slot(nowMs + delayMs, order++);
    tasks.put(slot, action);
    return () -> tasks.remove(slot);
  }

  @Override
  public void soon(Runnable action) {
    after(0, action);
  }

  void advance(long ms) {
    long untilMs = nowMs + ms;
    while (!tasks.isEmpty() && tasks.firstKey().atMs() <= untilMs) {
      var task = tasks.pollFirstEntry();
      nowMs = task.getKey().atMs();
      task.getValue().run();
    }
    nowMs = untilMs;
  }

  int pendingTasks() {
    return tasks.size();
  }
}
