package dev.baton.sim.world;

import dev.baton.core.port.Scale;
import dev.baton.core.port.Scheduler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The protocol loop of one process. It can be frozen, and once stopped it runs nothing more. */
final class Loop implements Scheduler {
  private static final int MAX_TIMER_LATENESS_MICROS = 500;

  /** As the Kafka port's admission does, it gives a loop only so many requests for one turn. */
  private static final int REQUESTS_PER_TURN = 32;

  /** Time passes within a long turn too, so that a loop can notice that its beat is overdue. */
  private static final int SLICE_MICROS = 5_000;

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
  private final Queue<Runnable> requests = new ArrayDeque<>();
  private final long originMicros;
  private final long bootId;
  private Executor wrapper = Runnable::run;
  private boolean paused;
  private boolean descheduled;
  private boolean stopped;
  private boolean working;
  private boolean inTurn;
  private int requestsAwaitingTurn;
  private Cpu cpu = Cpu.BOUNDLESS;
  private Scale scale = Scale.FULL;
  private Hardware.@Nullable Share share;
  private long owedMicros;
  private long cpuMicros;
  private long occupiedMicros;

  Loop(int node, Timeline timeline, Dice dice, LongSupplier wallClockMs, long bootId) {
    this.bootId = bootId;
    this.node = node;
    this.timeline = timeline;
    this.dice = dice;
    this.wallClockMs = wallClockMs;
    originMicros = (dice.nextBoolean() ? 0 : dice.nextLong(1L << 40)) - timeline.nowMicros();
  }

  /** Before it has any task. From now on the hardware decides when tasks run. */
  void runOn(Hardware hardware, Machine machine) {
    scale = hardware.scale();
    share = hardware.startProcess(machine);
  }

  Hardware.@Nullable Share share() {
    return share;
  }

  @Override
  public Scale scale() {
    return scale;
  }

  @Override
  public long nowMs() {
    return (originMicros + timeline.nowMicros()) / 1000;
  }

  @Override
  public Boot boot() {
    return new Boot(bootId, -originMicros / 1000);
  }

  @Override
  public long wallClockMs() {
    return wallClockMs.getAsLong();
  }

  @Override
  public long cpuMs() {
    return (share == null ? cpuMicros : share.protocolLoop().cpuMicros()) / 1000;
  }

  @Override
  public long occupiedMs() {
    return (share == null ? occupiedMicros : share.protocolLoop().occupiedMicros()) / 1000;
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
    if (share != null) {
      share.protocolLoop().afterTurn(() -> runHere(action));
      return;
    }
    // A full loop ends each turn with these, so they wait neither for its sockets nor later timers.
    Runnable task = cpu.stepMicros() > 0 ? new Task(action) : action;
    timeline.afterMicros(0, () -> run(task));
  }

  /** Runs the action now, or when the pause ends. */
  void run(Runnable action) {
    if (share == null) {
      runHere(action);
    } else {
      share.protocolLoop().execute(() -> runHere(action));
    }
  }

  /** The same for a task whose thread has come to it. */
  void runHere(Runnable action) {
    if (stopped) {
      return;
    }
    if (paused || descheduled || working || owedMicros >= SLICE_MICROS) {
      backlog.add(action);
      return;
    }
    try {
      wrapper.execute(action);
    } catch (RuntimeException | StackOverflowError e) {
      throw new Violation("NoException", "node " + node + " threw " + e, e);
    }
    payIfDue();
  }

  /** Runs a client's request, once a loop with a finite CPU has time for it. */
  void admit(Runnable request) {
    Runnable charged =
        () -> {
          charge(1);
          request.run();
        };
    if (!stopped && (!requests.isEmpty() || (working && cpu.stepMicros() > 0))) {
      requests.add(charged);
    } else {
      run(charged);
    }
  }

  void setCpu(Cpu cpu) {
    this.cpu = cpu;
  }

  /** The present task has taken so many steps, for which all else will wait once its turn ends. */
  void charge(int steps) {
    owedMicros += (long) steps * cpu.stepMicros();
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
    if (!descheduled && !(backlog.isEmpty() && requests.isEmpty())) {
      catchUp();
    }
  }

  /** Spends that long on the CPU, in which all else waits. */
  void work(long ms, Runnable done) {
    work(ms * 1000, ms * 1000, done);
  }

  private void work(long micros, long onCpuMicros, Runnable done) {
    working = true;
    timeline.afterMicros(
        micros,
        () -> {
          working = false;
          cpuMicros += onCpuMicros;
          occupiedMicros += micros;
          catchUp();
          done.run();
        });
  }

  private void payIfDue() {
    if (owedMicros > 0 && !inTurn && !working) {
      long micros = owedMicros;
      owedMicros = 0;
      work(micros * 100 / cpu.sharePercent(), micros, () -> {});
    }
  }

  /** A woken loop may see its timers before its sockets, or after them. */
  private void catchUp() {
    boolean timersFirst = dice.nextBoolean();
    List<Runnable> due = List.copyOf(backlog);
    backlog.clear();
    inTurn = true;
    due.stream().filter(action -> action instanceof Task == timersFirst).forEach(this::run);
    due.stream().filter(action -> action instanceof Task != timersFirst).forEach(this::run);
    int admitted = cpu.stepMicros() > 0 ? REQUESTS_PER_TURN : Integer.MAX_VALUE;
    for (; admitted > 0 && !requests.isEmpty() && backlog.isEmpty(); admitted--) {
      run(requests.remove());
    }
    if (cpu.stepMicros() > 0 && requestsAwaitingTurn == 0) {
      for (; admitted > 0 && !requests.isEmpty(); admitted--) {
        admitBehindBacklog(requests.remove());
      }
    }
    inTurn = false;
    payIfDue();
  }

  /** A turn that outlasts its slice still takes its requests, ahead of what comes meanwhile. */
  private void admitBehindBacklog(Runnable request) {
    requestsAwaitingTurn++;
    backlog.add(
        () -> {
          requestsAwaitingTurn--;
          request.run();
        });
  }

  boolean isStopped() {
    return stopped;
  }

  void stop() {
    stopped = true;
    if (share != null) {
      share.release();
    }
    requests.clear();
    backlog.clear();
  }
}
