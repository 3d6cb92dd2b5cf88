package dev.baton.sim.world;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.AbstractExecutorService;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Delayed;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One of the Kafka port's event loops. It freezes and stops with its process's protocol loop. */
final class PortLoop extends AbstractExecutorService implements ScheduledExecutorService {
  private static final int MAX_WAKE_UP_MICROS = 200;

  private final Loop process;
  private final Timeline timeline;
  private final Dice dice;
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final @Nullable Executor thread;
  private boolean awake;

  /** Without a thread of some {@link Hardware}, its tasks take no time. */
  PortLoop(Loop process, Timeline timeline, Dice dice, @Nullable Executor thread) {
    this.thread = thread;
    this.process = process;
    this.timeline = timeline;
    this.dice = dice;
  }

  @Override
  public void execute(Runnable task) {
    if (thread != null) {
      runOnThread(task);
      return;
    }
    tasks.add(task);
    if (!awake) {
      awake = true;
      timeline.afterMicros(dice.nextInt(MAX_WAKE_UP_MICROS), () -> process.run(this::takeTurn));
    }
  }

  /** Runs it at once, as the port's start waits for the result, and there is only one thread. */
  @Override
  public <T> Future<T> submit(Callable<T> work) {
    var task = new FutureTask<>(work);
    task.run();
    return task;
  }

  @Override
  public ScheduledFuture<?> schedule(Runnable task, long delay, TimeUnit unit) {
    return scheduleWithFixedDelay(task, delay, 0, unit);
  }

  @Override
  public ScheduledFuture<?> scheduleWithFixedDelay(
      Runnable task, long firstDelay, long delay, TimeUnit unit) {
    var timer = new Timer(task, unit.toMicros(delay));
    timer.set(unit.toMicros(Math.max(firstDelay, 0)));
    return timer;
  }

  @Override
  public ScheduledFuture<?> scheduleAtFixedRate(
      Runnable task, long firstDelay, long period, TimeUnit unit) {
    return scheduleWithFixedDelay(task, firstDelay, period, unit);
  }

  @Override
  public <V> ScheduledFuture<V> schedule(Callable<V> work, long delay, TimeUnit unit) {
    throw new UnsupportedOperationException("nothing can wait for a result in simulated time");
  }

  @Override
  public void shutdown() {
    process.stop();
  }

  @Override
  public List<Runnable> shutdownNow() {
    shutdown();
    return List.copyOf(tasks);
  }

  @Override
  public boolean isShutdown() {
    return process.isStopped();
  }

  @Override
  public boolean isTerminated() {
    return isShutdown();
  }

  @Override
  public boolean awaitTermination(long timeout, TimeUnit unit) {
    return isShutdown();
  }

  private void runOnThread(Runnable task) {
    if (thread == null) {
      process.run(task);
    } else {
      thread.execute(() -> process.runHere(task));
    }
  }

  private void takeTurn() {
    while (!tasks.isEmpty() && !isShutdown()) {
      timeline.countStep();
      tasks.remove().run();
    }
    awake = false;
  }

  private final class Timer extends CompletableFuture<Void> implements ScheduledFuture<Void> {
    private final Runnable task;
    private final long periodMicros;
    private long dueMicros;

    Timer(Runnable task, long periodMicros) {
      this.task = task;
      this.periodMicros = periodMicros;
    }

    void set(long delayMicros) {
      dueMicros = timeline.nowMicros() + delayMicros;
      timeline.afterMicros(delayMicros, () -> runOnThread(this::fire));
    }

    @Override
    public long getDelay(TimeUnit unit) {
      return unit.convert(dueMicros - timeline.nowMicros(), MICROSECONDS);
    }

    @Override
    public int compareTo(Delayed other) {
      return Long.compare(getDelay(MICROSECONDS), other.getDelay(MICROSECONDS));
    }

    private void fire() {
      if (!isCancelled()) {
        task.run();
        if (periodMicros > 0) {
          set(periodMicros);
        }
      }
    }
  }
}
