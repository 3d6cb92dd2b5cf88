package dev.baton.kafka.mirror;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.baton.core.port.Scale;
import dev.baton.core.port.Scheduler;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.LongSupplier;

/** A client loop's timers, on the node's clock. What an action throws halts the node. */
final class LoopScheduler implements Scheduler {
  private final ScheduledExecutorService loop;
  private final Scheduler clock;
  private final Executor protocolLoop;
  private final TaskQueue later;
  private final TimerWheel shortTimers;

  LoopScheduler(
      ScheduledExecutorService loop, Scheduler clock, LongSupplier nanos, Executor protocolLoop) {
    this.loop = loop;
    this.clock = clock;
    this.protocolLoop = protocolLoop;
    this.later = new TaskQueue(loop, actions -> actions.forEach(this::guard));
    this.shortTimers =
        new TimerWheel(
            nanos,
            (delayNanos, action) -> {
              var _ = loop.schedule(action, delayNanos, NANOSECONDS);
            },
            this::guard);
  }

  @Override
  public long nowMs() {
    return clock.nowMs();
  }

  @Override
  public long lostMs() {
    return clock.lostMs();
  }

  @Override
  public long wallClockMs() {
    return clock.wallClockMs();
  }

  @Override
  public Scale scale() {
    return clock.scale();
  }

  @Override
  public Timer after(long delayMs, Runnable action) {
    if (delayMs > 0 && delayMs <= TimerWheel.MAX_DELAY_MS) {
      return shortTimers.after(delayMs, action);
    }
    var scheduled = loop.schedule(() -> guard(action), delayMs, MILLISECONDS);
    return () -> scheduled.cancel(false);
  }

  @Override
  public void soon(Runnable action) {
    later.execute(action);
  }

  void fromAnyThread(Runnable action) {
    loop.execute(() -> guard(action));
  }

  /** Runs the action here and now. Only the protocol loop treats a failure as fatal. */
  void guard(Runnable action) {
    try {
      action.run();
    } catch (RuntimeException | Error failure) {
      if (!loop.isShutdown()) {
        TaskQueue.offer(
            protocolLoop,
            () -> {
              throw failure;
            });
      }
    }
  }
}
