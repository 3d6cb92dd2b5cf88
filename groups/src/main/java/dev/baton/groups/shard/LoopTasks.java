package dev.baton.groups.shard;

import dev.baton.core.port.Scheduler;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.kafka.coordinator.common.runtime.CoordinatorExecutor;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorResult;
import org.apache.kafka.coordinator.common.runtime.CoordinatorTimer;

/**
 * Kafka's timers and background tasks, run on the protocol loop. The only background task resolves
 * regular expressions, in time linear in the topic names.
 */
final class LoopTasks
    implements CoordinatorTimer<CoordinatorRecord>, CoordinatorExecutor<CoordinatorRecord> {
  /** Every heartbeat puts a session's end off, so its timer is set again only once it has fired. */
  private final class Task implements Runnable {
    final String key;
    TimeoutOperation<CoordinatorRecord> operation;
    long delayMs;
    long dueMs;
    long firesAtMs;
    Scheduler.Timer timer;

    Task(String key, long delayMs, TimeoutOperation<CoordinatorRecord> operation) {
      this.key = key;
      this.delayMs = delayMs;
      this.operation = operation;
      dueMs = scheduler.nowMs() + delayMs;
      firesAtMs = dueMs;
      timer = scheduler.after(delayMs, this);
    }

    @Override
    public void run() {
      if (dueMs > firesAtMs) {
        firesAtMs = dueMs;
        timer = scheduler.after(Math.max(0, dueMs - scheduler.nowMs()), this);
      } else {
        pending.remove(key);
        runner.accept(operation);
      }
    }
  }

  private final Scheduler scheduler;
  private final Consumer<TimeoutOperation<CoordinatorRecord>> runner;
  private final Map<String, Task> pending = new HashMap<>();

  LoopTasks(Scheduler scheduler, Consumer<TimeoutOperation<CoordinatorRecord>> runner) {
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
    long delayMs = unit.toMillis(delay);
    long dueMs = scheduler.nowMs() + delayMs;
    Task task = pending.get(key);
    if (task != null && task.firesAtMs <= dueMs) {
      task.operation = operation;
      task.delayMs = delayMs;
      task.dueMs = dueMs;
    } else {
      cancel(key);
      pending.put(key, new Task(key, delayMs, operation));
    }
  }

  /** Starts a timer's delay anew, unless there is no such timer. */
  boolean restart(String key) {
    Task task = pending.get(key);
    if (task != null) {
      task.dueMs = scheduler.nowMs() + task.delayMs;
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
  public <R> boolean schedule(
      String key, TaskRunnable<R> task, TaskOperation<CoordinatorRecord, R> operation) {
    if (isScheduled(key)) {
      return false;
    }
    schedule(key, 0, TimeUnit.MILLISECONDS, false, () -> run(task, operation));
    return true;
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
      task.timer.cancel();
    }
  }

  int size() {
    return pending.size();
  }

  void cancelAll() {
    pending.values().forEach(task -> task.timer.cancel());
    pending.clear();
  }

  private static <R> CoordinatorResult<Void, CoordinatorRecord> run(
      TaskRunnable<R> task, TaskOperation<CoordinatorRecord, R> operation) {
    R result;
    try {
      result = task.run();
    } catch (Throwable failure) {
      return operation.onComplete(null, failure);
    }
    return operation.onComplete(result, null);
  }
}
