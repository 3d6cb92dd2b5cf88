package dev.baton.groups;

import dev.baton.core.model.BarrierRequest;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.AdoptedKafka;
import dev.baton.core.proto.Leg;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.Topic;
import dev.baton.core.service.BoundLookups;
import dev.baton.core.service.LookupBudget;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Nodes 1 and 2 of the cluster "old", node 3 of "new", and the state that they share. */
final class FakeRealm {
  final FakeClock clock = new FakeClock();
  final Map<String, Topic> topics = new LinkedHashMap<>();
  final Map<String, String> configs = new LinkedHashMap<>();
  final FakeNode one = new FakeNode(this, 1, "old");
  final FakeNode two = new FakeNode(this, 2, "old");
  final FakeNode three = new FakeNode(this, 3, "new");
  final List<FakeNode> serving = new ArrayList<>(List.of(one, two, three));
  final List<FakeNode> shedding = new ArrayList<>();
  final AdoptedKafka.Builder kafka = AdoptedKafka.newBuilder();
  Request lastWrite = Request.getDefaultInstance();
  long catalogVersion;
  long lastProducerId;
  int partitionEpoch;
  long startOffset;

  /** What the partitions of index 0 answer when they have compared their logs with Kafka's. */
  Reply comparison = Replies.OK;

  long endOffset;
  long partitionsOpenAtMs = Long.MIN_VALUE;
  boolean catalogDown;
  boolean partitionsDown;
  int downIndex = -1;
  boolean partitionsFull;
  boolean shardsDown;

  private final Map<PartitionId, FakePartition> partitions = new HashMap<>();
  private final Map<PartitionId, FakeShard> shards = new HashMap<>();
  private final Map<PartitionId, BoundLookups> lookups = new HashMap<>();
  private int nextTopic = PartitionId.FIRST_USER_TOPIC;

  /** Creates the topic, or grows it. */
  Topic topic(String name, int partitionCount) {
    Topic old = topics.get(name);
    Topic topic =
        Topic.newBuilder()
            .setName(name)
            .setNumber(old == null ? nextTopic++ : old.getNumber())
            .addAllFirstLegs(Collections.nCopies(partitionCount, Leg.getDefaultInstance()))
            .build();
    topics.put(name, topic);
    publish();
    return topic;
  }

  void deleteTopic(String name) {
    topics.remove(name);
    publish();
  }

  void publish() {
    catalogVersion++;
    Stream.of(one, two, three).filter(node -> !node.lagging).forEach(FakeNode::catchUp);
  }

  FakeShard shardOf(String group) {
    return shard(PartitionId.shardOf(group));
  }

  FakeShard shard(PartitionId id) {
    return shards.computeIfAbsent(id, _ -> new FakeShard(id.index(), one));
  }

  Reply apply(PartitionId partition, Request request) {
    lastWrite = request.hasWrite() ? request : lastWrite;
    if (topics.values().stream().noneMatch(topic -> topic.getNumber() == partition.topic())) {
      return Replies.of(Status.NOT_FOUND);
    }
    if (partitionsFull && (request.hasWrite() || request.getBarrier().hasPendingCommit())) {
      return Replies.refused("full");
    }
    if (request.getBarrier().getComparesWithKafka() && partition.index() == 0) {
      return comparison;
    }
    if (request.hasBarrier() && !partitionsDown && partition.index() != downIndex) {
      var bounds = Reply.newBuilder().setStartOffset(startOffset).setOffset(endOffset).build();
      return lookups
          .computeIfAbsent(partition, _ -> new BoundLookups(new LookupBudget(1 << 20), 0))
          .onAnswer(BarrierRequest.of(request), bounds, clock.nowMs());
    }
    return partitionsDown || partition.index() == downIndex
        ? Replies.of(Status.NO_LEADER)
        : partition(partition).apply(request);
  }

  FakePartition partition(PartitionId id) {
    return partitions.computeIfAbsent(id, _ -> new FakePartition());
  }
}
