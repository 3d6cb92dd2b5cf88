package dev.baton.core.port;

/**
 * How far a simulated realm has been thinned out, so that one thread can run a large load. Every
 * limit or pace that counts a whole node's or cluster's work must go through it, or the simulator
 * would never reach that limit. Times, and limits on one request or connection, stay as they are.
 * See journal/a-model-of-load.md.
 *
 * @param traffic how many real connections, requests or bytes of records each one stands for
 * @param partitions likewise for partitions and their handoffs
 */
public record Scale(int traffic, int partitions) {
  /** That of every real node. */
  public static final Scale FULL = new Scale(1, 1);

  public Scale {
    if (partitions < 1 || traffic < partitions) {
      throw new IllegalArgumentException("traffic is thinned at least as far as partitions are");
    }
  }

  public int ofTraffic(int limit) {
    return Math.ceilDiv(limit, traffic);
  }

  public long ofTraffic(long limit) {
    return Math.ceilDiv(limit, traffic);
  }

  public int ofPartitions(int limit) {
    return Math.ceilDiv(limit, partitions);
  }

  /** For a limit on the traffic of one partition. */
  public int ofOnePartition(int limit) {
    return Math.ceilDiv(limit, crowding());
  }

  /** How many times as many partitions a consumer's connection has, to carry its real rate. */
  public int crowding() {
    return traffic / partitions;
  }
}
