package dev.baton.core.service;

import dev.baton.core.model.HeapShare;
import dev.baton.core.model.MemoryPlan;

/**
 * How many idempotent producers are remembered. One that writes to several partitions counts once
 * for each.
 *
 * @param perNode from this many on, a node holds each of its replicas to an equal share of them
 * @param keptMs how long after its last batch a producer is remembered, however short room is
 */
public record ProducerLimits(int perPartition, long perNode, long keptMs) {
  public static ProducerLimits of(MemoryPlan memory) {
    long perNode = memory.limit(HeapShare.PRODUCERS);
    // A checkpoint holds one partition's table several times over.
    return new ProducerLimits((int) Math.min(250_000, perNode / 4), perNode, 3_600_000);
  }
}
