package dev.baton.groups.offsets;

import dev.baton.core.api.Broker;
import dev.baton.core.model.Gather;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.Commit;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.Topic;
import dev.baton.groups.proto.GroupTopics;
import dev.baton.groups.request.PendingRequest;
import dev.baton.groups.request.TopicIds;
import dev.baton.groups.shard.KafkaShard;
import dev.baton.groups.shard.ShardLog;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopics;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartitions;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopics;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.apache.kafka.common.requests.OffsetFetchResponse;
import org.jspecify.annotations.Nullable;

/**
 * OffsetFetch, linearizably. "No offset" makes a consumer reset its position, so it is said only as
 * a fact. Any doubt fails the whole group with the one code that every client retries.
 */
public final class OffsetReader {
  private final Broker broker;
  private final ShardLog log;
  private final KafkaShard kafka;
  private final GroupTopicIndex topicIndex;
  private final OffsetStore store;

  public OffsetReader(
      Broker broker,
      ShardLog log,
      KafkaShard kafka,
      GroupTopicIndex topicIndex,
      OffsetStore store) {
    this.broker = broker;
    this.log = log;
    this.kafka = kafka;
    this.topicIndex = topicIndex;
    this.store = store;
  }

  public void fetch(PendingRequest pending, OffsetFetchRequest request) {
    List<OffsetFetchRequestGroup> asked = request.groups();
    if (asked.stream().allMatch(group -> namesKnownPartitions(pending, group))) {
      fetchKnown(pending, asked);
    } else {
      log.stepWithCurrentCatalog(pending, () -> fetchKnown(pending, asked));
    }
  }

  private void fetchKnown(PendingRequest pending, List<OffsetFetchRequestGroup> asked) {
    var reads = asked.stream().map(group -> new GroupRead(pending, group)).toList();
    log.afterProof(
        pending,
        () -> {
          var gather = new Gather();
          var results = new ArrayList<OffsetFetchResponseGroup>();
          reads.forEach(read -> read.run(gather.part(results::add)));
          gather.then(
              () -> {
                if (reads.stream().anyMatch(read -> read.fenced)) {
                  pending.handBack();
                } else {
                  var response = new OffsetFetchResponse.Builder(results);
                  pending.answer(response.build(pending.version()).data());
                }
              });
        });
  }

  private boolean namesKnownPartitions(PendingRequest pending, OffsetFetchRequestGroup group) {
    if (group.topics() == null) {
      return false;
    }
    for (var asked : group.topics()) {
      Topic topic = find(pending, asked);
      if (topic == null
          || !asked.partitionIndexes().stream().allMatch(i -> TopicIds.has(topic, i))) {
        return false;
      }
    }
    return true;
  }

  private @Nullable Topic find(PendingRequest pending, OffsetFetchRequestTopics asked) {
    return OffsetFetchRequest.useTopicIds(pending.version())
        ? TopicIds.find(broker.catalog(), asked.topicId())
        : broker.catalog().topic(asked.name());
  }

  /** One group's part. It takes what it needs from memory at once, for the proof to cover. */
  private final class GroupRead {
    private record Slot(PartitionId partition, OffsetFetchResponsePartitions result) {}

    private final PendingRequest pending;
    private final OffsetFetchRequestGroup asked;
    private final GroupTopics entry;
    private final OffsetFetchResponseGroup response;
    private final List<Slot> slots = new ArrayList<>();
    private final Set<OffsetFetchResponsePartitions> found =
        Collections.newSetFromMap(new IdentityHashMap<>());
    private Errors error = Errors.NONE;
    private boolean fenced;

    GroupRead(PendingRequest pending, OffsetFetchRequestGroup asked) {
      this.pending = pending;
      this.asked = asked;
      entry = topicIndex.of(asked.groupId());
      response = new OffsetFetchResponseGroup().setGroupId(asked.groupId());
      try {
        var member = asked.duplicate().setTopics(List.of());
        kafka.read(groups -> groups.fetchOffsets(member, KafkaShard.LATEST));
      } catch (ApiException refusal) {
        error = Errors.forException(refusal);
        return;
      }
      if (asked.topics() == null) {
        topicIndex.liveTopics(entry).forEach(topic -> plan(topic, whole(topic)));
      } else {
        asked.topics().forEach(named -> plan(find(pending, named), named));
      }
    }

    private OffsetFetchRequestTopics whole(Topic topic) {
      return new OffsetFetchRequestTopics()
          .setName(topic.getName())
          .setTopicId(TopicIds.of(broker.catalog(), topic))
          .setPartitionIndexes(IntStream.range(0, topic.getFirstLegsCount()).boxed().toList());
    }

    private void plan(@Nullable Topic topic, OffsetFetchRequestTopics named) {
      var results =
          new OffsetFetchResponseTopics().setName(named.name()).setTopicId(named.topicId());
      response.topics().add(results);
      boolean committed = topic != null && entry.getTopicsList().contains(topic.getNumber());
      for (int index : named.partitionIndexes()) {
        var result =
            new OffsetFetchResponsePartitions()
                .setPartitionIndex(index)
                .setCommittedOffset(OffsetFetchResponse.INVALID_OFFSET);
        results.partitions().add(result);
        if (topic == null && OffsetFetchRequest.useTopicIds(pending.version())) {
          result.setErrorCode(Errors.UNKNOWN_TOPIC_ID.code());
        } else if (topic != null && committed && TopicIds.has(topic, index)) {
          slots.add(new Slot(new PartitionId(topic.getNumber(), index), result));
        }
      }
    }

    void run(Consumer<OffsetFetchResponseGroup> done) {
      store.afterCommits(
          asked.groupId(),
          () -> {
            var gather = new Gather();
            for (Slot slot : slots) {
              store.read(
                  slot.partition(), asked.groupId(), gather.part(reply -> fill(slot, reply)));
            }
            gather.then(() -> done.accept(result()));
          });
    }

    private void fill(Slot slot, Reply reply) {
      Commit commit = reply.getCommit();
      if (!Replies.isOk(reply)) {
        fenced |= reply.getStatus() == Status.FENCED;
        error = Errors.COORDINATOR_LOAD_IN_PROGRESS;
      } else if (commit.hasOffset() && commit.getGroupCreation() == entry.getCreation()) {
        found.add(slot.result());
        slot.result()
            .setCommittedOffset(commit.getOffset())
            .setCommittedLeaderEpoch(commit.getLeaderEpoch())
            .setMetadata(commit.getMetadata());
      }
    }

    private OffsetFetchResponseGroup result() {
      if (error != Errors.NONE) {
        return OffsetFetchResponse.groupError(asked, error, pending.version());
      }
      if (asked.topics() == null) {
        for (var topic : response.topics()) {
          topic.partitions().removeIf(result -> !found.contains(result));
        }
        response.topics().removeIf(topic -> topic.partitions().isEmpty());
      }
      return response;
    }
  }
}
