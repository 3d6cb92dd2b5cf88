package dev.baton.groups.offsets;

import static java.util.Objects.requireNonNull;

import com.dynatrace.hash4j.hashing.HashStream64;
import dev.baton.core.api.Broker;
import dev.baton.core.model.Adoptions;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.Commit;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.Token;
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
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponsePartition;
import org.apache.kafka.common.message.OffsetDeleteResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.coordinator.group.CommitPartitionValidator;
import org.jspecify.annotations.Nullable;

/** One request's writes, and what their outcomes mean for its answer. */
final class OffsetBatch {
  /** The parts of a coordinator's term that all its batches use. */
  record Context(
      Broker broker,
      ShardLog log,
      KafkaShard kafka,
      GroupTopicIndex topicIndex,
      OffsetStore store,
      Sequencer sequencer,
      Committers committers,
      StartingPoints starts,
      Evictions evictions,
      PendingOffsets pendingOffsets,
      HashStream64 hasher) {}

  /** A partition's place in the response. */
  interface Result {
    void setErrorCode(short code);
  }

  private static final Set<Errors> TRY_AGAIN =
      Set.of(Errors.COORDINATOR_LOAD_IN_PROGRESS, Errors.NOT_COORDINATOR);

  private static final Set<Status> HAD_NO_ROOM = Set.of(Status.REFUSED, Status.OVERLOADED);

  private final Context term;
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

