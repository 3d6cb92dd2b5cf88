package dev.baton.core.model;

/**
 * How many partitions may change sides at once between Baton and an adopted Kafka. It follows the
 * time for which each has its writes closed, as TCP's window follows losses.
 */
public final class CutWindow {
  public static final int MIN_SIZE = 4;
  private static final int MAX_SIZE = 100;

  /** A request to Kafka's controller may change 10,000 partitions, and several topics share one. */
  private static final int MAX_TOGETHER = 1_000;

  private final long slowMs;
  private int size = MIN_SIZE;
  private long shrunkAtMs = Long.MIN_VALUE;

  /** Beyond {@code slowMs}, partitions are taken to wait for each other in Kafka or Baton. */
  public CutWindow(long slowMs) {
    this.slowMs = slowMs;
  }

  /**
   * A topic's partitions change sides together, beyond the window, if this is the same for them.
   */
  public static int groupOf(int index) {
    return index / MAX_TOGETHER;
  }

  public int size() {
    return size;
  }

  /** A slow partition halves the window. Those that began with it do not halve it again. */
  public void noteStillClosed(long beganAtMs, long closedMs, long nowMs) {
    if (closedMs > slowMs && beganAtMs >= shrunkAtMs) {
      size = Math.max(size / 2, MIN_SIZE);
      shrunkAtMs = nowMs;
    }
  }

  /** Each quick one makes room for one more. */
  public void noteReopened(long closedMs) {
    if (closedMs <= slowMs / 2) {
      size = Math.min(size + 1, MAX_SIZE);
    }
  }
}
