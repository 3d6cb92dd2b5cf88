package dev.baton.core.service;

/**
 * How many idempotent producers are remembered. One that writes to several partitions counts once
 * for each.
 *
 * @param perNode from this many on, a node holds each of its replicas to an equal share of them
 * @param keptMs how long after its last batch a producer is remembered, however short room is
 */
public record ProducerLimits(int perPartition, long perNode, long keptMs) {
  /**
   * A producer takes about 100 bytes, and up to 60 for idle ones without a row: a sixth of the
   * heap.
   */
  private static final int HEAP_BYTES_PER_PRODUCER = 1_024;

  public static ProducerLimits forHeap(long bytes) {
    long perNode = bytes / HEAP_BYTES_PER_PRODUCER;
    // A checkpoint holds one partition's table several times over.
    return new ProducerLimits((int) Math.min(250_000, perNode / 4), perNode, 3_600_000);
  }
}
