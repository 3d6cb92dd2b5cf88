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
  private final Scheduler scheduler;
  private final Consumer<TimeoutOperation<CoordinatorRecord>> runner;
  private final Map<String, Scheduler.Timer> pending = new HashMap<>();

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
    Runnable fire =
        () -> {
          pending.remove(key);
          runner.accept(operation);
        };
    Scheduler.Timer replaced = pending.put(key, scheduler.after(unit.toMillis(delay), fire));
    if (replaced != null) {
      replaced.cancel();
    }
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
    Scheduler.Timer timer = pending.remove(key);
    if (timer != null) {
      timer.cancel();
    }
  }

  int size() {
    return pending.size();
  }

  void cancelAll() {
    pending.values().forEach(Scheduler.Timer::cancel);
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
