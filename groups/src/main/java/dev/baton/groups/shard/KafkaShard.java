package dev.baton.groups.shard;

import static org.apache.kafka.coordinator.group.classic.ClassicGroupState.PREPARING_REBALANCE;
import static org.apache.kafka.coordinator.group.classic.ClassicGroupState.STABLE;

import com.google.protobuf.ByteString;
import com.yammer.metrics.core.MetricsRegistry;
import dev.baton.core.api.Broker;
import dev.baton.core.api.GroupShard;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.KeyedWrite;
import dev.baton.groups.request.PendingRequest;
import dev.baton.groups.request.RequestContext;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.GroupIdNotFoundException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.errors.UnknownServerException;
import org.apache.kafka.common.internals.Plugin;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorResult;
import org.apache.kafka.coordinator.common.runtime.CoordinatorTimer;
import org.apache.kafka.coordinator.group.CommitPartitionValidator;
import org.apache.kafka.coordinator.group.Group;
import org.apache.kafka.coordinator.group.GroupCoordinatorRecordSerde;
import org.apache.kafka.coordinator.group.GroupCoordinatorShard;
import org.apache.kafka.coordinator.group.GroupMetadataManager;
import org.apache.kafka.coordinator.group.classic.ClassicGroup;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupMemberMetadataKey;
import org.apache.kafka.coordinator.group.generated.GroupMetadataKey;
import org.apache.kafka.coordinator.group.metrics.GroupCoordinatorMetrics;
import org.apache.kafka.coordinator.group.modern.consumer.ConsumerGroup;
import org.apache.kafka.coordinator.group.modern.consumer.ConsumerGroupMember;
import org.apache.kafka.server.authorizer.Authorizer;
import org.apache.kafka.timeline.SnapshotRegistry;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Kafka's {@link GroupCoordinatorShard} for one term: loaded from the shard's state, with its
 * records sent to the shard's log. It keeps members and assignments, and no offsets.
 */
public final class KafkaShard {
  static final int MAX_WRITE_BYTES = 8 << 20;

  public static final int MAX_METADATA_CHARS = GroupSettings.KAFKA.offsetMetadataMaxSize();

  /** Reads see memory as it is, and their answers wait for the writes behind it. */
  public static final long LATEST = SnapshotRegistry.LATEST_EPOCH;

  /** Kafka's sweep sees no offsets here, and would delete every group that has no members. */
  private static final String KAFKA_SWEEP = "expire-group-metadata";

  private static final int KEYS_PER_TURN = 128;

  private static final Logger LOG = LoggerFactory.getLogger(KafkaShard.class);
  private static final GroupCoordinatorRecordSerde SERDE = new GroupCoordinatorRecordSerde();

  /** Kafka stores timestamps in its records, so this is the wall clock. */
  private record LoopTime(Scheduler scheduler) implements Time {
    @Override
    public long milliseconds() {
      return scheduler.wallClockMs();
    }

    @Override
    public long nanoseconds() {
      return TimeUnit.MILLISECONDS.toNanos(scheduler.nowMs());
    }

    @Override
    public void sleep(long ms) {
      throw new IllegalStateException("The protocol loop never sleeps");
    }
  }

  private final Broker broker;
  private final ShardLog log;
  private final LoopTasks tasks;
  private final GroupCoordinatorShard groups;
  private final GroupMetadataManager members;
  private final Departures departures;
  private final ShardBudget budget;
  private final CatalogImage image;

  public KafkaShard(GroupShard shard, ShardLog log) {
    this.broker = shard.broker();
    this.log = log;
    tasks = new LoopTasks(broker.scheduler(), this::runTask);
    budget = new ShardBudget(shard, tasks);
    var visibility = new TopicVisibility(() -> broker.catalog().access());
    groups = build(shard.index(), broker.scheduler(), tasks, Optional.of(visibility));
    members = managerOf(groups);
    image =
        new CatalogImage(broker::catalog, name -> !members.groupsSubscribedToTopic(name).isEmpty());
    departures = new Departures(shard);
  }

  /**
   * Loads the groups, a large shard's over several turns of the loop. Nothing may be asked before.
   */
  public void load(GroupShard shard, Runnable done) {
    loadSome(List.copyOf(shard.state().entrySet()).iterator(), done);
  }

  private void loadSome(Iterator<Map.Entry<ByteString, ByteString>> pairs, Runnable done) {
    if (log.isEnded()) {
      return;
    }
    for (int left = KEYS_PER_TURN; left > 0 && pairs.hasNext(); left--) {
      var pair = pairs.next();
      load(groups, pair.getKey(), pair.getValue());
    }
    if (pairs.hasNext()) {
      broker.scheduler().after(1, () -> loadSome(pairs, done));
      return;
    }
    groups.onLoaded(image);
    tasks.cancel(KAFKA_SWEEP);
    for (LeaveGroupRequestData leave : departures.all()) {
      tasks.schedule(
          "departures-" + leave.groupId(),
          0,
          TimeUnit.MILLISECONDS,
          false,
          () -> leaveAgain(leave));
    }
    done.run();
  }

