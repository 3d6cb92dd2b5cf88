package dev.baton.kafka.wire;

import dev.baton.core.model.Prefetcher;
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
  private final Prefetcher prefetcher = new Prefetcher();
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

  private void send() {
    List<Runnable> tasks = waiting;
    waiting = new ArrayList<>(tasks.size() + tasks.size() / 2);
    offer(receiver, () -> run(tasks));
  }

  private void run(List<Runnable> tasks) {
    int batch = Math.max(Prefetcher.BATCH, 1);
    for (int from = 0; from < tasks.size(); from += batch) {
      int to = Math.min(from + batch, tasks.size());
      for (int i = from; i < to && Prefetcher.BATCH > 0; i++) {
        prefetcher.keep(tasks.get(i) instanceof Arrival arrival ? arrival.prefetchClient() : 0);
      }
      for (int i = from; i < to && Prefetcher.BATCH > 0; i++) {
        prefetcher.keep(Prefetched.prefetch(tasks.get(i)));
      }
      for (int i = from; i < to; i++) {
        runner.accept(tasks.get(i));
      }
    }
  }

  private static void offer(Executor loop, Runnable task) {
    try {
      loop.execute(task);
    } catch (RejectedExecutionException stopping) {
      // Only a loop that has shut down refuses work, and then no client is left to serve.
    }
  }
}
