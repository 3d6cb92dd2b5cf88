package dev.baton.groups.offsets;

import dev.baton.core.api.Broker;
import dev.baton.core.model.BarrierRequest.PromiseCommit;
import dev.baton.core.model.Gather;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Commit;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.Topic;
import dev.baton.core.proto.Transaction;
import dev.baton.groups.proto.AcceptedRequest;
import dev.baton.groups.proto.OffsetsRow;
import dev.baton.groups.proto.OffsetsRow.Offset;
import dev.baton.groups.proto.OffsetsRow.Pending;
import dev.baton.groups.request.PendingRequest;
import dev.baton.groups.request.TopicIds;
import dev.baton.groups.request.TransactionCalls;
import dev.baton.groups.request.TransactionCalls.Answer;
import dev.baton.groups.shard.KafkaShard;
import dev.baton.groups.shard.ShardLog;
import dev.baton.groups.transactions.RequestOrder;
import dev.baton.groups.transactions.RowTable;
import dev.baton.groups.transactions.ServedClock;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.StaleMemberEpochException;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestPartition;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData.TxnOffsetCommitResponsePartition;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData.TxnOffsetCommitResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.coordinator.group.CommitPartitionValidator;
import org.jspecify.annotations.Nullable;

/** TxnOffsetCommit: it adds to the {@link PendingOffsets}, and enrols the group's shard. */
public final class TransactionalCommits {
  /**
   * From this version on the request itself enrols the shard, with no AddOffsetsToTxn before it.
   */
  private static final short ENROLS_VERSION = 5;

  /** That of kafkajs. Libraries with other versions may announce several requests at once. */
  private static final short KAFKAJS_VERSION = 1;

  /** For all that one transactional id has pending in a shard. */
  private static final int MAX_ROW_BYTES = 4 << 20;

  /** What an offset takes of that at most, beside its group and metadata. */
  private static final int BYTES_PER_OFFSET = 100;

  private record Asked(Topic topic, TxnOffsetCommitRequestPartition offset) {
    PartitionId partition() {
      return new PartitionId(topic.getNumber(), offset.partitionIndex());
    }
  }

  /** A request, with those of its offsets that can be stored. */
  private record Job(
      PendingRequest pending,
      TxnOffsetCommitRequestData request,
      List<Asked> offsets,
      TxnOffsetCommitResponseData response) {
    Transaction name() {
      return TransactionCalls.name(
          request.transactionalId(), request.producerId(), request.producerEpoch());
    }
  }

  private final Broker broker;
  private final ShardLog log;
  private final KafkaShard kafka;
  private final GroupTopicIndex topicIndex;
  private final Committers committers;
  private final PendingOffsets pendingOffsets;
  private final RowTable<OffsetsRow> rows;
  private final RequestOrder order;
  private final ServedClock clock;

  public TransactionalCommits(
      Broker broker,
      ShardLog log,
      KafkaShard kafka,
      GroupTopicIndex topicIndex,
      Committers committers,
      PendingOffsets pendingOffsets,
      RequestOrder order,
      ServedClock clock) {
    this.broker = broker;
    this.log = log;
    this.kafka = kafka;
    this.topicIndex = topicIndex;
    this.committers = committers;
    this.pendingOffsets = pendingOffsets;
    this.rows = pendingOffsets.rows();
    this.order = order;
    this.clock = clock;
  }

  public void commit(PendingRequest pending, TxnOffsetCommitRequestData request) {
    commit(pending, request, /* catalogIsCurrent= */ false);
  }

