package dev.baton.sim.world;

import dev.baton.core.port.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/** The protocol loop of one process. It can be frozen, and once stopped it runs nothing more. */
final class Loop implements Scheduler {
  private static final int MAX_TIMER_LATENESS_MICROS = 500;

  private static final class Task implements Timer, Runnable {
    private final Runnable action;
    private boolean cancelled;

    Task(Runnable action) {
      this.action = action;
    }

    @Override
    public void cancel() {
      cancelled = true;
    }

    @Override
    public void run() {
      if (!cancelled) {
        action.run();
      }
    }
  }

  private final int node;
  private final Timeline timeline;
  private final Dice dice;
  private final LongSupplier wallClockMs;
  private final List<Runnable> backlog = new ArrayList<>();
  private final long originMicros;
  private Executor wrapper = Runnable::run;
  private boolean paused;
  private boolean descheduled;
  private boolean stopped;
  private boolean working;
  private long cpuMs;

  Loop(int node, Timeline timeline, Dice dice, LongSupplier wallClockMs) {
    this.node = node;
    this.timeline = timeline;
    this.dice = dice;
    this.wallClockMs = wallClockMs;
    originMicros = (dice.nextBoolean() ? 0 : dice.nextLong(1L << 40)) - timeline.nowMicros();
  }

  @Override
  public long nowMs() {
    return (originMicros + timeline.nowMicros()) / 1000;
  }

  @Override
  public long wallClockMs() {
    return wallClockMs.getAsLong();
  }

  @Override
  public long cpuMs() {
    return cpuMs;
  }

  @Override
  public Timer after(long delayMs, Runnable action) {
    var task = new Task(action);
    long delayMicros = Math.clamp(delayMs, 0, Integer.MAX_VALUE) * 1000L;
    timeline.afterMicros(delayMicros + dice.nextInt(MAX_TIMER_LATENESS_MICROS), () -> run(task));
    return task;
  }

  @Override
  public void soon(Runnable action) {
    timeline.afterMicros(0, () -> run(action));
  }

  /** Runs the action now, or when the pause ends. */
  void run(Runnable action) {
    if (stopped) {
      return;
    }
    if (paused || descheduled || working) {
      backlog.add(action);
      return;
    }
    try {
      wrapper.execute(action);
    } catch (RuntimeException | StackOverflowError e) {
      throw new Violation("NoException", "node " + node + " threw " + e, e);
    }
  }

  void wrapTasks(Executor wrapper) {
    this.wrapper = wrapper;
  }

  boolean isPaused() {
    return paused;
  }

  void pause() {
    paused = true;
  }

  void resume() {
    paused = false;
    catchUp();
  }

  /** Takes the CPU away or gives it back, whether or not the loop is paused as well. */
  void setDescheduled(boolean descheduled) {
    this.descheduled = descheduled;
    if (!descheduled && !backlog.isEmpty()) {
      catchUp();
    }
  }

  /** Spends that long on the CPU, in which all else waits. Tasks themselves take no time. */
  void work(long ms, Runnable done) {
    working = true;
    timeline.afterMs(
        ms,
        () -> {
          working = false;
          cpuMs += ms;
          catchUp();
          done.run();
        });
  }

  /** A woken loop may see its timers before its sockets, or after them. */
  private void catchUp() {
    boolean timersFirst = dice.nextBoolean();
    List<Runnable> due = List.copyOf(backlog);
    backlog.clear();
    due.stream().filter(action -> action instanceof Task == timersFirst).forEach(this::run);
    due.stream().filter(action -> action instanceof Task != timersFirst).forEach(this::run);
  }

  boolean isStopped() {
    return stopped;
  }

  void stop() {
    stopped = true;
    backlog.clear();
  }
}