  static GroupCoordinatorShard build(
      int index, Scheduler scheduler, LoopTasks tasks, Optional<Authorizer> authorizer) {
    var time = new LoopTime(scheduler);
    var logContext = new LogContext("[groups-" + index + "] ");
    var builder = new GroupCoordinatorShard.Builder(GroupSettings.KAFKA, GroupSettings.PER_GROUP);
    builder.withAuthorizerPlugin(authorizer.map(it -> Plugin.wrapInstance(it, null, Map::of)));
    return builder
        .withLogContext(logContext)
        .withSnapshotRegistry(new SnapshotRegistry(logContext))
        .withTime(time)
        .withTimer(tasks)
        .withExecutor(tasks)
        .withCoordinatorMetrics(
            new GroupCoordinatorMetrics(new MetricsRegistry(), new Metrics(time)))
        .withTopicPartition(new TopicPartition("groups", index))
        .build();
  }

  /** The shard class has no way to validate a commit without building its records. */
  private static GroupMetadataManager managerOf(GroupCoordinatorShard groups) {
    try {
      var field = GroupCoordinatorShard.class.getDeclaredField("groupMetadataManager");
      field.setAccessible(true);
      return (GroupMetadataManager) field.get(groups);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(
          "This is not the version of Kafka that Baton is built for", e);
    }
  }

  LoopTasks tasks() {
    return tasks;
  }

  public ShardBudget budget() {
    return budget;
  }

  /** The KIP-848 member that sent the heartbeat, if the group has it at that epoch. */
  @Nullable ConsumerGroupMember memberOf(ConsumerGroupHeartbeatRequestData beat) {
    ConsumerGroupMember member = senderOf(beat);
    return member != null && member.memberEpoch() == beat.memberEpoch() ? member : null;
  }

  /** Whether the heartbeat's instance id is in use, by the member that sent it. */
  boolean holdsInstanceId(ConsumerGroupHeartbeatRequestData beat) {
    ConsumerGroupMember member = beat.instanceId() == null ? null : senderOf(beat);
    return member != null
        && member.memberEpoch() >= 0
        && beat.instanceId().equals(member.instanceId());
  }

  private @Nullable ConsumerGroupMember senderOf(ConsumerGroupHeartbeatRequestData beat) {
    try {
      return members.group(beat.groupId()) instanceof ConsumerGroup group
          ? group.members().get(beat.memberId())
          : null;
    } catch (GroupIdNotFoundException missing) {
      return null;
    }
  }

  /**
   * Extends the session of a KIP-848 member that reports no change, if its group has nothing to
   * settle. Kafka would find that out by building the member anew, and comparing.
   */
  boolean extendsSettledMember(ConsumerGroupHeartbeatRequestData beat) {
    image.update(groups);
    ConsumerGroupMember member = memberOf(beat);
    return member != null
        && members.group(beat.groupId()) instanceof ConsumerGroup group
        && member.isReconciledTo(group.groupEpoch())
        && !member.useClassicProtocol()
        && group.numResolvedRegularExpressions() == 0
        && member.subscribedTopicRegex().isEmpty()
        && !group.hasMetadataExpired(broker.scheduler().wallClockMs())
        && (beat.instanceId() == null || beat.instanceId().equals(member.instanceId()))
        && beat.rackId() == null
        && beat.serverAssignor() == null
        && beat.rebalanceTimeoutMs() == -1
        && tasks.restart(
            GroupMetadataManager.groupSessionTimeoutKey(beat.groupId(), beat.memberId()));
  }

  /** Refuses a commit as Kafka does, and takes it for a classic member's heartbeat. */
  public CommitPartitionValidator validateCommit(
      PendingRequest pending, OffsetCommitRequestData request, boolean mayCreateGroup) {
    return read(_ -> validate(pending, request, mayCreateGroup));
  }

  private CommitPartitionValidator validate(
      PendingRequest pending, OffsetCommitRequestData request, boolean mayCreateGroup) {
    Group group;
    try {
      group = members.group(request.groupId());
    } catch (GroupIdNotFoundException missing) {
      // Kafka creates the group for a non-member, and refuses a member in its version's way.
      if (mayCreateGroup || request.generationIdOrMemberEpoch() >= 0) {
        groups.commitOffset(pending.context(), request.duplicate().setTopics(List.of()));
      }
      return CommitPartitionValidator.NO_OP;
    }
    var validator =
        group.validateOffsetCommit(
            request.memberId(),
            request.groupInstanceId(),
            request.generationIdOrMemberEpoch(),
            false,
            pending.version());
    if (group instanceof ClassicGroup classic
        && (classic.isInState(STABLE) || classic.isInState(PREPARING_REBALANCE))
        && classic.hasMember(request.memberId())) {
      members.rescheduleClassicGroupMemberHeartbeat(classic, classic.member(request.memberId()));
    }
    return validator;
  }

