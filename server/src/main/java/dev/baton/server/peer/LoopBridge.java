package dev.baton.server.peer;

import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;

/** Passes work between two loops, of which either may stop first. */
final class LoopBridge {
  private LoopBridge() {}

  static void run(Executor loop, Runnable task) {
    try {
      loop.execute(task);
    } catch (RejectedExecutionException _) {
      // The node is stopping.
    }
  }
}
