package dev.baton.adopt.importer;

import dev.baton.adopt.importer.KafkaSource.Bound;
import dev.baton.adopt.link.KafkaPartition;
import java.util.HashMap;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.requests.ListOffsetsRequest;

/** Asks for one end of a log. A broker refuses unless it is in the partition's leader epoch. */
record OffsetQuestion(KafkaPartition partition, Bound bound) {
  static List<ListOffsetsTopic> toKafka(List<OffsetQuestion> asked) {
    var wanted = new HashMap<TopicPartition, ListOffsetsPartition>();
    asked.forEach(it -> wanted.put(it.partition.name(), it.toKafka()));
    return ListOffsetsRequest.toListOffsetsTopics(wanted);
  }

  private ListOffsetsPartition toKafka() {
    return new ListOffsetsPartition()
        .setPartitionIndex(partition.index())
        .setCurrentLeaderEpoch(partition.leaderEpoch())
        .setTimestamp(
            bound == Bound.END
                ? ListOffsetsRequest.LATEST_TIMESTAMP
                : ListOffsetsRequest.EARLIEST_TIMESTAMP);
  }
}
