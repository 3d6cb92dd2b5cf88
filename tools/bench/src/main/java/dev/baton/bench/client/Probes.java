package dev.baton.bench.client;

import dev.baton.bench.check.PartitionLedger;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Visits each partition once in every interval, and sends to it if nobody has since the last visit.
 * A quiet partition would otherwise stall unseen.
 */
public final class Probes implements Schedule {
  /**
   * Every topic gets a probe this often, quiet or not. A producer blocks on a topic that it has not
   * used lately, and that wait would be charged to the probes of all other partitions.
   */
  private static final int ROUNDS_BETWEEN_TOPIC_PROBES = 100;

  private final List<PartitionLedger> partitions;
  private final long gapNanos;
  private final int valueBytes;
  private final int[] sentByLastVisit;
  private long visits;

  public Probes(List<PartitionLedger> partitions, long intervalNanos, int valueBytes) {
    this.partitions = partitions;
    this.gapNanos = Math.ceilDiv(intervalNanos, partitions.size());
    this.valueBytes = valueBytes;
    this.sentByLastVisit = new int[partitions.size()];
  }

  @Override
  public long nextGapNanos() {
    return gapNanos;
  }

  @Override
  public @Nullable Send nextSend() {
    int visited = (int) (visits % partitions.size());
    long round = visits++ / partitions.size();
    PartitionLedger partition = partitions.get(visited);
    int sent = partition.sent();
    boolean due =
        sent == sentByLastVisit[visited]
            || (partition.name().partition() == 0 && round % ROUNDS_BETWEEN_TOPIC_PROBES == 0);
    sentByLastVisit[visited] = due ? sent + 1 : sent;
    return due ? new Send(partition, "probe", valueBytes, Purpose.PROBE, 0) : null;
  }
}
