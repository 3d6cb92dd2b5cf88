package dev.baton.sim.hardware;

import dev.baton.sim.world.Hardware;
import dev.baton.sim.world.Timeline;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;

/**
 * An event loop that takes its turns as the server's does: sockets, then rounds of tasks, then what
 * was left for the turn's end. While it is busy it does so at most once a millisecond. A task takes
 * effect as it starts, and the next waits until its cost is paid.
 */
final class LoopThread implements Hardware.EventThread {
  private static final int TASK_ROUNDS = 4;

  /** Before it sleeps, a loop does the tasks that its turn's end has made. */
  private static final int ROUNDS_PER_TURN = 2 * TASK_ROUNDS + 1;

  private static final long BEAT_MICROS = 1_000;

  /** Netty reads a socket 16 times in a turn, with up to 64 KiB each. */
  private static final long SOCKET_BYTES_PER_TURN = 1 << 20;

  /** Smaller costs add up before they are paid, which saves events. */
  private static final double SLICE_MICROS = 250;

  private record Unread(long bytes, Runnable read) {}

  final Meter meter;
  private final Timeline timeline;
  private final NodeProcess process;
  private final Map<Integer, Queue<Unread>> sockets = new LinkedHashMap<>();
  private final Queue<Runnable> afterTurn = new ArrayDeque<>();
  private final Runnable beginTurn = this::beginTurn;
  private Queue<Runnable> tasks = new ArrayDeque<>();
  private Queue<Runnable> spare = new ArrayDeque<>();
  private Amounts owed = new Amounts();
  private boolean awake;
  private long turnAtMicros = -BEAT_MICROS;
  private int round;
  private int leftInRound;
  private double cpuMicros;
  private long occupiedMicros;

  LoopThread(Timeline timeline, NodeProcess process, Meter meter) {
    this.timeline = timeline;
    this.process = process;
    this.meter = meter;
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    wake();
  }

  @Override
  public void afterTurn(Runnable task) {
    afterTurn.add(task);
    wake();
  }

  @Override
  public long cpuMicros() {
    return (long) cpuMicros;
  }

  @Override
  public long occupiedMicros() {
    return occupiedMicros;
  }

  /** Once the loop gets to these bytes of a peer, {@code read} gives it the task for them. */
  void onSocket(int peer, long bytes, Runnable read) {
    sockets.computeIfAbsent(peer, _ -> new ArrayDeque<>()).add(new Unread(bytes, read));
    wake();
  }

  void charge(Purpose purpose, double micros) {
    owed.add(purpose, micros);
  }

  private void wake() {
    if (!awake && process.isAlive()) {
      awake = true;
      timeline.afterMicros(
          Math.max(0, turnAtMicros + BEAT_MICROS - timeline.nowMicros()), beginTurn);
    }
  }

  private void beginTurn() {
    turnAtMicros = timeline.nowMicros();
    if (!sockets.isEmpty()) {
      Queue<Runnable> earlier = tasks;
      tasks = spare;
      sockets.values().removeIf(LoopThread::readSome);
      spare = earlier;
      while (!earlier.isEmpty()) {
        tasks.add(earlier.remove());
      }
    }
    round = 0;
    leftInRound = tasks.size();
    goOn();
  }

  /** Returns whether that was all. */
  private static boolean readSome(Queue<Unread> socket) {
    for (long bytes = 0; bytes < SOCKET_BYTES_PER_TURN && !socket.isEmpty(); ) {
      bytes += socket.element().bytes;
      socket.remove().read.run();
    }
    return socket.isEmpty();
  }

  private void goOn() {
    while (process.isAlive()) {
      if (owed.total() >= SLICE_MICROS) {
        pay();
        return;
      } else if (leftInRound > 0) {
        leftInRound--;
        process.run(this, queueOfRound().remove());
      } else if (++round < ROUNDS_PER_TURN) {
        leftInRound = queueOfRound().size();
      } else {
        awake = false;
        if (!(tasks.isEmpty() && afterTurn.isEmpty() && sockets.isEmpty())) {
          wake();
        }
        return;
      }
    }
  }

  private Queue<Runnable> queueOfRound() {
    return round == TASK_ROUNDS ? afterTurn : tasks;
  }

  private void pay() {
    Amounts due = owed;
    owed = new Amounts();
    long fromMicros = timeline.nowMicros();
    process.compute(
        this,
        due,
        () -> {
          long tookMicros = timeline.nowMicros() - fromMicros;
          cpuMicros += due.total();
          occupiedMicros += tookMicros;
          meter.count(due, (double) tookMicros);
          goOn();
        });
  }
}
