package dev.baton.groups.offsets;

import static java.util.Objects.requireNonNull;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.baton.core.api.Broker;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.Commit;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.Topic;
import dev.baton.groups.proto.GroupTopics;
import dev.baton.groups.proto.Origin;
import dev.baton.groups.request.PendingRequest;
import dev.baton.groups.request.RefusedCommits;
import dev.baton.groups.request.TopicIds;
import dev.baton.groups.shard.Evictions;
import dev.baton.groups.shard.KafkaShard;
import dev.baton.groups.shard.Sequencer;
import dev.baton.groups.shard.ShardLog;
import dev.baton.groups.shard.StartingPoints;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponsePartition;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponseTopic;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.coordinator.group.CommitPartitionValidator;
import org.jspecify.annotations.Nullable;

/** OffsetCommit and OffsetDelete. Kafka's classes validate them, and data partitions store them. */
public final class OffsetWriter {
  private static final short TOPIC_IDS_VERSION = 10;

  /** For a commit that is refused for good. No client repeats one after this code, or rejoins. */
  public static final Errors REFUSED = Errors.INVALID_COMMIT_OFFSET_SIZE;

  private static final Set<Errors> TRY_AGAIN =
      Set.of(Errors.COORDINATOR_LOAD_IN_PROGRESS, Errors.NOT_COORDINATOR);

  private static final Set<Status> HAD_NO_ROOM = Set.of(Status.REFUSED, Status.OVERLOADED);

  private final Broker broker;
  private final ShardLog log;
  private final KafkaShard kafka;
  private final GroupTopicIndex topicIndex;
  private final OffsetStore store;
  private final Sequencer sequencer;
  private final Committers committers;
  private final StartingPoints starts;
  private final Evictions evictions;
  private final HashStream64 hasher = Hashing.xxh3_64().hashStream();

  public OffsetWriter(
      Broker broker,
      ShardLog log,
      KafkaShard kafka,
      GroupTopicIndex topicIndex,
      OffsetStore store,
      Sequencer sequencer,
      Committers committers,
      StartingPoints starts,
      Evictions evictions) {
    this.starts = starts;
    this.evictions = evictions;
    this.broker = broker;
    this.log = log;
    this.kafka = kafka;
    this.topicIndex = topicIndex;
    this.store = store;
    this.sequencer = sequencer;
    this.committers = committers;
  }

  public void commit(PendingRequest pending, OffsetCommitRequestData request) {
    commit(pending, request, /* catalogIsCurrent= */ false);
  }

  private void commit(
      PendingRequest pending, OffsetCommitRequestData request, boolean catalogIsCurrent) {
    var response = new OffsetCommitResponseData();
    var batch = new Batch(pending, request.groupId(), request, response);
    boolean allExist = true;
    for (var asked : request.topics()) {
      Topic topic = find(pending, asked);
      var results =
          new OffsetCommitResponseTopic().setName(asked.name()).setTopicId(asked.topicId());
      response.topics().add(results);
      for (var offset : asked.partitions()) {
        var result = new OffsetCommitResponsePartition().setPartitionIndex(offset.partitionIndex());
        results.partitions().add(result);
        String metadata = Objects.requireNonNullElse(offset.committedMetadata(), "");
        if (topic == null || !TopicIds.has(topic, offset.partitionIndex())) {
          allExist = false;
          result.setErrorCode(unknown(pending, topic).code());
        } else if (metadata.length() > KafkaShard.MAX_METADATA_CHARS) {
          batch.refuseMetadata(result);
        } else {
          batch
              .add(topic, offset.partitionIndex(), result::setErrorCode)
              .setOffset(offset.committedOffset())
              .setLeaderEpoch(meantEpoch(pending.origin(), topic, offset.committedLeaderEpoch()))
              .setMetadata(metadata);
        }
      }
    }
    if (!allExist && !catalogIsCurrent) {
      log.stepWithCurrentCatalog(pending, () -> commit(pending, request, true));
    } else if (batch.carriesOn()) {
      batch.send();
    } else {
      committers.learn(
          pending, Map.of(request.groupId(), batch.partitions()), batch::sendAfterLearning);
    }
  }

  public void delete(PendingRequest pending, OffsetDeleteRequestData request) {
    if (request.groupId().isEmpty()) {
      throw Errors.INVALID_GROUP_ID.exception();
    }
    log.stepWithCurrentCatalog(
        pending,
        () ->
            committers.learn(
                pending,
                Map.of(request.groupId(), planDeletion(pending, request).partitions()),
                () -> planDeletion(pending, request).sendAfterLearning()));
  }

