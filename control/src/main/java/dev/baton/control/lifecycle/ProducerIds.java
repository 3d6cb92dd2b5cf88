package dev.baton.control.lifecycle;

import static dev.baton.core.model.Invariants.check;

import java.util.OptionalLong;

/**
 * Issues producer ids from a block that belongs to this incarnation. An id is the cluster's number,
 * then a block number from its control partition, then a counter. So clusters never need to agree,
 * and no burst of new producers waits for an allocator.
 */
public final class ProducerIds {
  private static final int COUNTER_BITS = 28;
  private static final int BLOCK_BITS = 24;

  private static final long STARTS = 1L << 26;

  private long next;
  private long end;

  public OptionalLong next() {
    return next == end ? OptionalLong.empty() : OptionalLong.of(next++);
  }

  /** A restored cluster may give a block out again, so the counter starts by the clock. */
  void startBlock(int clusterNumber, long block, long wallClockMs) {
    check(block < 1L << BLOCK_BITS, "a cluster has producer id blocks left");
    next = ((long) clusterNumber << BLOCK_BITS | block) << COUNTER_BITS;
    end = next + (1L << COUNTER_BITS);
    next += Math.floorMod(wallClockMs, STARTS);
  }
}
