package dev.baton.kafka.wire;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;

/**
 * Carries tasks, in order, from one event loop to another. All that one turn of the sending loop
 * produces crosses together, because waking a thread costs more than serving a request.
 */
final class Lane {
  private static final RefusalLog LOG = new RefusalLog(Lane.class);

  private final Executor sender;
  private final Executor receiver;
  private final Consumer<Runnable> runner;
  private final Runnable send = this::send;
  private List<Runnable> waiting = new ArrayList<>();

  private Lane(Executor sender, Executor receiver, Consumer<Runnable> runner) {
    this.runner = runner;
    this.sender = sender;
    this.receiver = receiver;
  }

  /** What a task throws there is fatal. */
  static Lane toProtocol(Executor sender, Executor receiver) {
    return new Lane(sender, receiver, Runnable::run);
  }

  /** One client's failure does not strand the answers that cross with it. */
  static Lane toSockets(Executor sender, Executor receiver) {
    return new Lane(
        sender,
        receiver,
        task -> {
          try {
            task.run();
          } catch (RuntimeException | Error e) {
            LOG.warn("A client's socket failed: " + e);
          }
        });
  }

  /** For the sending loop only. The task never runs inside this call. */
  void add(Runnable task) {
    if (waiting.isEmpty()) {
      offer(sender, send);
    }
    waiting.add(task);
  }

  /** For the sending loop only. It calls this itself at the end of a turn. */
  void send() {
    if (waiting.isEmpty()) {
      return;
    }
    List<Runnable> tasks = waiting;
    waiting = new ArrayList<>(tasks.size() + tasks.size() / 2);
    offer(receiver, () -> tasks.forEach(runner));
  }

  private static void offer(Executor loop, Runnable task) {
    try {
      loop.execute(task);
    } catch (RejectedExecutionException stopping) {
      // Only a loop that has shut down refuses work, and then no client is left to serve.
    }
  }
}