  private Batch planDeletion(PendingRequest pending, OffsetDeleteRequestData request) {
    var response =
        kafka.read(groups -> groups.deleteOffsets(pending.context(), request)).response();
    GroupTopics entry = topicIndex.of(request.groupId());
    var batch = new Batch(pending, request.groupId(), null, response);
    for (var asked : response.topics()) {
      Topic topic = broker.catalog().topic(asked.name());
      for (var result : asked.partitions()) {
        if (topic == null || !TopicIds.has(topic, result.partitionIndex())) {
          result.setErrorCode(Errors.UNKNOWN_TOPIC_OR_PARTITION.code());
        } else if (result.errorCode() == Errors.NONE.code()
            && GroupTopicIndex.has(entry, topic.getNumber())) {
          batch.add(topic, result.partitionIndex(), result::setErrorCode);
        }
      }
    }
    return batch;
  }

  private @Nullable Topic find(PendingRequest pending, OffsetCommitRequestTopic asked) {
    return pending.version() >= TOPIC_IDS_VERSION
        ? TopicIds.find(broker.catalog(), asked.topicId())
        : broker.catalog().topic(asked.name());
  }

  /** A recreated topic's partitions would take a 0 for a position in the deleted topic. */
  private static int meantEpoch(Origin origin, Topic topic, int epoch) {
    return epoch == 0 && topic.getFirstEpoch() > 0 && origin.getEpochDefaultsToZero() ? -1 : epoch;
  }

  private static Errors unknown(PendingRequest pending, @Nullable Topic topic) {
    return topic == null && pending.version() >= TOPIC_IDS_VERSION
        ? Errors.UNKNOWN_TOPIC_ID
        : Errors.UNKNOWN_TOPIC_OR_PARTITION;
  }

  private static Errors refusalOfRewind(Origin origin) {
    if (origin.getMayBeForced()) {
      // Only nodes of feature level 5 set this on a commit. They pass the code on to kafkajs, which
      // would stop for good at the other.
      return Errors.REBALANCE_IN_PROGRESS;
    }
    // Java repeats only what its caller waits for, and so only a real seek back.
    return origin.getJava() ? Errors.COORDINATOR_LOAD_IN_PROGRESS : REFUSED;
  }

  /** A partition's place in the response. */
  private interface Result {
    void setErrorCode(short code);
  }

  /** One request's writes, and what their outcomes mean for its answer. */
  private final class Batch {
    private final PendingRequest pending;
    private final String group;

    /** Null for a deletion. */
    private final @Nullable OffsetCommitRequestData request;

    private final ApiMessage response;
    private final List<Write> writes = new ArrayList<>();
    private List<OffsetCommitResponsePartition> tooLarge = List.of();
    private boolean superseded;
    private boolean fenced;
    private boolean metDeletedTopic;
    private boolean mayBeRepeated;

    Batch(
        PendingRequest pending,
        String group,
        @Nullable OffsetCommitRequestData request,
        ApiMessage response) {
      this.pending = pending;
      this.group = group;
      this.request = request;
      this.response = response;
    }

    Commit.Builder add(Topic topic, int index, Result result) {
      var write = new Write(topic, new PartitionId(topic.getNumber(), index), result);
      writes.add(write);
      return write.commit;
    }

    /** As in Kafka, a refusal of the member takes this one's place. */
    void refuseMetadata(OffsetCommitResponsePartition result) {
      if (tooLarge.isEmpty()) {
        tooLarge = new ArrayList<>();
      }
      tooLarge.add(result.setErrorCode(Errors.OFFSET_METADATA_TOO_LARGE.code()));
    }

    List<PartitionId> partitions() {
      return writes.stream().map(Write::partition).toList();
    }

    /** Whether this connection made the last change to every one of the offsets. */
    boolean carriesOn() {
      Committers.Group known = committers.of(group);
      for (Write write : writes) {
        write.last = known.last(write.partition);
        if (write.last == null || write.last.connection != pending.origin().getConnection()) {
          return false;
        }
      }
      return true;
    }

    void sendAfterLearning() {
      if (refusesMember()) {
        return;
      }
      Committers.Group known = committers.of(group);
      long identity = identity();
      for (Write write : writes) {
        write.last = known.last(write.partition);
        if (write.last == null) {
          mayBeRepeated = true;
          write.refuse(Errors.COORDINATOR_LOAD_IN_PROGRESS);
        } else if (!committers.mayReplace(group, write.last, pending, generation(), identity)) {
          boolean byAdmin = isByAdmin(write, write.last, identity);
          if (byAdmin && committers.canConfirm(pending)) {
            committers.doubt(pending);
            return;
          } else if (!byAdmin || !committers.isConfirmed(group, write.last, pending)) {
            mayBeRepeated = true;
            write.refuse(sequencer.refuseAsLate(pending));
          }
        }
      }
      writes.removeIf(write -> write.last == null);
      if (validate()) {
        for (Write write : writes) {
          known.keep(write.partition, requireNonNull(write.last));
          known.lastAdmitted = pending.origin().getConnection();
        }
        stampAndSend();
      }
    }

