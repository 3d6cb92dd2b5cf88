package dev.baton.control.controller;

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

  private long next;
  private long end;

  public OptionalLong next() {
    return next == end ? OptionalLong.empty() : OptionalLong.of(next++);
  }

  void startBlock(int clusterNumber, long block) {
    check(block < 1L << BLOCK_BITS, "a cluster has producer id blocks left");
    next = ((long) clusterNumber << BLOCK_BITS | block) << COUNTER_BITS;
    end = next + (1L << COUNTER_BITS);
  }
}
