package dev.baton.core.model;

/**
 * The largest batch that a heap can carry. Every budget admits one batch of any size, so that none
 * waits for ever, and a node has about ten such stages.
 */
public final class BatchLimit {
  /** Every node takes this, which is more than a topic does by default. */
  public static final int MIN_BYTES = 5 << 18;

  /** A link between nodes must hold one besides its window, whatever the heaps. */
  public static final int MAX_BYTES = 32 << 20;

  private static final int HEAP_DIVISOR = 48;

  private BatchLimit() {}

  public static long of(long heapBytes) {
    return Math.max(heapBytes / HEAP_DIVISOR, MIN_BYTES);
  }

  /** The most heap that a node with this limit can have. */
  public static long heapOf(long limitBytes) {
    return (limitBytes + 1) * HEAP_DIVISOR - 1;
  }

  public static String refusal(long batchBytes, long limitBytes) {
    return "The batch has %d bytes, and a node's heap is too small for more than %d"
        .formatted(batchBytes, limitBytes);
  }
}
