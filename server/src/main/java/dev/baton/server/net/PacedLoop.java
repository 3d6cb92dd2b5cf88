package dev.baton.server.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.SingleThreadIoEventLoop;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * An event loop that, while it is busy, takes its turns at a steady beat.
 *
 * <p>A loop that wakes for every event handles one at a time, and pays for each with a wake-up, a
 * send to every peer and a sync. On a beat, all that has arrived shares those, and no other thread
 * has to wake it. A loop with little to gather, such as one that serves a single client in
 * lockstep, does not wait.
 */
public class PacedLoop extends SingleThreadIoEventLoop {
  /** Tasks lead to others, such as a flush and then a send, which should not wait for a beat. */
  private static final int TASK_ROUNDS_PER_TURN = 4;

  private static final long SAMPLE_NANOS = MILLISECONDS.toNanos(100);
  private static final int EVENTS_PER_SAMPLE_TO_START = 200;
  private static final int EVENTS_PER_SAMPLE_TO_GO_ON = 120;
  private static final int SAMPLES_BETWEEN_ATTEMPTS = 10;

  private final IoHandlerContext polling = new Polling();
  private final Beat beat = new Beat();
  private final AtomicLong longestTurnNanos = new AtomicLong();
  private long beatNanos = System.nanoTime();
  private long sampleNanos = beatNanos;

  /** When this turn's tasks began, less the time that its sockets took. */
  private long turnNanos = beatNanos;

  private long socketNanos;
  private long occupiedNanos;
  private int events;
  private int samplesUntilAttempt;
  private int samplesKept;
  private boolean pacing;

  PacedLoop(@Nullable IoEventLoopGroup parent, Executor thread) {
    super(parent, thread, Sockets.ioHandlers());
  }

  /** The longest that sockets have had to wait for this loop since the last call. */
  public long takeLongestTurnNanos() {
    return longestTurnNanos.getAndSet(0);
  }

  /** For the loop itself. Starts or keeps up the beat, for the next two samples. */
  public void keepBeat() {
    samplesKept = 2;
  }

  /** For the loop itself. Counts towards a beat what another loop has read for it. */
  public void countEvent() {
    events++;
  }

  /** For the loop itself. The time that its finished turns have taken. */
  protected long occupiedNanos() {
    return occupiedNanos;
  }

  /**
   * Runs what is queued or due, and little more. A limit in time would either let a stream of tasks
   * keep the sockets waiting, or let busy sockets keep heartbeats and finished syncs waiting.
   */
  @Override
  protected boolean runAllTasks(long unusedTimeoutNanos) {
    return runScheduledAndExecutorTasks(TASK_ROUNDS_PER_TURN);
  }

  @Override
  protected int runIo() {
    for (int round = 0; pacing && round < TASK_ROUNDS_PER_TURN && hasTasks(); round++) {
      runScheduledAndExecutorTasks(1);
    }
    long nowNanos = System.nanoTime();
    occupiedNanos += nowNanos - turnNanos;
    if (nowNanos - turnNanos > longestTurnNanos.get()) {
      longestTurnNanos.set(nowNanos - turnNanos);
    }
    long sleepNanos = pacing ? beatNanos + beat.nanos() - nowNanos : 0;
    LockSupport.parkNanos(sleepNanos);
    beatNanos = System.nanoTime();
    if (sleepNanos > 0) {
      beat.onWoken(beatNanos - nowNanos - sleepNanos);
    }
    if (beatNanos - sampleNanos >= SAMPLE_NANOS) {
      reconsider();
    }
    socketNanos = 0;
    int handled = ioHandler().run(polling);
    turnNanos = System.nanoTime() - socketNanos;
    events += handled;
    return handled;
  }

  private void reconsider() {
    if (samplesKept > 0) {
      samplesKept--;
      pacing = true;
    } else if (pacing && events < EVENTS_PER_SAMPLE_TO_GO_ON) {
      pacing = false;
      samplesUntilAttempt = SAMPLES_BETWEEN_ATTEMPTS;
    } else if (samplesUntilAttempt > 0) {
      samplesUntilAttempt--;
    } else if (events >= EVENTS_PER_SAMPLE_TO_START) {
      pacing = true;
    }
    events = 0;
    sampleNanos = beatNanos;
  }

  /** As Netty's own, but a loop that has slept until its beat does not sleep again. */
  private final class Polling implements IoHandlerContext {
    @Override
    public boolean canBlock() {
      return !pacing && !hasTasks() && !hasScheduledTasks();
    }

    @Override
    public long delayNanos(long currentTimeNanos) {
      return PacedLoop.this.delayNanos(currentTimeNanos);
    }

    @Override
    public long deadlineNanos() {
      return PacedLoop.this.deadlineNanos();
    }

    @Override
    public boolean shouldReportActiveIoTime() {
      return true;
    }

    @Override
    public void reportActiveIoTime(long activeNanos) {
      socketNanos = activeNanos;
    }
  }
}