  OffsetBatch(
      Context term,
      PendingRequest pending,
      String group,
      @Nullable OffsetCommitRequestData request,
      ApiMessage response) {
    this.term = term;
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
    Committers.Group known = term.committers().of(group);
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
    Committers.Group known = term.committers().of(group);
    long identity = identity();
    for (Write write : writes) {
      write.last = known.last(write.partition);
      if (write.last == null) {
        mayBeRepeated = true;
        write.refuse(Errors.COORDINATOR_LOAD_IN_PROGRESS);
      } else if (!term.committers().mayReplace(group, write.last, pending, generation(), identity)
          && !write.last.isImportedAndNotLoweredBy(write.commit)) {
        boolean byAdmin = isByAdmin(write, write.last, identity);
        if (byAdmin && term.committers().canConfirm(pending)) {
          term.committers().doubt(pending);
          return;
        } else if (!byAdmin || !term.committers().isConfirmed(group, write.last, pending)) {
          mayBeRepeated = true;
          write.refuse(term.sequencer().refuseAsLate(pending));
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
      if (stores && term.topicIndex().of(group).getTopicsCount() == 0) {
        term.kafka().budget().requireForNewcomer();
      }
      CommitPartitionValidator validator = validateMember(request, stores);
      if ((term.evictions().mayRepeatOldCommit(group, request.memberId()) && lowersAnOffset())
          || rewindsSuccessor(request)) {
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

  /**
   * A Java KIP-848 member that has passed {@code max.poll.interval.ms} drops its epoch by itself,
   * and commits what it has handled under its member id alone. An empty group would take that for
   * the commit of a consumer with {@code assign}, which in Java names no member.
   */
  private boolean rewindsSuccessor(OffsetCommitRequestData asked) {
    if (generation() > 0 || asked.memberId().isEmpty() || !pending.origin().getJava()) {
      return false;
    }
    for (Write write : writes) {
      Committer last = requireNonNull(write.last);
      if (last.isAbove(write.commit.getOffset())
          && last.identity != identity()
          && !isByMember(last, asked.memberId())) {
        return true;
      }
    }
    return false;
  }

  private boolean isByMember(Committer last, String memberId) {
    return last.generation > 0
        && last.identity
            == Committer.identity(term.hasher(), last.generation, memberId, pending.origin());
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
    CommitPartitionValidator validator = term.kafka().validateCommit(pending, asked, stores);
    for (Write write : writes) {
      Uuid id = TopicIds.of(term.broker().catalog(), write.topic);
      validator.validate(write.topic.getName(), id, write.partition.index());
    }
    return validator;
  }

  private void refuseAll(ApiException refusal) {
    Errors error = Errors.forException(refusal);
    writes.forEach(write -> write.refuse(error));
    tooLarge.forEach(result -> result.setErrorCode(error.code()));
    term.log().answerProven(pending, response);
  }

  /** A member made its commit of an old epoch before one of a later epoch, whenever it arrives. */
  private void refuseOvertaken() {
    for (Write write : writes) {
      Committer last = requireNonNull(write.last);
      if (last.generation > generation() && isOwnOfAnotherEpoch(last)) {
        write.refuse(OffsetWriter.REFUSED);
      }
    }
    writes.removeIf(write -> write.last == null);
  }

  private boolean isOwnOfAnotherEpoch(Committer last) {
    return request != null
        && generation() > 0
        && last.generation != generation()
        && term.kafka().hasMemberEpochs(group)
        && isByMember(last, request.memberId());
  }

  /** Tokens are given in the order of validation. */
  private void stampAndSend() {
    long creation = enterTopics();
    long identity = identity();
    long nowMs = term.broker().scheduler().nowMs();
    Origin origin = pending.origin();
    var sought = new ArrayList<PartitionId>();
    for (Write write : writes) {
      if (generation() > 0 && write.commit.getOffset() < 0) {
        sought.add(write.partition);
      }
      Route route = term.broker().route(write.partition);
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
          .setToken(term.sequencer().next(nowMs))
          .setCommitter(identity)
          .setConnection(origin.getConnection())
          .setGeneration(generation());
      write.isFirst = requireNonNull(write.last).counter == 0;
      Committer last = requireNonNull(write.last);
      if (generation() > 0
          && write.commit.getOffset() >= 0
          && (last.generation != generation() || !last.isAbove(0))) {
        term.starts().onFirstCommit(group, write.partition.topic());
      }
      if (Adoptions.isFronted(term.broker().catalog().adoptedKafka())) {
        last.markRewind(write.commit);
      }
      boolean sameSender = last.identity == identity || isOwnOfAnotherEpoch(last);
      last.note(
          write.commit,
          sameSender,
          origin,
          pending.isLocal(),
          nowMs,
          term.sequencer().term().openedAtMs());
    }
    if (!sought.isEmpty()) {
      term.starts().onSeekToEnd(group, sought);
    }
    term.store().write(pending, group, writes, this::written);
  }

  /** A deleted topic's name may belong to a new one, of which this node has yet to hear. */
  private void written() {
    if (!metDeletedTopic) {
      answer();
      return;
    }
    term.broker()
        .topics()
        .confirm(
            reply -> {
              for (Write write : writes) {
                if (write.isDeleted && Replies.isOk(reply) && !isReplaced(write.topic)) {
                  write.refuse(OffsetWriter.unknown(pending, null));
                }
              }
              answer();
            });
  }

  private boolean isReplaced(Topic deleted) {
    Topic named = term.broker().catalog().topic(deleted.getName());
    return pending.version() < OffsetWriter.TOPIC_IDS_VERSION
        && named != null
        && named.getNumber() != deleted.getNumber();
  }

  /** Returns the group's creation id. */
  private long enterTopics() {
    GroupTopics entry = term.topicIndex().of(group);
    for (Write write : writes) {
      if (!GroupTopicIndex.has(entry, write.partition.topic())) {
        return term.committers().enterTopics(group, partitions());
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
            term.hasher(),
            request.generationIdOrMemberEpoch(),
            request.memberId(),
            pending.origin());
  }

  private void answer() {
    if (request == null && !term.log().isEnded()) {
      var deletions = new HashMap<PartitionId, Token>();
      writes.stream()
          .filter(write -> write.isStored)
          .forEach(write -> deletions.put(write.partition, write.commit.getToken()));
      term.pendingOffsets().onDeleted(group, deletions);
    }
    if (mayBeRepeated) {
      // Its client repeats the whole of it, with the offsets that have been stored.
      writes.stream()
          .map(write -> write.last)
          .filter(Objects::nonNull)
          .forEach(last -> last.failed(term.broker().scheduler().nowMs()));
    }
    if (superseded) {
      answerSuperseded();
    } else if (request != null) {
      pending.answer(response);
    } else if (fenced) {
      pending.handBack();
    } else {
      term.log().answerProven(pending, response);
    }
  }

  /**
   * If this term still runs, the commit that won was validated after this one, which counts as
   * stored and then replaced. Otherwise the winner may be the older of the two, so success would be
   * a lie; or the newer, so a repeat with a new token would rewind. The client must decide.
   */
  private void answerSuperseded() {
    term.log()
        .prove(
            current -> {
              if (current && !fenced) {
                pending.answer(response);
              } else {
                pending.answer(pending.failure(Errors.NOT_COORDINATOR.exception()));
              }
            });
  }

  private static Errors refusalOfRewind(Origin origin) {
    if (origin.getMayBeForced()) {
      // Only nodes of feature level 5 set this on a commit. They pass the code on to kafkajs, which
      // would stop for good at the other.
      return Errors.REBALANCE_IN_PROGRESS;
    }
    // Java repeats only what its caller waits for, and so only a real seek back.
    return origin.getJava() ? Errors.COORDINATOR_LOAD_IN_PROGRESS : OffsetWriter.REFUSED;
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
    boolean isStored;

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
        term.committers().of(group).dropIfLatest(partition, commit.getToken().getCounter());
      }
      switch (reply.getStatus()) {
        case OK -> {
          isStored = true;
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
        case REFUSED -> refuse(OffsetWriter.REFUSED);
        case NOT_FOUND -> {
          isDeleted = true;
          metDeletedTopic = true;
          mayBeRepeated = true;
          refuse(Errors.COORDINATOR_LOAD_IN_PROGRESS);
        }
        default -> {
          requireNonNull(last).failed(term.broker().scheduler().nowMs());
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
