package dev.baton.bench.client;

import dev.baton.bench.check.PartitionLedger;
import java.util.List;
import org.apache.kafka.clients.consumer.GroupProtocol;

/** A consumer group, and how its members behave. */
public record Group(
    String name,
    List<Topic> topics,
    int members,
    GroupProtocol protocol,
    boolean commitsAsync,
    long commitIntervalNanos,
    boolean lagging) {

  public List<PartitionLedger> partitions() {
    return Topic.partitionsOf(topics);
  }

  public long lag() {
    return partitions().stream().mapToLong(partition -> partition.lag(name)).sum();
  }
}
