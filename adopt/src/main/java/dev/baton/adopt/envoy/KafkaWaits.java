package dev.baton.adopt.envoy;

import dev.baton.core.port.Scheduler;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.common.Node;

/**
 * Estimates how long writes wait on Kafka, which no node sees, from how long the smallest request
 * queues at its brokers. Each cut adds to their work, and so must wait while they are behind.
 */
final class KafkaWaits {
  /** Sends a broker the smallest request, and says whether it was answered. */
  interface Probe {
    void send(Node broker, Consumer<Boolean> done);
  }

  /**
   * A write is acknowledged after itself and two fetches of each follower have been through the
   * queue. A broker takes a connection's five requests one at a time.
   */
  private static final int QUEUES_IN_A_WAIT = 3 * 5;

  private static final class Timing {
    boolean isAsking;

    /** The first answer also waits for a connection and a login. */
    boolean isConnected;

    /** It stands for the distance. */
    long shortestMs = Long.MAX_VALUE;

    long queuedMs;
    long queuedBeforeMs;

    /** One pause of a collector is no queue. */
    long lastingMs() {
      return Math.min(queuedMs, queuedBeforeMs);
    }
  }

  private final Scheduler scheduler;
  private final Probe probe;
  private final Map<Node, Timing> timings = new HashMap<>();

  KafkaWaits(Scheduler scheduler, Probe probe) {
    this.scheduler = scheduler;
    this.probe = probe;
  }

  /** Asks each of these brokers that has answered the last time, and forgets all others. */
  void ask(Collection<Node> brokers) {
    timings.keySet().retainAll(brokers);
    for (Node broker : brokers) {
      Timing timing = timings.computeIfAbsent(broker, _ -> new Timing());
      if (!timing.isAsking) {
        timing.isAsking = true;
        long sentAtMs = scheduler.nowMs();
        probe.send(broker, answered -> note(timing, answered, scheduler.nowMs() - sentAtMs));
      }
    }
  }

  /** The wait on over a third of the brokers. A few sick ones are a reason to leave. */
  long commonMs() {
    return timings.values().stream()
        .map(it -> QUEUES_IN_A_WAIT * it.lastingMs())
        .sorted(Comparator.reverseOrder())
        .skip(timings.size() / 3)
        .findFirst()
        .orElse(0L);
  }

  private static void note(Timing timing, boolean answered, long tookMs) {
    timing.queuedBeforeMs = timing.queuedMs;
    timing.queuedMs = 0;
    if (answered && timing.isConnected) {
      timing.shortestMs = Math.min(timing.shortestMs, tookMs);
      timing.queuedMs = tookMs - timing.shortestMs;
    }
    timing.isAsking = false;
    timing.isConnected = answered;
  }
}