  private void commit(
      PendingRequest pending, TxnOffsetCommitRequestData request, boolean catalogIsCurrent) {
    var job = new Job(pending, request, new ArrayList<>(), new TxnOffsetCommitResponseData());
    boolean allExist = true;
    for (var asked : request.topics()) {
      Topic topic = broker.catalog().topic(asked.name());
      var results = new TxnOffsetCommitResponseTopic().setName(asked.name());
      job.response().topics().add(results);
      for (var offset : asked.partitions()) {
        var result =
            new TxnOffsetCommitResponsePartition().setPartitionIndex(offset.partitionIndex());
        results.partitions().add(result);
        if (topic == null || !TopicIds.has(topic, offset.partitionIndex())) {
          allExist = false;
          result.setErrorCode(Errors.UNKNOWN_TOPIC_OR_PARTITION.code());
        } else if (metadataOf(offset).length() > KafkaShard.MAX_METADATA_CHARS) {
          result.setErrorCode(Errors.OFFSET_METADATA_TOO_LARGE.code());
        } else {
          job.offsets().add(new Asked(topic, offset));
        }
      }
    }
    if (!allExist && !catalogIsCurrent) {
      log.stepWithCurrentCatalog(pending, () -> commit(pending, request, true));
    } else if (job.offsets().isEmpty()) {
      pending.answer(job.response());
    } else {
      askPartitions(job);
    }
  }

  /** Nothing may refuse an offset after the decision, so its partition must agree to it first. */
  private void askPartitions(Job job) {
    var gather = new Gather();
    Set<Status> objections = EnumSet.noneOf(Status.class);
    for (Asked asked : job.offsets()) {
      broker.call(
          asked.partition(),
          new PromiseCommit(commitOf(job, asked).build()).toRequest(),
          gather.part(reply -> objections.add(reply.getStatus())));
    }
    gather.then(
        () -> {
          objections.remove(Status.OK);
          log.step(job.pending(), () -> onAsked(job, objections));
        });
  }

  private void onAsked(Job job, Set<Status> objections) {
    PendingRequest pending = job.pending();
    if (objections.contains(Status.REFUSED)) {
      throw OffsetWriter.REFUSED.exception();
    } else if (objections.contains(Status.NOT_FOUND)) {
      log.stepWithCurrentCatalog(pending, pending::tryLater);
    } else if (!objections.isEmpty()) {
      pending.tryLater();
    } else if (pending.version() < ENROLS_VERSION || !isNextEpoch(job.name())) {
      enrol(job, /* isStamped= */ false);
    } else if (stamp(job, job.name())) {
      // Both shards write at once. If the enrolment fails, the offsets get no commit marker.
      enrol(job, /* isStamped= */ true);
    }
  }

  /** Whether the request is most likely the first in a transaction that its epoch alone names. */
  private boolean isNextEpoch(Transaction name) {
    OffsetsRow row = rows.get(name.getId());
    return row != null && row.getLatest().getSerial() == 0 && hasLaterEpoch(name, row);
  }

  private static boolean hasLaterEpoch(Transaction name, OffsetsRow row) {
    return name.getProducerId() == row.getLatest().getProducerId()
        && name.getProducerEpoch() > row.getLatest().getProducerEpoch();
  }

  private void enrol(Job job, boolean isStamped) {
    List<PartitionId> self = List.of(PartitionId.shardOf(job.request().groupId()));
    PendingOffsets.Watch watch = pendingOffsets.watch(job.request().transactionalId());
    TransactionCalls.enrol(
        broker,
        job.name(),
        self,
        job.pending().version() >= ENROLS_VERSION,
        answer -> {
          Set<Transaction> ended = watch.close();
          log.step(job.pending(), () -> onEnrolled(job, isStamped, answer, ended));
        });
  }

  private void onEnrolled(Job job, boolean isStamped, Answer answer, Set<Transaction> ended) {
    PendingRequest pending = job.pending();
    Transaction name = job.name().toBuilder().setSerial(answer.serial()).build();
    if (answer.error() == Errors.COORDINATOR_NOT_AVAILABLE || ended.contains(name)) {
      // Offsets behind their marker would be lost. The repeat's enrolment has the true answer.
      pending.tryLater();
    } else if (answer.error() != Errors.NONE) {
      pending.answer(pending.failure(answer.error().exception()));
    } else if (needsBarrier(name, answer.abortedSerial())) {
      logBarrier(job, name);
    } else if (isOneTooMany(job, name, answer)) {
      log.answerProven(pending, pending.failure(Errors.INVALID_TXN_STATE.exception()));
    } else if ((isStamped && answer.serial() == 0) || stamp(job, name)) {
      log.afterWrites(pending, () -> pending.answer(job.response()));
    }
  }

