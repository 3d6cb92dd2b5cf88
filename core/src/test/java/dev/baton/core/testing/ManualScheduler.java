package dev.baton.core.testing;

import dev.baton.core.port.Scheduler;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;

/** Time that passes only when a test says so. */
public final class ManualScheduler implements Scheduler {
  private record Task(long atMs, long order, Runnable action) {}

  private final Queue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::atMs).thenComparingLong(Task::order));
  private long nowMs;
  private long lostMs;
  private long lastOrder;

  public void runFor(long durationMs) {
    long endMs = nowMs + durationMs;
    while (!tasks.isEmpty() && tasks.element().atMs() <= endMs) {
      Task task = tasks.remove();
      nowMs = Math.max(nowMs, task.atMs());
      task.action().run();
    }
    nowMs = endMs;
  }

  /** Lets time pass within one turn of the loop, so that no task runs. */
  public void stall(long durationMs) {
    nowMs += durationMs;
  }

  @Override
  public long nowMs() {
    return nowMs;
  }

  @Override
  public long lostMs() {
    return lostMs;
  }

  @Override
  public void addLostTime(long ms) {
    lostMs += ms;
  }

  @Override
  public long wallClockMs() {
    return nowMs;
  }

  @Override
  public Timer after(long delayMs, Runnable action) {
    var task = new Task(nowMs + delayMs, ++lastOrder, action);
    tasks.add(task);
    return () -> tasks.remove(task);
  }

  @Override
  public void soon(Runnable action) {
    after(0, action);
  }
}
