package dev.baton.kafka.login;

import dev.baton.kafka.wire.Client;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Runs the cryptography of logins on a thread beside a client loop. Addresses take turns, so one
 * that floods the node with passwords delays mostly itself. The queues belong to the client loop.
 */
final class LoginWorkers implements AutoCloseable {
  private static final int THREADS = 1;

  /** Keeps the thread busy while the client loop is between turns. */
  private static final int JOBS_AT_ONCE = 16 * THREADS;

  private record Job(Runnable start, Runnable abandon) {}

  private final Executor loop;
  private final ExecutorService threads =
      Executors.newFixedThreadPool(THREADS, new DefaultThreadFactory("logins", true));

  /** A connection has one job at a time, so the limit on connections bounds these. */
  private final SequencedMap<InetAddress, SequencedMap<Client, Job>> waiting =
      new LinkedHashMap<>();

  private int running;

  LoginWorkers(Executor loop) {
    this.loop = loop;
  }

  /** Continues on the client loop. The work must not throw. */
  <T> void submit(Client client, Supplier<T> work, Consumer<T> then, Runnable abandon) {
    Runnable start =
        () -> {
          var _ =
              CompletableFuture.supplyAsync(work, threads)
                  .thenAccept(result -> loop.execute(() -> finished(then, result)));
        };
    Job replaced =
        waiting
            .computeIfAbsent(client.address(), _ -> new LinkedHashMap<>())
            .put(client, new Job(start, abandon));
    // An open connection can send a second renewal of its login behind the first.
    if (replaced != null) {
      client.bar();
      replaced.abandon.run();
    }
    startJobs();
  }

  /** Gives up the client's job, unless it has started. */
  void abandon(Client client) {
    SequencedMap<Client, Job> jobs = waiting.get(client.address());
    Job job = jobs == null ? null : jobs.remove(client);
    if (job != null) {
      waiting.remove(client.address(), Map.of());
      job.abandon.run();
    }
  }

  @Override
  public void close() {
    waiting.clear();
    threads.shutdownNow();
  }

  private <T> void finished(Consumer<T> then, T result) {
    running--;
    then.accept(result);
    startJobs();
  }

  private void startJobs() {
    while (running < JOBS_AT_ONCE && !waiting.isEmpty()) {
      var turn = waiting.pollFirstEntry();
      Job job = turn.getValue().pollFirstEntry().getValue();
      if (!turn.getValue().isEmpty()) {
        waiting.put(turn.getKey(), turn.getValue());
      }
      running++;
      job.start.run();
    }
  }
}
