package dev.baton.adopt.survey;

import dev.baton.adopt.link.KafkaLink;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.apache.kafka.common.utils.Utils;

/** Estimates of the heap that Kafka's committed offsets take on Baton. */
record CommitSizes(Map<String, Long> byGroup, Map<TopicPartition, Long> byPartition) {
  /** Besides its names and metadata, both while it is imported and in a partition's state. */
  private static final int COMMIT_BYTES = 270;

  /** {@code groups} are those that each broker coordinates. */
  static CompletableFuture<Answers<CommitSizes>> measure(
      KafkaLink link, List<Node> brokers, Function<Node, List<String>> groups) {
    return Answers.of(
        link,
        brokers.stream().filter(it -> !groups.apply(it).isEmpty()).toList(),
        broker -> {
          var request = new OffsetFetchRequestData();
          groups
              .apply(broker)
              .forEach(
                  id ->
                      request
                          .groups()
                          .add(
                              new OffsetFetchRequestData.OffsetFetchRequestGroup()
                                  .setGroupId(id)
                                  .setTopics(null)));
          return OffsetFetchRequest.Builder.forTopicNames(request, false);
        },
        response -> of((OffsetFetchResponseData) response.data()));
  }

  /** By the index of a partition of {@code __consumer_offsets}, which has so many. */
  static SortedMap<Integer, Long> byOffsetsPartition(Collection<CommitSizes> all, int partitions) {
    var sums = new TreeMap<Integer, Long>();
    all.forEach(
        it ->
            it.byGroup.forEach(
                (group, bytes) ->
                    sums.merge(Utils.abs(group.hashCode()) % partitions, bytes, Long::sum)));
    return sums;
  }

  private static CommitSizes of(OffsetFetchResponseData answer) {
    var sizes = new CommitSizes(new HashMap<>(), new HashMap<>());
    for (var group : answer.groups()) {
      Errors.forCode(group.errorCode()).maybeThrow();
      for (var topic : group.topics()) {
        for (var commit : topic.partitions()) {
          long bytes =
              (long) COMMIT_BYTES
                  + Utils.utf8Length(group.groupId())
                  + topic.name().length()
                  + Utils.utf8Length(Objects.requireNonNullElse(commit.metadata(), ""));
          sizes.byGroup.merge(group.groupId(), bytes, Long::sum);
          sizes.byPartition.merge(
              new TopicPartition(topic.name(), commit.partitionIndex()), bytes, Long::sum);
        }
      }
    }
    return sizes;
  }
}
