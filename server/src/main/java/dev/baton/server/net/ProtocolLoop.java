package dev.baton.server.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.baton.core.port.DataThreads;
import dev.baton.core.port.Scheduler;
import dev.baton.kafka.socket.BootClock;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.ThreadPerTaskExecutor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * The thread that runs a node's core. One turn handles the sockets that are ready, then tasks and
 * timers, then the actions given to {@link #soon}.
 *
 * <p>Netty logs what a task throws and carries on, which would leave the core running on broken
 * state. Here it is fatal instead. Channel handlers must call the core through {@link #guard}.
 */
public final class ProtocolLoop extends PacedLoop implements Scheduler {
  private final long originNanos = BootClock.nanos();
  private final AtomicLong lostMs = new AtomicLong();
  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private final Queue<Runnable> afterTurn = new ArrayDeque<>();

  private final Consumer<Throwable> fatal;

  /** Negative until the present task asks. */
  private long taskMs = -1;

  public ProtocolLoop(Consumer<Throwable> fatal) {
    super(
        null, new ThreadPerTaskExecutor(new DefaultThreadFactory("protocol", /* daemon= */ true)));

    this.fatal = fatal;
  }

  /** So many threads with this one. The others end with it. */
  public DataThreads startDataThreads(int count) {
    var started = new ForkedThreads(count);
    terminationFuture().addListener(_ -> started.close());
    return started;
  }

  /** Runs the action here and now. Anything that it throws is fatal. */
  public void guard(Runnable action) {
    taskMs = -1;
    try {
      action.run();
    } catch (Throwable failure) {
      fail(failure);
    }
  }

  /** Ends the node. Once the loop is shutting down, failures are to be expected and are ignored. */
  public void fail(Throwable failure) {
    if (!isShuttingDown()) {
      fatal.accept(failure);
    }
  }

  @Override
  public void execute(Runnable task) {
    super.execute(() -> guard(task));
  }

  @Override
  public void lazyExecute(Runnable task) {
    super.lazyExecute(() -> guard(task));
  }

  @Override
  public long nowMs() {
    return (BootClock.nanos() - originNanos) / 1_000_000;
  }

  @Override
  public long taskMs() {
    if (taskMs < 0) {
      taskMs = nowMs();
    }
    return taskMs;
  }

  @Override
  public Boot boot() {
    try {
      String id = Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip();
      return new Boot(UUID.fromString(id).getLeastSignificantBits(), originNanos / 1_000_000);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  @Override
  public long lostMs() {
    return lostMs.get();
  }

  @Override
  public void addLostTime(long ms) {
    lostMs.addAndGet(ms);
  }

  @Override
  public long wallClockMs() {
    return System.currentTimeMillis();
  }

  @Override
  public long cpuMs() {
    return threads.getCurrentThreadCpuTime() / 1_000_000;
  }

  @Override
  public long occupiedMs() {
    return occupiedNanos() / 1_000_000;
  }

  @Override
  public Timer after(long delayMs, Runnable action) {
    var scheduled = schedule(() -> guard(action), delayMs, MILLISECONDS);
    return () -> scheduled.cancel(false);
  }

  @Override
  public void soon(Runnable action) {
    afterTurn.add(action);
  }

  /** What these actions add waits a turn, so work done in slices cannot starve the sockets. */
  @Override
  protected void afterRunningAllTasks() {
    for (int due = afterTurn.size(); due > 0; due--) {
      guard(afterTurn.remove());
    }
    super.afterRunningAllTasks();
  }

  /** Netty asks this before it sleeps. */
  @Override
  protected boolean hasTasks() {
    return !afterTurn.isEmpty() || super.hasTasks();
  }
}