    /** A consumer may have left a commit behind on a connection whose close has yet to arrive. */
    private boolean isByAdmin(Write write, Committer last, long identity) {
      return request == null
          || (request.generationIdOrMemberEpoch() < 0 && pending.origin().getAdmin())
          || (request.generationIdOrMemberEpoch() < 0
              && write.commit.getLeaderEpoch() < 0
              && (last.identity != identity || last.isPosition));
    }

    void send() {
      if (validate()) {
        stampAndSend();
      }
    }

    /** If the member may not commit, says so and returns false. */
    private boolean validate() {
      if (request == null || (writes.isEmpty() && tooLarge.isEmpty())) {
        return true;
      }
      try {
        boolean stores = !writes.isEmpty();
        if (stores && topicIndex.of(group).getTopicsCount() == 0) {
          kafka.budget().requireForNewcomer();
        }
        CommitPartitionValidator validator = validateMember(request, stores);
        if (evictions.mayRepeatOldCommit(group, request.memberId()) && lowersAnOffset()) {
          throw Errors.UNKNOWN_MEMBER_ID.exception();
        }
        // Kafka has nothing to validate in the member's current epoch.
        if (!CommitPartitionValidator.NO_OP.equals(validator)) {
          refuseOvertaken();
        }
        return true;
      } catch (ApiException refusal) {
        refuseAll(refusal);
        return false;
      }
    }

    private boolean lowersAnOffset() {
      return writes.stream().anyMatch(it -> requireNonNull(it.last).isAbove(it.commit.getOffset()));
    }

    /**
     * This comes before any retriable refusal. Java would repeat a former member's offsets as a
     * non-member's or a new member's, and those would be stored.
     */
    private boolean refusesMember() {
      if (request == null || generation() == 0 || writes.isEmpty()) {
        return false;
      }
      try {
        validateMember(request, /* stores= */ false);
        return false;
      } catch (ApiException refusal) {
        refuseAll(refusal);
        return true;
      }
    }

    private CommitPartitionValidator validateMember(OffsetCommitRequestData asked, boolean stores) {
      CommitPartitionValidator validator = kafka.validateCommit(pending, asked, stores);
      for (Write write : writes) {
        Uuid id = TopicIds.of(broker.catalog(), write.topic);
        validator.validate(write.topic.getName(), id, write.partition.index());
      }
      return validator;
    }

    private void refuseAll(ApiException refusal) {
      Errors error = Errors.forException(refusal);
      writes.forEach(write -> write.refuse(error));
      tooLarge.forEach(result -> result.setErrorCode(error.code()));
      log.answerProven(pending, response);
    }

    /**
     * A member made its commit of an old epoch before one of a later epoch, whenever it arrives.
     */
    private void refuseOvertaken() {
      for (Write write : writes) {
        Committer last = requireNonNull(write.last);
        if (last.generation > generation() && isOwnOfAnotherEpoch(last)) {
          write.refuse(REFUSED);
        }
      }
      writes.removeIf(write -> write.last == null);
    }

    private boolean isOwnOfAnotherEpoch(Committer last) {
      return request != null
          && generation() > 0
          && last.generation > 0
          && last.generation != generation()
          && kafka.hasMemberEpochs(group)
          && last.identity
              == Committer.identity(hasher, last.generation, request.memberId(), pending.origin());
    }

    /** Tokens are given in the order of validation. */
    private void stampAndSend() {
      long creation = enterTopics();
      long identity = identity();
      long nowMs = broker.scheduler().nowMs();
      Origin origin = pending.origin();
      var sought = new ArrayList<PartitionId>();
      for (Write write : writes) {
        if (generation() > 0 && write.commit.getOffset() < 0) {
          sought.add(write.partition);
        }
        Route route = broker.route(write.partition);
        write.partitionEpoch = route == null ? 0 : route.getLeaderEpoch();
        write.isRepeat =
            request != null
                && route != null
                && !route.getDeleted()
                && requireNonNull(write.last).connection == origin.getConnection()
                && write.last.holds(write.commit, identity, write.partitionEpoch);
        if (write.isRepeat) {
          continue;
        }
        write
            .commit
            .setGroup(group)
            .setGroupCreation(creation)
            .setToken(sequencer.next(nowMs))
            .setCommitter(identity)
            .setConnection(origin.getConnection())
            .setGeneration(generation());
        write.isFirst = requireNonNull(write.last).counter == 0;
        Committer last = requireNonNull(write.last);
        boolean sameSender = last.identity == identity || isOwnOfAnotherEpoch(last);
        last.note(
            write.commit,
            sameSender,
            origin,
            pending.isLocal(),
            nowMs,
            sequencer.term().openedAtMs());
      }
      if (!sought.isEmpty()) {
        starts.onSeekToEnd(group, sought);
      }
      store.write(pending, group, writes, this::written);
    }

