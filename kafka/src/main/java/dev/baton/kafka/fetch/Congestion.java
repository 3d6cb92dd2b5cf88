package dev.baton.kafka.fetch;

import dev.baton.core.port.Scheduler;
import java.util.Arrays;
import java.util.function.IntSupplier;

/**
 * How long work queues for the two things that fetches use up: the network, and a client loop's
 * CPU. A slow disk or a full protocol loop does not count, as fewer fetches would not relieve them.
 */
final class Congestion {
  private static final long SAMPLE_EVERY_MS = 8;
  private static final int SAMPLES = 16;

  /** A consumer acknowledges an answer with its next fetch, which takes it about this long. */
  private static final double TURN_AROUND_MS = 1.5;

  /** A timer waits for its millisecond, and then for its loop's next beat. */
  private static final int USUAL_LATENESS_MS = 2;

  private final Scheduler scheduler;
  private final IntSupplier usualWriteMs;
  private final int[] networkMicros = new int[SAMPLES];
  private final int[] latenessMs = new int[SAMPLES];
  private int next;
  private boolean sampling;

  Congestion(Scheduler scheduler, IntSupplier usualWriteMs) {
    this.scheduler = scheduler;
    this.usualWriteMs = usualWriteMs;
  }

  /** A sample costs a system call, so few answers give one. */
  boolean wantsSample() {
    return !sampling;
  }

  /** Takes the queue delay of one consumer's connection, and times this loop with a timer. */
  void sample(int queueDelayMicros) {
    sampling = true;
    long dueAtMs = scheduler.nowMs() + SAMPLE_EVERY_MS;
    scheduler.after(
        SAMPLE_EVERY_MS,
        () -> {
          sampling = false;
          networkMicros[next] = queueDelayMicros;
          latenessMs[next] = (int) (scheduler.nowMs() - dueAtMs);
          next = (next + 1) % SAMPLES;
        });
  }

  /** Zero on a node with room. One pause of the collector makes one late sample, and is ignored. */
  double delayMs() {
    // A consumer that is slow, or behind a full link of its own, has long round trips too. But a
    // queue at this node delays nearly all consumers, and this node's writes as well.
    double networkMs =
        Math.min(sorted(networkMicros)[SAMPLES / 4] / 1_000.0, usualWriteMs.getAsInt());
    return Math.max(0, networkMs - TURN_AROUND_MS)
        + Math.max(0, sorted(latenessMs)[SAMPLES / 2] - USUAL_LATENESS_MS);
  }

  private static int[] sorted(int[] samples) {
    int[] copy = samples.clone();
    Arrays.sort(copy);
    return copy;
  }
}
