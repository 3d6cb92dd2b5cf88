package dev.baton.core.model;

import java.util.Arrays;

/**
 * How a node divides its heap. Every budget takes its limit from here.
 *
 * <p>From 256 MiB on, all that stays in the heap fits it: the collector's reserve, what every node
 * needs, its state and its caches. The shares of {@linkplain HeapShare.Kind#LOAD load} do not. They
 * have what those leave, and rely on not being full all at once (journal/one-plan-of-memory.md).
 */
@SuppressWarnings("EnumOrdinal") // Some limits are read for each batch.
public final class MemoryPlan {
  /** What a node takes without partitions or clients. */
  private static final long BASE_BYTES = 15 << 20;

  /** Half of the smallest heap with which a node is started. */
  private static final long MIN_STATE_BYTES = 32 << 20;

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

  /** For all kinds of state together. A move to smaller heaps is held to the same half. */
  public long stateBytes() {
    return Math.max(heapBytes / 2, MIN_STATE_BYTES);
  }

  /** What is left of the limit on one kind of state, while all fill their {@link #stateBytes}. */
  public static long whileStateIsFull(long limit) {
    return limit / 8;
  }

  /** The most that state grows to, as kinds with less than their part may still reach it. */
  long mostStateBytes() {
    long limits = bytes(HeapShare.Kind.STATE) - bytes(HeapShare.CATALOG);
    return stateBytes() + whileStateIsFull(limits - stateBytes());
  }

  /** What load has at least. G1 keeps a tenth of the heap free. */
  long leftForLoadBytes() {
    long staying =
        BASE_BYTES + mostStateBytes() + bytes(HeapShare.CATALOG) + bytes(HeapShare.Kind.CACHE);
    return heapBytes - heapBytes / 10 - staying;
  }

  /** With every share of the kind at its limit. */
  long bytes(HeapShare.Kind kind) {
    return Arrays.stream(HeapShare.values())
        .filter(it -> it.kind() == kind)
        .mapToLong(this::bytes)
        .sum();
  }

  private long bytes(HeapShare share) {
    return limit(share) * share.unitBytes() * share.rule().copies();
  }
}