    /** A deleted topic's name may belong to a new one, of which this node has yet to hear. */
    private void written() {
      if (!metDeletedTopic) {
        answer();
        return;
      }
      broker
          .topics()
          .confirm(
              reply -> {
                for (Write write : writes) {
                  if (write.isDeleted && Replies.isOk(reply) && !isReplaced(write.topic)) {
                    write.refuse(unknown(pending, null));
                  }
                }
                answer();
              });
    }

    private boolean isReplaced(Topic deleted) {
      Topic named = broker.catalog().topic(deleted.getName());
      return pending.version() < TOPIC_IDS_VERSION
          && named != null
          && named.getNumber() != deleted.getNumber();
    }

    /** Returns the group's creation id. */
    private long enterTopics() {
      GroupTopics entry = topicIndex.of(group);
      for (Write write : writes) {
        if (!GroupTopicIndex.has(entry, write.partition.topic())) {
          return topicIndex.enter(
              group,
              partitions().stream().map(PartitionId::topic).toList(),
              committers.deletedBy(group));
        }
      }
      return entry.getCreation();
    }

    private int generation() {
      return request == null ? 0 : Math.max(0, request.generationIdOrMemberEpoch());
    }

    private long identity() {
      return request == null
          ? 0
          : Committer.identity(
              hasher, request.generationIdOrMemberEpoch(), request.memberId(), pending.origin());
    }

    private void answer() {
      if (mayBeRepeated) {
        // Its client repeats the whole of it, with the offsets that have been stored.
        writes.stream()
            .map(write -> write.last)
            .filter(Objects::nonNull)
            .forEach(last -> last.failed(broker.scheduler().nowMs()));
      }
      if (superseded) {
        answerSuperseded();
      } else if (request != null) {
        pending.answer(response);
      } else if (fenced) {
        pending.handBack();
      } else {
        log.answerProven(pending, response);
      }
    }

    /**
     * If this term still runs, the commit that won was validated after this one, which counts as
     * stored and then replaced. Otherwise the winner may be the older of the two, so success would
     * be a lie; or the newer, so a repeat with a new token would rewind. The client must decide.
     */
    private void answerSuperseded() {
      log.prove(
          current -> {
            if (current && !fenced) {
              pending.answer(response);
            } else {
              pending.answer(pending.failure(Errors.NOT_COORDINATOR.exception()));
            }
          });
    }

    private final class Write implements OffsetStore.Write {
      final Topic topic;
      final PartitionId partition;
      final Result result;
      final Commit.Builder commit = Commit.newBuilder();

      int partitionEpoch;
      boolean isRepeat;
      boolean isFirst;
      boolean isDeleted;

      /** Null once the write is refused. */
      @Nullable Committer last;

      Write(Topic topic, PartitionId partition, Result result) {
        this.topic = topic;
        this.partition = partition;
        this.result = result;
      }

      @Override
      public PartitionId partition() {
        return partition;
      }

      @Override
      public Commit.Builder commit() {
        return commit;
      }

      @Override
      public boolean isRepeat() {
        return isRepeat;
      }

      @Override
      public void accept(Reply reply) {
        if (isFirst && HAD_NO_ROOM.contains(reply.getStatus())) {
          committers.of(group).dropIfLatest(partition, commit.getToken().getCounter());
        }
        switch (reply.getStatus()) {
          case OK -> {
            if (!isRepeat) {
              requireNonNull(last).stored(commit, partitionEpoch);
            }
          }
          case SUPERSEDED -> superseded = true;
          case FENCED -> {
            fenced = true;
            refuse(RefusedCommits.FENCED);
          }
          case REWIND -> refuse(refusalOfRewind(pending.origin()));
          case REFUSED -> refuse(REFUSED);
          case NOT_FOUND -> {
            isDeleted = true;
            metDeletedTopic = true;
            mayBeRepeated = true;
            refuse(Errors.COORDINATOR_LOAD_IN_PROGRESS);
          }
          default -> {
            requireNonNull(last).failed(broker.scheduler().nowMs());
            mayBeRepeated = true;
            refuse(Errors.COORDINATOR_LOAD_IN_PROGRESS);
          }
        }
      }

      void refuse(Errors error) {
        result.setErrorCode(error.code());
        last = null;
        // Admin clients repeat a deletion only after an error for the whole of it.
        if (response instanceof OffsetDeleteResponseData deletion && TRY_AGAIN.contains(error)) {
          deletion.setErrorCode(error.code());
        }
      }
    }
  }
}