  /**
   * kafkajs keeps the connection of a request that it has given up, so no probe exposes that one.
   * But it announces each request by an AddOffsetsToTxn. With more requests than those, one is from
   * before the abort. Either it is this one, or this one's failure makes the application abort.
   */
  private boolean isOneTooMany(Job job, Transaction name, Answer enrolment) {
    OffsetsRow row = rows.get(name.getId());
    if (row == null
        || job.pending().version() != KAFKAJS_VERSION
        || enrolment.abortedSerial() == 0
        || enrolment.offsetsAnnounced() == 0) {
      return false;
    }
    int index = PendingOffsets.indexOf(row, name);
    return index >= 0
        && row.getPending(index).getRequests() >= enrolment.offsetsAnnounced()
        && !isRetry(job, row.getPending(index));
  }

  /**
   * Whether it has all that is pending of one earlier request. A part of that may be all that this
   * transaction has done again of the aborted one's work.
   */
  private static boolean isRetry(Job job, Pending pending) {
    var asked = new HashMap<Long, Long>();
    job.offsets().forEach(it -> asked.put(it.partition().packed(), it.offset().committedOffset()));
    return pending.getOffsetsList().stream()
        .filter(it -> it.getCommit().getGroup().equals(job.request().groupId()))
        .collect(
            Collectors.groupingBy(
                it -> it.getCommit().getToken(),
                Collectors.toMap(Offset::getPartition, it -> it.getCommit().getOffset())))
        .containsValue(asked);
  }

  /** Whether the producer has aborted a transaction, and the row has noted no later one. */
  private boolean needsBarrier(Transaction name, long abortedSerial) {
    if (abortedSerial == 0) {
      return false;
    }
    OffsetsRow row = rows.get(name.getId());
    return row == null
        || row.getLatest().getProducerId() != name.getProducerId()
        || row.getLatest().getProducerEpoch() != name.getProducerEpoch()
        || row.getLatest().getSerial() <= abortedSerial;
  }

  /**
   * Makes the first request after an abort show that its client still waits. Before KIP-890:
   *
   * <ol>
   *   <li>A producer gives up a TxnOffsetCommit that is stuck on its way, and aborts.
   *   <li>It keeps its epoch, and adds the group to its next transaction.
   *   <li>The request arrives, newer than any that this shard has accepted. Its offset would
   *       commit, and the group would skip an input whose output was aborted.
   * </ol>
   *
   * The abort's marker may come later still, so the news of it comes with the enrolment.
   */
  private void logBarrier(Job job, Transaction name) {
    OffsetsRow row = rows.get(name.getId());
    if (findsRoom(job, row)) {
      var next = row == null ? OffsetsRow.newBuilder() : row.toBuilder();
      rows.put(name.getId(), next.setLatest(name).setRequest(order.barrier()).build());
      // A node probes once for a request. A second barrier, in the next term, would fail kafkajs.
      log.afterWrites(job.pending(), () -> order.turnAway(job.pending()));
    }
  }

  /**
   * Logs the offsets as pending, or else answers the request and returns false. The member is
   * validated in the same step. A rebalance could pass during any wait between the two, and the
   * partition's next owner would process the same input.
   */
  private boolean stamp(Job job, Transaction name) {
    PendingRequest pending = job.pending();
    OffsetsRow row = rows.get(name.getId());
    if (row != null && !hasLaterEpoch(name, row) && order.turnsAway(pending, row.getRequest())) {
      return false;
    } else if (!findsRoom(job, row)) {
      return false;
    }
    validateMember(job);
    AcceptedRequest accepted = order.accept(pending);
    List<Offset> offsets = offsetsOf(job, accepted);
    var next = row == null ? OffsetsRow.newBuilder() : row.toBuilder();
    int index = row == null ? -1 : PendingOffsets.indexOf(row, name);
    if (index < 0) {
      next.addPendingBuilder()
          .setTransaction(name)
          .setSinceMs(clock.nowMs())
          .setRequests(1)
          .addAllOffsets(offsets);
    } else {
      Pending before = next.getPending(index);
      int requests = before.getRequests() + (isRetry(job, before) ? 0 : 1);
      replace(
          next.getPendingBuilder(index).setRequests(requests), job.request().groupId(), offsets);
    }
    rows.put(name.getId(), next.setLatest(name).setRequest(accepted).build());
    return true;
  }

