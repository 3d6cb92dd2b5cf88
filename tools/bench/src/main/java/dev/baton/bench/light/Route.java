package dev.baton.bench.light;

import dev.baton.bench.check.PartitionLedger;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;

/** Where one client believes that one partition is led. */
final class Route {
  static final int NO_LEADER = -1;

  final PartitionLedger partition;
  Uuid topicId = Uuid.ZERO_UUID;
  int leader = NO_LEADER;
  int epoch = -1;

  Route(PartitionLedger partition) {
    this.partition = partition;
  }

  TopicPartition name() {
    return partition.name();
  }
}