  /** Runs an operation whose records, if any, are dropped. A refusal is an {@link ApiException}. */
  public <T> T read(Function<GroupCoordinatorShard, T> operation) {
    image.update(groups);
    try {
      return operation.apply(groups);
    } catch (ApiException refusal) {
      throw refusal;
    } catch (RuntimeException e) {
      // Kafka throws these at some odd requests, which must not stop a node.
      LOG.error("A group operation failed", e);
      throw new UnknownServerException(e);
    }
  }

  <T> T write(Function<GroupCoordinatorShard, CoordinatorResult<T, CoordinatorRecord>> operation) {
    var result = read(operation);
    if (!result.records().isEmpty() || result.appendFuture() != null) {
      commit(result, KeyedWrite.newBuilder());
    }
    return result.response();
  }

  LeaveGroupResponseData leave(RequestContext context, LeaveGroupRequestData request) {
    var result = read(_ -> groups.classicGroupLeave(context, request));
    var write = KeyedWrite.newBuilder();
    if (result.records().isEmpty()) {
      departures.add(request.groupId(), result.response(), write);
    }
    commit(result, write);
    return result.response();
  }

  private CoordinatorResult<Void, CoordinatorRecord> leaveAgain(LeaveGroupRequestData request) {
    var result = groups.classicGroupLeave(RequestContext.internal(request), request);
    return new CoordinatorResult<>(result.records(), result.appendFuture(), result.replayRecords());
  }

  /** Applies an operation's records, and logs them in one entry with what the write holds. */
  public void commit(CoordinatorResult<?, CoordinatorRecord> result, KeyedWrite.Builder write) {
    CompletableFuture<Void> appended = result.appendFuture();
    Runnable onCommit = appended == null ? () -> {} : () -> appended.complete(null);
    if (result.records().isEmpty() && write.getPairsCount() == 0) {
      onCommit.run();
      return;
    }
    try {
      encode(result.records(), write);
    } catch (RuntimeException e) {
      LOG.warn("Refused a change to a group: {}", e.getMessage());
      var refusal = new UnknownServerException(e.getMessage(), e);
      if (appended != null) {
        appended.completeExceptionally(refusal);
      }
      throw refusal;
    }
    if (result.replayRecords()) {
      result.records().forEach(record -> replay(groups, record));
    }
    departures.settle(result.records(), write);
    for (CoordinatorRecord record : result.records()) {
      if (record.key() instanceof GroupMetadataKey key) {
        budget.onLogged(key.group());
      } else if (record.key() instanceof ConsumerGroupMemberMetadataKey key) {
        budget.onLogged(key.groupId());
        if (record.value() == null) {
          write.addPairsBuilder().setKey(DeferredLeaves.joinKey(key.groupId(), key.memberId()));
        }
      }
    }
    log.append(write, onCommit);
  }

  public void close() {
    tasks.cancelAll();
  }

  static ByteString keyOfMember(String group, String member) {
    var key = new ConsumerGroupMemberMetadataKey().setGroupId(group).setMemberId(member);
    return ByteString.copyFrom(SERDE.serializeKey(CoordinatorRecord.tombstone(key)));
  }

  static void encode(List<CoordinatorRecord> records, KeyedWrite.Builder write) {
    long bytes = 0;
    for (CoordinatorRecord record : records) {
      var pair = write.addPairsBuilder().setKey(ByteString.copyFrom(SERDE.serializeKey(record)));
      if (record.value() != null) {
        pair.setValue(ByteString.copyFrom(SERDE.serializeValue(record)));
      }
      bytes += pair.getKey().size() + (long) pair.getValue().size();
    }
    if (bytes > MAX_WRITE_BYTES) {
      throw new RecordTooLargeException(
          "The change takes " + bytes + " bytes, and the limit is " + MAX_WRITE_BYTES);
    }
  }

  static void load(GroupCoordinatorShard groups, ByteString key, ByteString value) {
    if (ShardLog.isKafkaKey(key)) {
      replay(groups, SERDE.deserialize(buffer(key), buffer(value)));
    }
  }

  private void runTask(CoordinatorTimer.TimeoutOperation<CoordinatorRecord> task) {
    if (log.isEnded()) {
      return;
    }
    try {
      commit(read(_ -> task.generateRecords()), KeyedWrite.newBuilder());
    } catch (ApiException e) {
      LOG.warn("A group's timer failed: {}", e.getMessage());
    }
  }

  /** The offset and producer matter only to committed offsets, which are not kept here. */
  private static void replay(GroupCoordinatorShard groups, CoordinatorRecord record) {
    groups.replay(0, -1, (short) -1, record);
  }

  private static ByteBuffer buffer(ByteString bytes) {
    return ByteBuffer.wrap(bytes.toByteArray());
  }
}
