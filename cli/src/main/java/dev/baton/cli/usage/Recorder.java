package dev.baton.cli.usage;

import dev.baton.cli.local.LocalNode;
import dev.baton.server.AdminAccess;
import dev.baton.server.AdminClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** Samples this host's nodes until it is closed. A node that is slow to answer delays no other. */
public final class Recorder implements AutoCloseable {
  /** A little longer than a node with a stuck loop takes to answer. */
  private static final Duration SCRAPE_TIMEOUT = Duration.ofSeconds(3);

  private final List<Thread> threads = new ArrayList<>();

  /** {@code out} is called from a thread for each node. */
  public Recorder(List<LocalNode> nodes, AdminAccess access, Duration every, Consumer<Sample> out)
      throws IOException {
    for (LocalNode node : nodes) {
      var client = new AdminClient(List.of(node.advertisedAdmin()), access, SCRAPE_TIMEOUT);
      threads.add(Thread.ofVirtual().start(() -> follow(node, client, every.toMillis(), out)));
    }
  }

  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
  }

  private static void follow(
      LocalNode node, AdminClient client, long everyMs, Consumer<Sample> out) {
    try {
      while (true) {
        sample(node, client).ifPresent(out);
        // In step with the clock, so that all hosts' samples cover the same seconds.
        Thread.sleep(everyMs - System.currentTimeMillis() % everyMs);
      }
    } catch (InterruptedException _) {
      // Closed.
    }
  }

  private static Optional<Sample> sample(LocalNode node, AdminClient client) {
    try {
      Optional<Long> pid = node.process().pid();
      if (pid.isEmpty()) {
        return Optional.empty();
      }
      long nowMs = System.currentTimeMillis();
      Map<String, Long> values = ProcessCounters.read(pid.get());
      values.putAll(NodeMetrics.scrape(client));
      return Optional.of(new Sample(nowMs, node.cluster(), node.id(), pid.get(), values));
    } catch (IOException _) {
      return Optional.empty(); // It has just ended.
    }
  }
}
