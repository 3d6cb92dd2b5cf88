package dev.baton.groups.routing;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.OffsetCommitRequest;

/** Consecutive commits of one member as one request, with the last offset of each partition. */
final class MergedCommits {
  /** A request names its topics or gives their ids, depending on its version. */
  private record TopicKey(String name, Uuid id) {}

  private record Part(OffsetCommitRequestData request, Consumer<ApiMessage> done) {}

  private final OffsetCommitRequestData first;
  private final List<Part> parts = new ArrayList<>();
  private final Map<TopicKey, Map<Integer, OffsetCommitRequestPartition>> latest =
      new LinkedHashMap<>();

  MergedCommits(OffsetCommitRequestData first, Consumer<ApiMessage> done) {
    this.first = first;
    add(first, done);
  }

  boolean accepts(OffsetCommitRequestData next) {
    return next.groupId().equals(first.groupId())
        && next.memberId().equals(first.memberId())
        && next.generationIdOrMemberEpoch() == first.generationIdOrMemberEpoch()
        && Objects.equals(next.groupInstanceId(), first.groupInstanceId())
        && next.topics().stream().allMatch(this::onlyAdvances);
  }

  /**
   * A lower offset may be an old commit that the client repeats, and other metadata may be too
   * long. Either would be judged differently from the commit whose place it took.
   */
  private boolean onlyAdvances(OffsetCommitRequestTopic topic) {
    var earlier = latest.getOrDefault(new TopicKey(topic.name(), topic.topicId()), Map.of());
    for (var next : topic.partitions()) {
      var last = earlier.getOrDefault(next.partitionIndex(), next);
      if (next.committedOffset() < last.committedOffset()
          || !Objects.equals(next.committedMetadata(), last.committedMetadata())) {
        return false;
      }
    }
    return true;
  }

  /** Whether that commit has a higher offset than these on some partition. */
  boolean isPassedBy(OffsetCommitRequestData later) {
    for (var topic : later.topics()) {
      var earlier = latest.getOrDefault(new TopicKey(topic.name(), topic.topicId()), Map.of());
      for (var next : topic.partitions()) {
        var last = earlier.getOrDefault(next.partitionIndex(), next);
        if (next.committedOffset() > last.committedOffset()) {
          return true;
        }
      }
    }
    return false;
  }

  void add(OffsetCommitRequestData request, Consumer<ApiMessage> done) {
    parts.add(new Part(request, done));
    for (var topic : request.topics()) {
      var partitions =
          latest.computeIfAbsent(new TopicKey(topic.name(), topic.topicId()), _ -> new TreeMap<>());
      topic.partitions().forEach(offset -> partitions.put(offset.partitionIndex(), offset));
    }
  }

  OffsetCommitRequestData request() {
    var merged = first.duplicate().setTopics(new ArrayList<>());
    latest.forEach(
        (topic, partitions) ->
            merged
                .topics()
                .add(
                    new OffsetCommitRequestTopic()
                        .setName(topic.name())
                        .setTopicId(topic.id())
                        .setPartitions(List.copyOf(partitions.values()))));
    return merged;
  }

  /** Gives each commit the outcome of the last one to the same partition. */
  void answer(ApiMessage response) {
    record Slot(String topic, Uuid id, int partition) {}
    var errors = new HashMap<Slot, Short>();
    for (var topic : ((OffsetCommitResponseData) response).topics()) {
      for (var partition : topic.partitions()) {
        errors.put(
            new Slot(topic.name(), topic.topicId(), partition.partitionIndex()),
            partition.errorCode());
      }
    }
    for (Part part : parts) {
      var own = OffsetCommitRequest.getErrorResponse(part.request(), Errors.NONE);
      for (var topic : own.topics()) {
        for (var partition : topic.partitions()) {
          var slot = new Slot(topic.name(), topic.topicId(), partition.partitionIndex());
          partition.setErrorCode(Objects.requireNonNull(errors.get(slot)));
        }
      }
      part.done().accept(own);
    }
  }
}
