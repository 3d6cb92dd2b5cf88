package dev.baton.server.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.SingleThreadIoEventLoop;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * An event loop that, while it is busy, takes its turns at a steady beat.
 *
 * <p>A loop that wakes for every event handles one at a time, and pays for each with a wake-up, a
 * send to every peer and a sync. On a beat, all that has arrived shares those. A loop with little
 * to gather, such as one that serves a single client in lockstep, does not wait.
 */
class PacedLoop extends SingleThreadIoEventLoop {
  /** Tasks lead to others, such as a flush and then a send, which should not wait for a beat. */
  private static final int TASK_ROUNDS_PER_TURN = 4;

  private static final long BEAT_NANOS = MILLISECONDS.toNanos(1);
  private static final long SAMPLE_NANOS = MILLISECONDS.toNanos(100);
  private static final int EVENTS_PER_SAMPLE_TO_START = 200;
  private static final int EVENTS_PER_SAMPLE_TO_GO_ON = 120;
  private static final int SAMPLES_BETWEEN_ATTEMPTS = 10;

  private long turnNanos = System.nanoTime();
  private long sampleNanos = turnNanos;
  private int events;
  private int samplesUntilAttempt;
  private boolean pacing;

  PacedLoop(@Nullable IoEventLoopGroup parent, Executor thread) {
    super(parent, thread, Sockets.ioHandlers());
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
    if (pacing) {
      LockSupport.parkNanos(turnNanos + BEAT_NANOS - System.nanoTime());
    }
    turnNanos = System.nanoTime();
    if (turnNanos - sampleNanos >= SAMPLE_NANOS) {
      reconsider();
    }
    int handled = super.runIo();
    events += handled;
    return handled;
  }

  private void reconsider() {
    if (pacing && events < EVENTS_PER_SAMPLE_TO_GO_ON) {
      pacing = false;
      samplesUntilAttempt = SAMPLES_BETWEEN_ATTEMPTS;
    } else if (samplesUntilAttempt > 0) {
      samplesUntilAttempt--;
    } else if (events >= EVENTS_PER_SAMPLE_TO_START) {
      pacing = true;
    }
    events = 0;
    sampleNanos = turnNanos;
  }
}
