package dev.baton.core.history;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Starts reads of the store in their order, a few at a time, as a {@link BackgroundPacer} lets it.
 */
public final class PacedQueue {
  private record Read(long expectedBytes, Consumer<LongConsumer> start) {}

  private final Queue<Read> waiting = new ArrayDeque<>();
  private final BackgroundPacer.Flow flow;
  private final int maxRunning;
  private int running;
  private boolean starting;

  public PacedQueue(BackgroundPacer pacer, BackgroundPacer.Work work, int maxRunning) {
    this(pacer, work, () -> Long.MAX_VALUE, maxRunning);
  }

  public PacedQueue(
      BackgroundPacer pacer,
      BackgroundPacer.Work work,
      LongSupplier maxBytesPerSecond,
      int maxRunning) {
    this.flow = pacer.flow(work, maxBytesPerSecond, this::startSome);
    this.maxRunning = maxRunning;
  }

  /**
   * A read is paid for in advance, or one allowance would let all of them go at once.
   *
   * @param start begins the read, which is to end by telling how many bytes it took
   */
  public void add(long expectedBytes, Consumer<LongConsumer> start) {
    waiting.add(new Read(expectedBytes, start));
    startSome();
  }

  /** A size for the next read at which all that wait would have their turn within the time. */
  long fairBytes(long withinMs) {
    return (long) (flow.bytesIn(withinMs) / (waiting.size() + 1));
  }

  private void startSome() {
    if (starting) {
      return;
    }
    starting = true;
    while (running < maxRunning && !waiting.isEmpty() && flow.allows()) {
      Read read = waiting.remove();
      running++;
      flow.spend(read.expectedBytes());
      read.start()
          .accept(
              bytes -> {
                running--;
                flow.spend(bytes - read.expectedBytes());
                startSome();
              });
    }
    starting = false;
  }
}
