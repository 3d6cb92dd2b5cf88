package dev.baton.adopt.link;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;

/** Builds and reads fetches, which go by topics' ids from Kafka 3.1 on, and before by names. */
public final class Fetches {
  private Fetches() {}

  /** Returns the partition's part of the request, for the caller to fill in further. */
  public static FetchPartition add(
      FetchRequestData request, KafkaPartition partition, long offset, int maxBytes) {
    List<FetchRequestData.FetchTopic> topics = request.topics();
    if (topics.isEmpty() || !topics.getLast().topicId().equals(partition.topicId())) {
      topics.add(
          new FetchRequestData.FetchTopic()
              .setTopic(partition.topic())
              .setTopicId(partition.topicId()));
    }
    var wanted =
        new FetchPartition()
            .setPartition(partition.index())
            .setFetchOffset(offset)
            .setPartitionMaxBytes(maxBytes);
    topics.getLast().partitions().add(wanted);
    return wanted;
  }

  /** Finds a partition's part of the answer. */
  public static Function<KafkaPartition, Optional<PartitionData>> partsOf(
      FetchResponseData answer) {
    var parts = new HashMap<Map.Entry<Object, Integer>, PartitionData>();
    boolean byNames = goesByNames(answer);
    for (var topic : answer.responses()) {
      Object key = byNames ? topic.topic() : topic.topicId();
      topic.partitions().forEach(it -> parts.put(Map.entry(key, it.partitionIndex()), it));
    }
    return it ->
        Optional.ofNullable(
            parts.get(Map.<Object, Integer>entry(byNames ? it.topic() : it.topicId(), it.index())));
  }

  /** Such an answer may be of a later topic than the one that was meant. */
  public static boolean goesByNames(FetchResponseData answer) {
    return answer.responses().stream().anyMatch(it -> it.topicId().equals(Uuid.ZERO_UUID));
  }
}
