package dev.baton.kafka.memory;

import dev.baton.core.port.Scheduler;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Executor;
import org.apache.kafka.common.protocol.ApiKeys;

/**
 * Lets a loop build answers as large as the catalog one at a time, each once the last has been
 * written, and only while the node has room for answers. Otherwise all the requests that one
 * confirmation of the catalog or of leads releases would be in the heap together.
 */
public final class AnswerTurns {
  public static final Set<ApiKeys> APIS =
      Set.of(
          ApiKeys.DESCRIBE_ACLS,
          ApiKeys.DESCRIBE_CLIENT_QUOTAS,
          ApiKeys.DESCRIBE_CONFIGS,
          ApiKeys.LIST_CONFIG_RESOURCES,
          ApiKeys.LIST_PARTITION_REASSIGNMENTS,
          ApiKeys.DESCRIBE_USER_SCRAM_CREDENTIALS);

  private record Waiter(Executor withRoom, Runnable build) {}

  private final Scheduler scheduler;
  private final Queue<Waiter> waiting = new ArrayDeque<>();

  public AnswerTurns(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** The executor runs a step once the node has room for answers. */
  public void join(Executor withRoom, Runnable build) {
    waiting.add(new Waiter(withRoom, build));
    if (waiting.size() == 1) {
      scheduler.soon(this::next);
    }
  }

  private void next() {
    waiting.element().withRoom().execute(this::build);
  }

  /** The head stays in the queue while it builds, so that what joins meanwhile starts no turn. */
  private void build() {
    waiting.element().build().run();
    waiting.remove();
    if (!waiting.isEmpty()) {
      scheduler.after(0, this::next);
    }
  }
}
