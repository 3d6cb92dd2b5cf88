package dev.baton.bench.client;

import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.requests.ListOffsetsRequest;

/** A consumer's ListOffsets request about one partition. */
public final class OffsetQuestion {
  private OffsetQuestion() {}

  public static ListOffsetsRequestData about(TopicPartition name, long timestamp) {
    var partition =
        new ListOffsetsRequestData.ListOffsetsPartition()
            .setPartitionIndex(name.partition())
            .setTimestamp(timestamp);
    return new ListOffsetsRequestData()
        .setReplicaId(ListOffsetsRequest.CONSUMER_REPLICA_ID)
        .setTopics(
            List.of(
                new ListOffsetsRequestData.ListOffsetsTopic()
                    .setName(name.topic())
                    .setPartitions(List.of(partition))));
  }
}
