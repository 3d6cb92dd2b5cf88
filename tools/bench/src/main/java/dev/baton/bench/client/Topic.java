package dev.baton.bench.client;

import dev.baton.bench.check.PartitionLedger;
import java.util.List;

/** One of the run's topics, with the record of each of its partitions. */
public record Topic(String name, List<PartitionLedger> partitions) {
  public static List<PartitionLedger> partitionsOf(List<Topic> topics) {
    return topics.stream().flatMap(topic -> topic.partitions().stream()).toList();
  }
}
