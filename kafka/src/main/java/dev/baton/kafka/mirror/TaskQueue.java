package dev.baton.kafka.mirror;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;

/**
 * Carries tasks, in order, from one event loop to another, or to later in the same. All that one
 * turn of the sending loop produces crosses together, because waking a thread costs more than
 * serving a request.
 */
public final class TaskQueue implements Executor {
  private final Executor sender;
  private final Consumer<List<Runnable>> receiver;
  private final Runnable send = this::send;
  private List<Runnable> waiting = new ArrayList<>();
  private List<Runnable> spare = new ArrayList<>();

  /** The receiver is called on the sending loop, and has the list only until it returns. */
  public TaskQueue(Executor sender, Consumer<List<Runnable>> receiver) {
    this.sender = sender;
    this.receiver = receiver;
  }

  /** For the sending loop only. The task never runs inside this call. */
  @Override
  public void execute(Runnable task) {
    if (waiting.isEmpty()) {
      offer(sender, send);
    }
    waiting.add(task);
  }

  public static void offer(Executor loop, Runnable task) {
    try {
      loop.execute(task);
    } catch (RejectedExecutionException stopping) {
      // Only a loop that has shut down refuses work, and then no client is left to serve.
    }
  }

  private void send() {
    List<Runnable> tasks = waiting;
    waiting = spare;
    try {
      receiver.accept(tasks);
    } finally {
      tasks.clear();
      spare = tasks;
    }
  }
}
