package dev.baton.kafka.wire;

import dev.baton.core.port.Scheduler;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.protocol.ApiKeys;

/**
 * Lets a loop build answers as large as the catalog one at a time, each once the last has been
 * written, and only while the node has room for answers. Otherwise all the requests that one
 * confirmation of the catalog or of leads releases would be in the heap together.
 */
public final class AnswerTurns {
  static final Set<ApiKeys> APIS =
      Set.of(
          ApiKeys.DESCRIBE_ACLS, ApiKeys.DESCRIBE_CONFIGS, ApiKeys.DESCRIBE_USER_SCRAM_CREDENTIALS);

  private static final long RETRY_MS = 20;

  private record Waiter(BooleanSupplier hasRoom, Runnable build) {}

  private final Scheduler scheduler;
  private final Queue<Waiter> waiting = new ArrayDeque<>();

  public AnswerTurns(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  public void join(BooleanSupplier hasRoom, Runnable build) {
    waiting.add(new Waiter(hasRoom, build));
    if (waiting.size() == 1) {
      scheduler.soon(this::next);
    }
  }

  /** The head stays in the queue while it builds, so that what joins meanwhile starts no turn. */
  private void next() {
    if (!waiting.element().hasRoom().getAsBoolean()) {
      scheduler.after(RETRY_MS, this::next);
      return;
    }
    waiting.element().build().run();
    waiting.remove();
    if (!waiting.isEmpty()) {
      scheduler.after(0, this::next);
    }
  }
}
