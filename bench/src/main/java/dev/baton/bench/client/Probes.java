package dev.baton.bench.client;

import dev.baton.bench.check.PartitionLedger;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Visits each partition once in every interval, and sends to it if nobody has since the last visit.
 * A quiet partition would otherwise stall unseen.
 */
public final class Probes implements Schedule {
  private final List<PartitionLedger> partitions;
  private final long gapNanos;
  private final int valueBytes;
  private final int[] sentByLastVisit;
  private int next;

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
    int visited = next;
    next = (next + 1) % partitions.size();
    PartitionLedger partition = partitions.get(visited);
    int sent = partition.sent();
    boolean quiet = sent == sentByLastVisit[visited];
    sentByLastVisit[visited] = quiet ? sent + 1 : sent;
    return quiet ? new Send(partition, "probe", valueBytes, true) : null;
  }
}
