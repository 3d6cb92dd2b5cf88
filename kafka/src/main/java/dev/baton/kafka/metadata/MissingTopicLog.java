package dev.baton.kafka.metadata;

import dev.baton.kafka.wire.Client;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Names each missing topic once a minute, though its clients ask many times a second. */
final class MissingTopicLog {
  private static final Logger LOG = LoggerFactory.getLogger(MissingTopicLog.class);
  private static final long WINDOW_NANOS = TimeUnit.MINUTES.toNanos(1);
  private static final int NAMES_PER_WINDOW = 50;

  private final Set<String> named = new HashSet<>();
  private long windowStartNanos = System.nanoTime();

  /** The name must be a valid one, and so is safe to print. */
  synchronized void note(String name, Client client, String cause) {
    if (System.nanoTime() - windowStartNanos >= WINDOW_NANOS) {
      windowStartNanos = System.nanoTime();
      named.clear();
    }
    if (named.size() < NAMES_PER_WINDOW && named.add(name)) {
      LOG.info("No topic {} for {}, and {}", name, client.describe(), cause);
    }
  }

  void created(String name, Client client) {
    LOG.info("Created topic {} for {}", name, client.describe());
  }
}
