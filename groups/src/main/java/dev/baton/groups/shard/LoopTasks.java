package dev.baton.groups.shard;

import dev.baton.core.port.Scheduler;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorTimer;

/** Kafka's timers, run on the protocol loop. */
final class LoopTasks implements CoordinatorTimer<CoordinatorRecord> {
  /** Every heartbeat puts a session's end off, so its timer is set again only once it has fired. */
  final class Task implements Runnable {
    final String key;
    TimeoutOperation<CoordinatorRecord> operation;
    long startedMs;
    long delayMs;
    long dueMs;
    long firesAtMs;
    Scheduler.Timer timer;

    Task(String key, long delayMs, TimeoutOperation<CoordinatorRecord> operation) {
      this.key = key;
      this.delayMs = delayMs;
      this.operation = operation;
      startedMs = scheduler.nowMs();
      dueMs = startedMs + delayMs;
      firesAtMs = dueMs;
      timer = scheduler.after(delayMs, this);
    }

    void setTimer(long inMs) {
      dueMs = scheduler.nowMs() + inMs;
      firesAtMs = dueMs;
      timer = scheduler.after(inMs, this);
    }

    @Override
    public void run() {
      if (dueMs > firesAtMs) {
        setTimer(Math.max(0, dueMs - scheduler.nowMs()));
      } else {
        cancel(key);
        runner.accept(this);
      }
    }
  }

  private final Scheduler scheduler;
  private final Consumer<Task> runner;
  private long keyChars;
  private final Map<String, Task> pending = new HashMap<>();
  private Consumer<String> startListener = _ -> {};

  LoopTasks(Scheduler scheduler, Consumer<Task> runner) {
    this.scheduler = scheduler;
    this.runner = runner;
  }

  /** Kafka retries when a write fails. Here that ends the term, and the next starts its own. */
  @Override
  public void schedule(
      String key,
      long delay,
      TimeUnit unit,
      boolean retry,
      TimeoutOperation<CoordinatorRecord> operation) {
    long delayMs = Math.max(0, unit.toMillis(delay));
    long nowMs = scheduler.nowMs();
    long dueMs = nowMs + delayMs;
    Task task = pending.get(key);
    if (task != null && task.firesAtMs <= dueMs) {
      task.operation = operation;
      task.startedMs = nowMs;
      task.delayMs = delayMs;
      task.dueMs = dueMs;
    } else {
      cancel(key);
      pending.put(key, new Task(key, delayMs, operation));
      keyChars += key.length();
    }
    startListener.accept(key);
  }

  /** The one listener hears of each timer that is set, or started anew. */
  void onStart(Consumer<String> listener) {
    startListener = listener;
  }

  Collection<Task> all() {
    return pending.values();
  }

  /** Brings a timer forward, if there is one, by a function of the time that it has left. */
  void hasten(String key, LongUnaryOperator shorten) {
    Task task = pending.get(key);
    if (task != null) {
      long leftMs = task.dueMs - scheduler.nowMs();
      task.timer.cancel();
      task.setTimer(shorten.applyAsLong(leftMs));
    }
  }

  /** Starts a timer's delay anew, unless there is no such timer. */
  boolean restart(String key) {
    Task task = pending.get(key);
    if (task != null) {
      task.startedMs = scheduler.nowMs();
      task.dueMs = task.startedMs + task.delayMs;
      startListener.accept(key);
    }
    return task != null;
  }

  @Override
  public void schedule(
      String key,
      long delay,
      TimeUnit unit,
      boolean retry,
      long retryBackoff,
      TimeoutOperation<CoordinatorRecord> operation) {
    schedule(key, delay, unit, retry, operation);
  }

  @Override
  public void scheduleIfAbsent(
      String key,
      long delay,
      TimeUnit unit,
      boolean retry,
      TimeoutOperation<CoordinatorRecord> operation) {
    if (!isScheduled(key)) {
      schedule(key, delay, unit, retry, operation);
    }
  }

  @Override
  public boolean isScheduled(String key) {
    return pending.containsKey(key);
  }

  @Override
  public void cancel(String key) {
    Task task = pending.remove(key);
    if (task != null) {
      keyChars -= key.length();
      task.timer.cancel();
    }
  }

  int size() {
    return pending.size();
  }

  long keyChars() {
    return keyChars;
  }

  void cancelAll() {
    keyChars = 0;
    pending.values().forEach(task -> task.timer.cancel());
    pending.clear();
  }
}
