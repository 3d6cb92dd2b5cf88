package dev.baton.core.model;

import java.util.Arrays;

/** How a node divides its heap. Every budget takes its limit from here. */
@SuppressWarnings("EnumOrdinal") // Some limits are read for each batch.
public final class MemoryPlan {
  /** A simulated node has a plan of its own. */
  public static final MemoryPlan OF_THIS_PROCESS = new MemoryPlan(Runtime.getRuntime().maxMemory());

  private final long heapBytes;
  private final long[] limits;

  public MemoryPlan(long heapBytes) {
    this.heapBytes = heapBytes;
    limits = Arrays.stream(HeapShare.values()).mapToLong(it -> it.limitOn(heapBytes)).toArray();
  }

  public long heapBytes() {
    return heapBytes;
  }

  /** In bytes, or in the things that the share counts. */
  public long limit(HeapShare share) {
    return limits[share.ordinal()];
  }

  /** For a share whose limit has an upper bound. */
  public int intLimit(HeapShare share) {
    return Math.toIntExact(limit(share));
  }
}
