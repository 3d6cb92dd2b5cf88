package dev.baton.kafka.wire;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;

/**
 * Carries tasks, in order, from one event loop to another. All that one turn of the sending loop
 * produces crosses together, because waking a thread costs more than serving a request.
 */
final class Lane {
  private final Executor sender;
  private final Executor receiver;
  private final Runnable send = this::send;
  private List<Runnable> waiting = new ArrayList<>();

  Lane(Executor sender, Executor receiver) {
    this.sender = sender;
    this.receiver = receiver;
  }

  /** For the sending loop only. The task never runs inside this call. */
  void add(Runnable task) {
    if (waiting.isEmpty()) {
      offer(sender, send);
    }
    waiting.add(task);
  }

  private void send() {
    List<Runnable> tasks = waiting;
    waiting = new ArrayList<>();
    offer(receiver, () -> tasks.forEach(Runnable::run));
  }

  private static void offer(Executor loop, Runnable task) {
    try {
      loop.execute(task);
    } catch (RejectedExecutionException stopping) {
      // Only a loop that has shut down refuses work, and then no client is left to serve.
    }
  }
}
