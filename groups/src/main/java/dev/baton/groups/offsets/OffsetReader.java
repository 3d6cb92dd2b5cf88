package dev.baton.groups.offsets;

import dev.baton.core.api.Broker;
import dev.baton.core.model.Gather;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.Commit;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.Topic;
import dev.baton.core.proto.Transaction;
import dev.baton.groups.proto.GroupTopics;
import dev.baton.groups.request.PendingRequest;
import dev.baton.groups.request.TopicIds;
import dev.baton.groups.shard.Evictions;
import dev.baton.groups.shard.KafkaShard;
import dev.baton.groups.shard.ShardLog;
import dev.baton.groups.shard.StartingPoints;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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
  /** What a partition or a topic takes of the answer's room, beside its metadata or name. */
  private static final int BYTES_PER_ITEM = 64;

  /** An offset's size is known only once it has been read, so few reads are under way at a time. */
  private static final int LEAST_READS = 32;

  private static final int MOST_READS = 512;

  private final Broker broker;
  private final ShardLog log;
  private final KafkaShard kafka;
  private final GroupTopicIndex topicIndex;
  private final OffsetStore store;
  private final StartingPoints starts;
  private final Evictions evictions;
  private final PendingOffsets pendingOffsets;

  public OffsetReader(
      Broker broker,
      ShardLog log,
      KafkaShard kafka,
      GroupTopicIndex topicIndex,
      OffsetStore store,
      StartingPoints starts,
      Evictions evictions,
      PendingOffsets pendingOffsets) {
    this.pendingOffsets = pendingOffsets;
    this.starts = starts;
    this.evictions = evictions;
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
    var fetch = new Fetch(pending);
    var reads = new ArrayList<GroupRead>();
    for (var group : asked) {
      reads.add(new GroupRead(fetch, group));
      if (fetch.isTooLarge()) {
        pending.refuseAsTooLarge();
        return;
      }
    }
    log.afterProof(
        pending,
        () -> {
          var gather = new Gather();
          reads.forEach(read -> read.run(gather));
          gather.then(
              () -> {
                if (reads.stream().anyMatch(read -> read.fenced)) {
                  pending.handBack();
                } else if (fetch.isTooLarge()) {
                  pending.refuseAsTooLarge();
                } else {
                  answer(pending, reads);
                }
              });
        });
  }

  private void answer(PendingRequest pending, List<GroupRead> reads) {
    Runnable answer =
        () -> {
          var results = reads.stream().map(GroupRead::result).toList();
          pending.answer(new OffsetFetchResponse.Builder(results).build(pending.version()).data());
        };
    if (!pending.origin().getRejoinsToFollow()
        || reads.size() != 1
        || reads.getFirst().error != Errors.NONE
        || reads.getFirst().asked.topics() == null) {
      answer.run();
      return;
    }
    GroupRead read = reads.getFirst();
    starts.find(
        pending,
        read.asked.groupId(),
        read.summary(),
        positions -> {
          read.resumeAt(positions);
          answer.run();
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

  /** One request's room and reads. */
  private static final class Fetch {
    final PendingRequest pending;
    private final Queue<Consumer<Runnable>> waiting = new ArrayDeque<>();
    private int freeReads;
    private long bytes;
    private boolean starting;

    Fetch(PendingRequest pending) {
      this.pending = pending;
      freeReads =
          Math.clamp(
              pending.answerLimitBytes() / KafkaShard.MAX_METADATA_CHARS, LEAST_READS, MOST_READS);
    }

    boolean isTooLarge() {
      return bytes > pending.answerLimitBytes();
    }

    /** The read runs what it is given once it has ended, which may be at once. */
    void read(Consumer<Runnable> read) {
      waiting.add(read);
      startReads();
    }

    private void startReads() {
      if (starting) {
        return;
      }
      starting = true;
      while (freeReads > 0 && !waiting.isEmpty()) {
        freeReads--;
        waiting
            .remove()
            .accept(
                () -> {
                  freeReads++;
                  startReads();
                });
      }
      starting = false;
    }
  }

  /** One group's part. It takes what it needs from memory at once, for the proof to cover. */
  private final class GroupRead {
    private record Slot(PartitionId partition, OffsetFetchResponsePartitions result) {}

    private final Fetch fetch;
    private final PendingRequest pending;
    private final OffsetFetchRequestGroup asked;
    private final GroupTopics entry;
    private final OffsetFetchResponseGroup response;
    private final List<Slot> slots = new ArrayList<>();

    /** Those of topics on which the group has never committed, which need no read. */
    private final List<Slot> unread = new ArrayList<>();

    private final Set<OffsetFetchResponsePartitions> found =
        Collections.newSetFromMap(new IdentityHashMap<>());

    /** The partitions of {@link #slots}, once a transaction has offsets of the group pending. */
    private final Set<PartitionId> wanted = new HashSet<>();

    private final Set<PartitionId> unstable = new HashSet<>();
    private final Set<Integer> consumedTopics = new HashSet<>();
    private Errors error = Errors.NONE;
    private boolean fenced;

    GroupRead(Fetch fetch, OffsetFetchRequestGroup asked) {
      this.fetch = fetch;
      pending = fetch.pending;
      this.asked = asked;
      entry = topicIndex.of(asked.groupId());
      response = new OffsetFetchResponseGroup().setGroupId(asked.groupId());
      try {
        var member = asked.duplicate().setTopics(List.of());
        if (member.memberId() == null && member.memberEpoch() >= 0) {
          // Kafka would look the null up, and throw.
          member.setMemberId("");
        }
        kafka.read(groups -> groups.fetchOffsets(member, KafkaShard.LATEST));
      } catch (ApiException refusal) {
        error = Errors.forException(refusal);
        return;
      }
      if (asked.memberId() != null) {
        evictions.onOffsetsRead(asked.groupId(), asked.memberId());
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
      fetch.bytes +=
          named.name().length() + BYTES_PER_ITEM * (1L + named.partitionIndexes().size());
      if (fetch.isTooLarge()) {
        return;
      }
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
        } else if (topic != null && TopicIds.has(topic, index)) {
          (committed ? slots : unread)
              .add(new Slot(new PartitionId(topic.getNumber(), index), result));
        }
      }
    }

    StartingPoints.Found summary() {
      return new StartingPoints.Found(
          slots.stream()
              .filter(it -> it.result().committedOffset() >= 0)
              .map(Slot::partition)
              .toList(),
          uncommitted().map(Slot::partition).toList(),
          consumedTopics);
    }

    private Stream<Slot> uncommitted() {
      return Stream.concat(slots.stream(), unread.stream())
          .filter(
              slot -> slot.result().committedOffset() < 0 && !unstable.contains(slot.partition()));
    }

    /** See {@link StartingPoints}. */
    void resumeAt(Map<PartitionId, Long> positions) {
      for (Slot slot : uncommitted().toList()) {
        var result = slot.result();
        result.setCommittedOffset(
            positions.getOrDefault(slot.partition(), result.committedOffset()));
      }
    }

    void run(Gather groups) {
      groups.partStarted();
      var settling = new Gather();
      pendingOffsets
          .of(asked.groupId())
          .forEach((transaction, partitions) -> settle(transaction, partitions, settling));
      settling.then(() -> readAll(groups));
    }

    /**
     * A producer is told of its commit before the marker gets here, so only its coordinator knows
     * whether the offsets count. While they may yet, a consumer that reads the last ones would
     * process the transaction's input again.
     */
    private void settle(Transaction transaction, List<PartitionId> partitions, Gather settling) {
      if (wanted.isEmpty()) {
        slots.forEach(slot -> wanted.add(slot.partition()));
      }
      if (partitions.stream().noneMatch(wanted::contains)) {
        return;
      }
      boolean requireStable = ((OffsetFetchRequest) pending.request()).requireStable();
      pendingOffsets.settle(
          transaction,
          settling.part(
              outcome -> {
                if (outcome != PendingOffsets.Outcome.SETTLED && requireStable) {
                  unstable.addAll(partitions);
                } else if (outcome == PendingOffsets.Outcome.UNKNOWN) {
                  error = Errors.COORDINATOR_LOAD_IN_PROGRESS;
                }
              }));
    }

    private void readAll(Gather groups) {
      store.afterCommits(
          asked.groupId(),
          () -> {
            var gather = new Gather();
            for (Slot slot : slots) {
              Consumer<Boolean> part = gather.part(_ -> {});
              fetch.read(
                  ended ->
                      read(
                          slot,
                          () -> {
                            ended.run();
                            part.accept(true);
                          }));
            }
            gather.then(groups::partDone);
          });
    }

    private void read(Slot slot, Runnable done) {
      if (error != Errors.NONE || fetch.isTooLarge()) {
        done.run();
        return;
      } else if (unstable.contains(slot.partition())) {
        found.add(slot.result().setErrorCode(Errors.UNSTABLE_OFFSET_COMMIT.code()));
        done.run();
        return;
      }
      store.read(
          slot.partition(),
          asked.groupId(),
          reply -> {
            fill(slot, reply);
            done.run();
          });
    }

    private void fill(Slot slot, Reply reply) {
      Commit commit = reply.getCommit();
      if (!Replies.isOk(reply)) {
        fenced |= reply.getStatus() == Status.FENCED;
        error = Errors.COORDINATOR_LOAD_IN_PROGRESS;
      } else if (commit.hasOffset() && commit.getGroupCreation() == entry.getCreation()) {
        found.add(slot.result());
        if (commit.getOffset() >= 0 && (commit.getGeneration() > 0 || commit.getDecided())) {
          consumedTopics.add(slot.partition().topic());
        }
        fetch.bytes += commit.getMetadataBytes().size();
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