  /** Puts the request off and returns false if room will come, and throws if it is past a limit. */
  private boolean findsRoom(Job job, @Nullable OffsetsRow row) {
    if (!rows.hasRoomToGrow()) {
      job.pending().tryLater();
      return false;
    }
    String group = job.request().groupId();
    if (topicIndex.of(group).getTopicsCount() == 0) {
      kafka.budget().requireForNewcomer();
    }
    long bytes = row == null ? 0 : row.getSerializedSize();
    bytes += (long) job.offsets().size() * (BYTES_PER_OFFSET + Utils.utf8Length(group));
    for (Asked asked : job.offsets()) {
      bytes += Utils.utf8Length(metadataOf(asked.offset()));
    }
    if (bytes > MAX_ROW_BYTES || (row == null && !rows.makeRoom())) {
      throw OffsetWriter.REFUSED.exception();
    }
    return true;
  }

  private void validateMember(Job job) {
    try {
      CommitPartitionValidator validator = kafka.validateCommit(job.pending(), job.request());
      for (Asked asked : job.offsets()) {
        Uuid id = TopicIds.of(broker.catalog(), asked.topic());
        validator.validate(asked.topic().getName(), id, asked.offset().partitionIndex());
      }
    } catch (StaleMemberEpochException e) {
      throw Errors.ILLEGAL_GENERATION.exception(e.getMessage());
    }
  }

  /** One for each partition: the last that the request has for it. */
  private List<Offset> offsetsOf(Job job, AcceptedRequest accepted) {
    String group = job.request().groupId();
    var stamp =
        Commit.newBuilder()
            .setGroup(group)
            .setToken(accepted.getToken())
            .setConnection(accepted.getConnection());
    List<PartitionId> partitions = job.offsets().stream().map(Asked::partition).toList();
    partitions.forEach(partition -> committers.onTransactionalCommit(partition, stamp));
    stamp.setGroupCreation(committers.enterTopics(group, partitions));
    var offsets = new LinkedHashMap<PartitionId, Offset>();
    for (Asked asked : job.offsets()) {
      Commit.Builder commit = commitOf(job, asked).mergeFrom(stamp.build());
      offsets.put(
          asked.partition(),
          Offset.newBuilder().setPartition(asked.partition().packed()).setCommit(commit).build());
    }
    return List.copyOf(offsets.values());
  }

  private static Commit.Builder commitOf(Job job, Asked asked) {
    // By the time that it is stored, nothing says who sent it.
    int epoch =
        job.pending().origin().getEpochIsUnread() ? -1 : asked.offset().committedLeaderEpoch();
    return Commit.newBuilder()
        .setGroup(job.request().groupId())
        .setGeneration(Math.max(0, job.request().generationIdOrMemberEpoch()))
        .setOffset(asked.offset().committedOffset())
        .setLeaderEpoch(OffsetWriter.meantEpoch(job.pending().origin(), asked.topic(), epoch))
        .setMetadata(metadataOf(asked.offset()));
  }

  private static void replace(Pending.Builder pending, String group, List<Offset> offsets) {
    Set<Long> partitions = offsets.stream().map(Offset::getPartition).collect(Collectors.toSet());
    List<Offset> kept =
        pending.getOffsetsList().stream()
            .filter(
                it ->
                    !partitions.contains(it.getPartition())
                        || !it.getCommit().getGroup().equals(group))
            .toList();
    pending.clearOffsets().addAllOffsets(kept).addAllOffsets(offsets);
  }

  private static String metadataOf(TxnOffsetCommitRequestPartition offset) {
    return Objects.requireNonNullElse(offset.committedMetadata(), "");
  }
}
