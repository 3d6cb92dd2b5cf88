package dev.baton.groups.shard;

import static org.apache.kafka.coordinator.group.classic.ClassicGroupState.PREPARING_REBALANCE;
import static org.apache.kafka.coordinator.group.classic.ClassicGroupState.STABLE;

import com.google.protobuf.ByteString;
import com.yammer.metrics.core.MetricsRegistry;
import dev.baton.core.api.Broker;
import dev.baton.core.api.GroupShard;
import dev.baton.core.model.BrokenInvariant;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.KeyedWrite;
import dev.baton.groups.request.PendingRequest;
import dev.baton.groups.request.RequestContext;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.GroupIdNotFoundException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.errors.UnknownServerException;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;
import org.apache.kafka.coordinator.common.runtime.CoordinatorExecutor;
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
import org.apache.kafka.coordinator.group.generated.ConsumerGroupRegularExpressionKey;
import org.apache.kafka.coordinator.group.generated.GroupMetadataKey;
import org.apache.kafka.coordinator.group.metrics.GroupCoordinatorMetrics;
import org.apache.kafka.coordinator.group.modern.consumer.ConsumerGroup;
import org.apache.kafka.coordinator.group.modern.consumer.ConsumerGroupMember;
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
  private static final String JOIN_TIMER = "join-";
  private static final String SYNC_TIMER = "sync-";
  private static final long LEAST_IDLE_JOIN_MS = 1_000;
  private static final long LOG_INTERVAL_MS = 10_000;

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
  private final Rosters rosters;
  private final RegexResolver regexes;

  /** The groups whose topics the budget must count anew. */
  private final Set<String> changed = new HashSet<>();

  private long quietUntilMs = Long.MIN_VALUE;

  public KafkaShard(GroupShard shard, ShardLog log) {
    this.broker = shard.broker();
    this.log = log;
    tasks = new LoopTasks(broker.scheduler(), this::runTask);
    budget = new ShardBudget(shard, tasks);
    regexes = new RegexResolver(broker, tasks, budget, this::group);
    rosters = new Rosters(log, budget, this::group);
    groups =
        build(
            shard.index(),
            () -> broker.catalog().realmConfigs(),
            broker.scheduler(),
            tasks,
            regexes);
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
      CoordinatorRecord record = load(groups, pair.getKey(), pair.getValue());
      if (record == null) {
        rosters.load(pair.getKey(), pair.getValue());
      } else {
        note(record, pair.getKey(), pair.getValue());
      }
    }
    if (pairs.hasNext()) {
      broker.scheduler().after(1, () -> loadSome(pairs, done));
      return;
    }
    reweighGroups();
    List<String> rebalancing = rosters.restore(record -> replay(groups, record));
    groups.onLoaded(image);
    tasks.cancel(KAFKA_SWEEP);
    rebalancing.forEach(group -> runUnasked(() -> rebalance(group)));
    for (LeaveGroupRequestData leave : departures.all()) {
      if (group(leave.groupId()) instanceof ClassicGroup) {
        runUnasked(() -> leaveAgain(leave));
      }
    }
    commit(new CoordinatorResult<>(List.of()), KeyedWrite.newBuilder());
    done.run();
  }

  static GroupCoordinatorShard build(
      int index,
      Supplier<Map<String, String>> realmConfigs,
      Scheduler scheduler,
      LoopTasks tasks,
      CoordinatorExecutor<CoordinatorRecord> executor) {
    var time = new LoopTime(scheduler);
    var logContext = new LogContext("[groups-" + index + "] ");
    var builder =
        new GroupCoordinatorShard.Builder(
            GroupSettings.KAFKA, GroupSettings.perGroup(realmConfigs));
    builder.withAuthorizerPlugin(Optional.empty());
    return builder
        .withLogContext(logContext)
        .withSnapshotRegistry(new SnapshotRegistry(logContext))
        .withTime(time)
        .withTimer(tasks)
        .withExecutor(executor)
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
      throw otherVersion(e);
    }
  }

  static IllegalStateException otherVersion(ReflectiveOperationException cause) {
    return new IllegalStateException(
        "This is not the version of Kafka that Baton is built for", cause);
  }

  GroupMetadataManager members() {
    return members;
  }

  /**
   * Kafka logs nothing for a group that never had a member, and makes one in memory when it sees
   * its commit. An empty commit does just that.
   */
  public void addGroupWithOnlyOffsets(String name) {
    if (group(name) == null) {
      var commit = new OffsetCommitRequestData().setGroupId(name);
      read(_ -> groups.commitOffset(RequestContext.internal(commit), commit));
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

  @Nullable ConsumerGroupMember senderOf(ConsumerGroupHeartbeatRequestData beat) {
    return group(beat.groupId()) instanceof ConsumerGroup group
        ? group.members().get(beat.memberId())
        : null;
  }

  /** Whether the group's members keep their partitions while their epochs rise, as by KIP-848. */
  public boolean hasMemberEpochs(String name) {
    return group(name) instanceof ConsumerGroup;
  }

  public boolean hasMembers(String name) {
    Group group = group(name);
    return group != null && !group.isEmpty();
  }

  public boolean hasHadMembers(String name) {
    Group group = group(name);
    return group instanceof ClassicGroup classic ? !classic.isSimpleGroup() : group != null;
  }

  @Nullable Group group(String name) {
    try {
      return members.group(name);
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
        && extendSession(beat);
  }

  boolean extendSession(ConsumerGroupHeartbeatRequestData beat) {
    return tasks.restart(
        GroupMetadataManager.groupSessionTimeoutKey(beat.groupId(), beat.memberId()));
  }

  /** Refuses a commit as Kafka does, and takes it for a classic member's heartbeat. */
  public CommitPartitionValidator validateCommit(
      PendingRequest pending, OffsetCommitRequestData request, boolean mayCreateGroup) {
    return read(_ -> validate(pending, request, mayCreateGroup));
  }

  /** Refuses a transaction's commit as Kafka does. */
  public CommitPartitionValidator validateCommit(
      PendingRequest pending, TxnOffsetCommitRequestData request) {
    Group group = group(request.groupId());
    if (group == null) {
      // Kafka creates the group for a non-member, and refuses a member.
      read(
          _ ->
              groups.commitTransactionalOffset(
                  pending.context(), request.duplicate().setTopics(List.of())));
      return CommitPartitionValidator.NO_OP;
    }
    return read(
        _ ->
            group.validateOffsetCommit(
                request.memberId(),
                request.groupInstanceId(),
                request.generationIdOrMemberEpoch(),
                true,
                pending.version()));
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
    } catch (ApiException | BrokenInvariant refusal) {
      throw refusal;
    } catch (RuntimeException e) {
      // Kafka throws these at some odd requests, which must not stop a node.
      if (mayLog()) {
        LOG.error("A group operation failed", e);
      }
      throw new UnknownServerException(e);
    }
  }

  <T> T write(Function<GroupCoordinatorShard, CoordinatorResult<T, CoordinatorRecord>> operation) {
    var result = read(operation);
    if (!result.records().isEmpty()
        || result.appendFuture() != null
        || !rosters.touched().isEmpty()) {
      commit(result, KeyedWrite.newBuilder());
    }
    return result.response();
  }

  ConsumerGroupHeartbeatResponseData heartbeat(
      RequestContext context, ConsumerGroupHeartbeatRequestData request) {
    prepareRegexes(context, request.groupId());
    return write(_ -> groups.consumerGroupHeartbeat(context, request));
  }

  void join(
      RequestContext context,
      JoinGroupRequestData request,
      CompletableFuture<JoinGroupResponseData> response) {
    prepareRegexes(context, request.groupId());
    rosters.touch(request.groupId(), request.groupInstanceId() != null);
    write(_ -> groups.classicGroupJoin(context, request, response, true));
  }

  private void prepareRegexes(RequestContext context, String group) {
    regexes.setAsker(context);
    List<CoordinatorRecord> redated = regexes.redate(group);
    if (!redated.isEmpty()) {
      commit(new CoordinatorResult<>(redated), KeyedWrite.newBuilder());
    }
  }

  /**
   * Whether a join fails only for all that the group knows, as an earlier build logged it with one
   * protocol for each member. The rebalance that this starts has them name the others.
   */
  boolean asksMembersFirst(JoinGroupRequestData request) {
    boolean asks =
        group(request.groupId()) instanceof ClassicGroup group
            && rosters.isPartial(group)
            && group.protocolType().equals(Optional.of(request.protocolType()))
            && !request.protocols().isEmpty()
            && !group.supportsProtocols(request.protocolType(), request.protocols());
    if (asks) {
      startRebalance(request.groupId());
    }
    return asks;
  }

  void startRebalance(String name) {
    write(_ -> rebalance(name));
  }

  /**
   * Kafka's own way is private, but it takes that way when a member leaves before it has joined.
   */
  private CoordinatorResult<Void, CoordinatorRecord> rebalance(String name) {
    if (!(group(name) instanceof ClassicGroup group && group.isInState(STABLE))) {
      return new CoordinatorResult<>(List.of());
    }
    var member = new LeaveGroupRequestData.MemberIdentity().setMemberId("baton");
    group.addPendingMember(member.memberId());
    return leaveAgain(new LeaveGroupRequestData().setGroupId(name).setMembers(List.of(member)));
  }

  LeaveGroupResponseData leave(RequestContext context, LeaveGroupRequestData request) {
    rosters.touch(request.groupId(), true);
    var result = read(_ -> groups.classicGroupLeave(context, request));
    var write = KeyedWrite.newBuilder();
    if (result.records().isEmpty()) {
      departures.add(request.groupId(), result.response(), write);
    }
    commit(result, write);
    return result.response();
  }

  private CoordinatorResult<Void, CoordinatorRecord> leaveAgain(LeaveGroupRequestData request) {
    rosters.touch(request.groupId(), true);
    var result = groups.classicGroupLeave(RequestContext.internal(request), request);
    return new CoordinatorResult<>(result.records(), result.appendFuture(), result.replayRecords());
  }

  /** Applies an operation's records, and logs them in one entry with what the write holds. */
  public void commit(CoordinatorResult<?, CoordinatorRecord> result, KeyedWrite.Builder write) {
    CompletableFuture<Void> appended = result.appendFuture();
    Runnable onCommit = appended == null ? () -> {} : () -> appended.complete(null);
    int firstPair = write.getPairsCount();
    try {
      encode(result.records(), write);
    } catch (RuntimeException e) {
      if (mayLog()) {
        LOG.warn("Refused a change to a group: {}", e.getMessage());
      }
      var refusal = new UnknownServerException(e.getMessage(), e);
      if (appended != null) {
        appended.completeExceptionally(refusal);
      }
      throw refusal;
    }
    if (result.replayRecords()) {
      result.records().forEach(record -> replay(groups, record));
    }
    for (int i = 0; i < result.records().size(); i++) {
      KeyedWrite.Pair pair = write.getPairs(firstPair + i);
      note(result.records().get(i), pair.getKey(), pair.getValue());
    }
    reweighGroups();
    rosters.update(write);
    departures.settle(result.records(), write);
    for (CoordinatorRecord record : result.records()) {
      if (record.key() instanceof GroupMetadataKey key) {
        budget.onLogged(key.group());
        if (record.value() == null && !(group(key.group()) instanceof ClassicGroup)) {
          // Kafka leaves these running, and they would strike a later classic group of that name.
          tasks.cancel(JOIN_TIMER + key.group());
          tasks.cancel(SYNC_TIMER + key.group());
        }
      } else if (record.key() instanceof ConsumerGroupMemberMetadataKey key) {
        budget.onLogged(key.groupId());
        if (record.value() == null) {
          write.addPairsBuilder().setKey(DeferredLeaves.joinKey(key.groupId(), key.memberId()));
        }
      }
    }
    if (write.getPairsCount() == 0) {
      onCommit.run();
    } else {
      log.append(write, onCommit);
    }
  }

  private void note(CoordinatorRecord record, ByteString key, ByteString value) {
    rosters.onRecord(record, value);
    budget.onRecord(record, key);
    switch (record.key()) {
      case ConsumerGroupMemberMetadataKey member -> changed.add(member.groupId());
      case ConsumerGroupRegularExpressionKey regex -> changed.add(regex.groupId());
      default -> {}
    }
  }

  private void reweighGroups() {
    changed.addAll(rosters.touched());
    changed.forEach(name -> budget.onChanged(name, group(name)));
    changed.clear();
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

  /** Null if the pair is none of Kafka's. */
  static @Nullable CoordinatorRecord load(
      GroupCoordinatorShard groups, ByteString key, ByteString value) {
    if (!ShardLog.isKafkaKey(key)) {
      return null;
    }
    CoordinatorRecord record = decode(key, value);
    replay(groups, record);
    return record;
  }

  public static CoordinatorRecord decode(ByteString key, ByteString value) {
    return SERDE.deserialize(buffer(key), buffer(value));
  }

  private void runTask(LoopTasks.Task task) {
    if (log.isEnded()) {
      return;
    }
    if (task.key.startsWith(JOIN_TIMER)
        && group(task.key.substring(JOIN_TIMER.length())) instanceof ClassicGroup group
        && awaitsOnlyStaticMembers(group)) {
      // Kafka would log an error and wait again, after as little as the members have asked for.
      long delayMs = Math.max(group.rebalanceTimeoutMs(), LEAST_IDLE_JOIN_MS);
      tasks.schedule(task.key, delayMs, TimeUnit.MILLISECONDS, false, task.operation);
    } else {
      rosters.touchOwnerOf(task.key);
      runUnasked(task.operation);
    }
  }

  private static boolean awaitsOnlyStaticMembers(ClassicGroup group) {
    return group.numMembers() > 0
        && group.allMembers().stream().allMatch(it -> it.isStaticMember() && !it.isAwaitingJoin());
  }

  /** Clients can repeat whatever makes Kafka's code fail, and must not fill the disk by it. */
  private boolean mayLog() {
    long nowMs = broker.scheduler().nowMs();
    if (nowMs < quietUntilMs) {
      return false;
    }
    quietUntilMs = nowMs + LOG_INTERVAL_MS;
    return true;
  }

  private void runUnasked(CoordinatorTimer.TimeoutOperation<CoordinatorRecord> task) {
    try {
      commit(read(_ -> task.generateRecords()), KeyedWrite.newBuilder());
    } catch (ApiException e) {
      if (mayLog()) {
        LOG.warn("A group's timer failed: {}", e.getMessage());
      }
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
