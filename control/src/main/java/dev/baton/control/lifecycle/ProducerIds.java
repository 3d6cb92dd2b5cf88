package dev.baton.control.lifecycle;

import static dev.baton.core.model.Invariants.check;

import dev.baton.core.model.Adoptions;
import dev.baton.core.proto.ProducerRange;
import java.util.OptionalLong;

/**
 * Issues producer ids from a block that belongs to this incarnation. An id is the cluster's number,
 * then a block number from its control partition, then a counter. So clusters never need to agree,
 * and no burst of new producers waits for an allocator.
 *
 * <p>A realm that adopts Kafka leaves the number 0 to it.
 */
public final class ProducerIds {
  private static final int COUNTER_BITS = 28;
  private static final int BLOCK_BITS = 24;

  private static final long PER_CLUSTER = 1L << (BLOCK_BITS + COUNTER_BITS);

  /** All that can have written to an adopted Kafka, whichever side gave them their ids. */
  public static final ProducerRange OF_KAFKA =
      ProducerRange.newBuilder().setLastId(PER_CLUSTER - 1).setEpoch(Short.MAX_VALUE).build();

  private static final long STARTS = 1L << 26;

  private long next;
  private long end;

  public OptionalLong next() {
    return next == end ? OptionalLong.empty() : OptionalLong.of(next++);
  }

  /**
   * One from the upper half of {@link #OF_KAFKA}, as Kafka's own rise from zero. The realm has one
   * cluster for as long as it needs these.
   */
  OptionalLong nextOfKafka() {
    return next().stream().map(id -> Adoptions.FIRST_PRODUCER_ID + id % PER_CLUSTER).findAny();
  }

  /** A restored cluster may give a block out again, so the counter starts by the clock. */
  void startBlock(int clusterNumber, long block, long wallClockMs) {
    check(block < 1L << BLOCK_BITS, "a cluster has producer id blocks left");
    next = ((long) clusterNumber << BLOCK_BITS | block) << COUNTER_BITS;
    end = next + (1L << COUNTER_BITS);
    next += Math.floorMod(wallClockMs, STARTS);
  }
}
