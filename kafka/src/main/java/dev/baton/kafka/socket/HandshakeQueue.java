package dev.baton.kafka.socket;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs the steps of one loop's TLS handshakes on a thread beside it, the lowest ticket first. So
 * the loop never waits for a signature, and those who came first finish before others begin.
 *
 * <p>A connection has a step here only while its bytes wait for the node, so a silent one holds no
 * place. It has one at most, so the limit on connections bounds the queue.
 *
 * <p>The thread gets only a little ahead of its loop, whose turns a storm would otherwise fill.
 */
final class HandshakeQueue {
  /** The steps whose outcomes the loop has yet to take. */
  static final int MAX_AHEAD = 32;

  private static final int IDLE_THREAD_SECONDS = 10;

  private final Executor thread =
      new ThreadPoolExecutor(
          0,
          1,
          IDLE_THREAD_SECONDS,
          SECONDS,
          new LinkedBlockingQueue<>(),
          new DefaultThreadFactory("handshakes", true));
  private final TlsStream.Buffers buffers = new TlsStream.Buffers();
  private final TreeMap<Long, Consumer<TlsStream.Buffers>> steps = new TreeMap<>();
  private long tickets;
  private int ahead;
  private boolean working;

  synchronized long nextTicket() {
    return tickets++;
  }

  /** The step is lent the thread's buffers, and must not throw. {@link #onTaken} must follow. */
  synchronized void add(long ticket, Consumer<TlsStream.Buffers> step) {
    steps.put(ticket, step);
    wake();
  }

  /** The loop has taken a step's outcome. */
  synchronized void onTaken() {
    ahead--;
    wake();
  }

  private void wake() {
    if (!working && hasWork()) {
      thread.execute(this::work);
      working = true;
    }
  }

  private boolean hasWork() {
    return !steps.isEmpty() && ahead < MAX_AHEAD;
  }

  /** False if the step has begun. */
  synchronized boolean withdraw(long ticket) {
    return steps.remove(ticket) != null;
  }

  private void work() {
    for (var step = next(); step != null; step = next()) {
      step.getValue().accept(buffers);
    }
  }

  private synchronized Map.@Nullable Entry<Long, Consumer<TlsStream.Buffers>> next() {
    working = hasWork();
    if (!working) {
      return null;
    }
    ahead++;
    return steps.pollFirstEntry();
  }
}
