package dev.baton.groups.shard;

import dev.baton.core.api.GroupShard;
import dev.baton.core.port.Scheduler;
import dev.baton.groups.request.ClientCall;
import dev.baton.groups.request.PendingRequest;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.errors.UnknownMemberIdException;
import org.apache.kafka.common.errors.UnsupportedAssignorException;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData.TopicPartitions;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ConsumerGroupHeartbeatRequest;
import org.apache.kafka.common.requests.JoinGroupResponse;
import org.apache.kafka.common.requests.LeaveGroupRequest;
import org.apache.kafka.common.requests.LeaveGroupResponse;
import org.apache.kafka.common.requests.SyncGroupRequest;
import org.apache.kafka.coordinator.group.modern.consumer.ConsumerGroupMember;

/** Joining, staying in and leaving a group, by the classic protocol and by KIP-848. */
public final class Membership {
  private static final Set<String> ASSIGNORS =
      GroupSettings.KAFKA.consumerGroupAssignors().stream()
          .map(assignor -> assignor.name())
          .collect(Collectors.toUnmodifiableSet());

  /** A member that has no id yet is known by its connection. */
  private record Seat(ApiKeys api, String group, String member, long connection) {
    String session() {
      return MemberSessions.classicSession(group, member);
    }
  }

  private final GroupShard shard;
  private final ShardLog log;
  private final KafkaShard kafka;
  private final Sequencer sequencer;
  private final DeferredLeaves deferredLeaves;
  private final MemberSessions memberSessions;

  /** Joins and syncs that wait for other members. */
  private final Map<Seat, PendingRequest> parked = new LinkedHashMap<>();

  public Membership(GroupShard shard, ShardLog log, KafkaShard kafka, Sequencer sequencer) {
    this.sequencer = sequencer;
    this.shard = shard;
    this.log = log;
    this.kafka = kafka;
    deferredLeaves = new DeferredLeaves(shard, log, sequencer);
    memberSessions = new MemberSessions(shard, log, kafka.tasks(), this::parkedSessions);
  }

  /** Once the groups have loaded. */
  public void start() {
    memberSessions.start();
  }

  public void join(PendingRequest pending, JoinGroupRequestData request) {
    Errors fault = faultOf(request);
    if (fault != Errors.NONE) {
      var refusal = (JoinGroupResponseData) pending.failure(fault.exception());
      pending.answer(refusal.setMemberId(request.memberId()));
      return;
    }
    if (request.memberId().isEmpty()) {
      kafka.budget().requireForNewcomer();
      if (request.groupInstanceId() != null) {
        // A dead process's join would fence the one that has taken its place.
        sequencer.requireSentInThisTerm(pending);
      }
    }
    int bytes = ShardBudget.bytesOf(request);
    kafka.budget().requireForChange(bytes);
    var response = new CompletableFuture<JoinGroupResponseData>();
    kafka.write(groups -> groups.classicGroupJoin(pending.context(), request, response, true));
    if (!response.isDone() || response.join().errorCode() == Errors.NONE.code()) {
      String member =
          request.memberId().isEmpty()
              ? Long.toString(pending.origin().getConnection())
              : request.memberId();
      kafka.budget().onJoined(request.groupId(), member, bytes);
    }
    park(
        pending,
        request.groupId(),
        request.memberId(),
        response.thenApply(data -> new JoinGroupResponse(data, pending.version()).data()));
  }

  public void sync(PendingRequest pending, SyncGroupRequest sync) {
    if (!sync.areMandatoryProtocolTypeAndNamePresent()) {
      throw Errors.INCONSISTENT_GROUP_PROTOCOL.exception();
    }
    SyncGroupRequestData request = sync.data();
    requireGroup(request.groupId());
    kafka
        .budget()
        .requireForChange(
            request.assignments().stream().mapToLong(it -> it.assignment().length).sum());
    var response = new CompletableFuture<SyncGroupResponseData>();
    kafka.write(groups -> groups.classicGroupSync(pending.context(), request, response));
    park(pending, request.groupId(), request.memberId(), response);
  }

  public void heartbeat(PendingRequest pending, HeartbeatRequestData request) {
    requireGroup(request.groupId());
    var response = kafka.write(groups -> groups.classicGroupHeartbeat(pending.context(), request));
    answerHeartbeat(pending, response, response.errorCode() == Errors.NONE.code());
  }

  public void heartbeat(PendingRequest pending, ConsumerGroupHeartbeatRequestData request) {
    if (pending.call().isRoutine()
        && deferredLeaves.isLastConnection(pending.origin(), request)
        && kafka.extendsSettledMember(request)) {
      deferredLeaves.onHeard(pending.origin(), request);
      var response =
          new ConsumerGroupHeartbeatResponseData()
              .setMemberId(request.memberId())
              .setMemberEpoch(request.memberEpoch())
              .setHeartbeatIntervalMs(GroupSettings.KAFKA.consumerGroupHeartbeatIntervalMs());
      answerHeartbeat(pending, response, /* carryOn= */ true);
      return;
    }
    check(request, pending.version());
    if (request.memberEpoch() == ConsumerGroupHeartbeatRequest.JOIN_GROUP_MEMBER_EPOCH) {
      kafka.budget().requireForNewcomer();
    }
    if (request.subscribedTopicNames() != null) {
      kafka
          .budget()
          .requireForChange(
              request.subscribedTopicNames().stream().mapToLong(String::length).sum());
    }
    if (request.memberId().isEmpty()) {
      var random = shard.random();
      request.setMemberId(new Uuid(random.nextLong(), random.nextLong()).toString());
    }
    if (ClientCall.isLeave(request)) {
      deferredLeaves.admit(pending, request, () -> apply(pending, request));
    } else {
      if (!pending.call().isRoutine()) {
        // An old report of what a member owns would give its partitions a second owner.
        sequencer.requireSentInThisTerm(pending);
      }
      deferredLeaves.makeWayFor(request);
      releaseOwnInstanceId(pending, request);
      distrustEarlyReport(pending, request);
      apply(pending, request);
      deferredLeaves.onHeard(pending.origin(), request);
    }
  }

  /**
   * A static member repeats its join if a change of coordinator took the answer. Kafka would find
   * the instance id taken, by that very member, and clients take this for fatal. So the member
   * first leaves for a while, which keeps its partitions for it.
   */
  private void releaseOwnInstanceId(
      PendingRequest pending, ConsumerGroupHeartbeatRequestData request) {
    if (request.memberEpoch() != ConsumerGroupHeartbeatRequest.JOIN_GROUP_MEMBER_EPOCH
        || !kafka.holdsInstanceId(request)) {
      return;
    }
    var leave =
        new ConsumerGroupHeartbeatRequestData()
            .setGroupId(request.groupId())
            .setMemberId(request.memberId())
            .setInstanceId(request.instanceId())
            .setMemberEpoch(ConsumerGroupHeartbeatRequest.LEAVE_GROUP_STATIC_MEMBER_EPOCH);
    kafka.write(groups -> groups.consumerGroupHeartbeat(pending.context(), leave));
  }

  /**
   * Java reports one assignment while it already takes up the next. Kafka would see that it lacks
   * the next one's partitions, and give them to another member with no revocation. So until a
   * member has been told to give something up, it owns all that it was given. Java acknowledges
   * every assignment, whether or not it changes what it owns, which other clients do not.
   */
  private void distrustEarlyReport(
      PendingRequest pending, ConsumerGroupHeartbeatRequestData request) {
    if (request.topicPartitions() == null || !pending.origin().getJava()) {
      return;
    }
    ConsumerGroupMember member = kafka.memberOf(request);
    if (member != null && member.partitionsPendingRevocation().isEmpty()) {
      var given = new ArrayList<TopicPartitions>();
      member
          .assignedPartitions()
          .forEach(
              (topic, partitions) ->
                  given.add(
                      new TopicPartitions()
                          .setTopicId(topic)
                          .setPartitions(List.copyOf(partitions.keySet()))));
      request.setTopicPartitions(given);
    }
  }

  private void apply(PendingRequest pending, ConsumerGroupHeartbeatRequestData request) {
    var response = kafka.write(groups -> groups.consumerGroupHeartbeat(pending.context(), request));
    answerHeartbeat(
        pending,
        response,
        response.memberEpoch() == request.memberEpoch() && response.assignment() == null);
  }

  public void leave(PendingRequest pending, LeaveGroupRequest request) {
    requireGroup(request.data().groupId());
    LeaveGroupRequestData data = request.normalizedData();
    if (ClientCall.mayNameLaterMember(data)) {
      sequencer.requireSentInThisTerm(pending);
    }
    LeaveGroupResponseData response;
    try {
      response = kafka.leave(pending.context(), data);
    } catch (UnknownMemberIdException noSuchGroup) {
      response =
          new LeaveGroupResponseData()
              .setMembers(data.members().stream().map(Membership::unknown).toList());
    }
    log.answerProven(pending, new LeaveGroupResponse(response, pending.version()).data());
  }

  /** The next coordinator takes over the wait. */
  public void close() {
    List<PendingRequest> waiting = List.copyOf(parked.values());
    parked.clear();
    waiting.forEach(PendingRequest::handBack);
    deferredLeaves.close();
    memberSessions.close();
  }

  /**
   * "Carry on" needs no proof: it grants nothing, and a deposed coordinator's commits are fenced.
   */
  private void answerHeartbeat(PendingRequest pending, ApiMessage response, boolean carryOn) {
    if (carryOn) {
      log.afterWrites(pending, () -> pending.answer(response));
    } else {
      log.answerProven(pending, response);
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Kafka completes these futures only with values.
  private void park(
      PendingRequest pending,
      String group,
      String member,
      CompletableFuture<? extends ApiMessage> response) {
    if (log.isEnded()) {
      pending.handBack();
      return;
    }
    long connection = member.isEmpty() ? pending.origin().getConnection() : 0;
    var seat = new Seat(pending.request().apiKey(), group, member, connection);
    memberSessions.onHeard(seat.session());
    PendingRequest replaced = parked.put(seat, pending);
    if (replaced != null) {
      // Kafka forgets a member's earlier request without answering it.
      replaced.answer(replaced.failure(Errors.REBALANCE_IN_PROGRESS.exception()));
    }
    // Kafka completes the future in the middle of an operation, before its records are logged.
    Scheduler scheduler = shard.broker().scheduler();
    response.thenAccept(
        data ->
            scheduler.soon(
                () -> {
                  if (parked.remove(seat, pending)) {
                    log.answerProven(pending, data);
                  }
                }));
  }

  private Set<String> parkedSessions() {
    return parked.keySet().stream().map(Seat::session).collect(Collectors.toSet());
  }

  private static Errors faultOf(JoinGroupRequestData request) {
    if (request.groupId().isEmpty()) {
      return Errors.INVALID_GROUP_ID;
    }
    boolean allowed =
        request.sessionTimeoutMs() >= GroupSettings.KAFKA.classicGroupMinSessionTimeoutMs()
            && request.sessionTimeoutMs() <= GroupSettings.KAFKA.classicGroupMaxSessionTimeoutMs();
    return allowed ? Errors.NONE : Errors.INVALID_SESSION_TIMEOUT;
  }

  private static LeaveGroupResponseData.MemberResponse unknown(
      LeaveGroupRequestData.MemberIdentity member) {
    return new LeaveGroupResponseData.MemberResponse()
        .setMemberId(member.memberId())
        .setGroupInstanceId(member.groupInstanceId())
        .setErrorCode(Errors.UNKNOWN_MEMBER_ID.code());
  }

  private static void requireGroup(String group) {
    if (group.isEmpty()) {
      throw Errors.INVALID_GROUP_ID.exception();
    }
  }

  /** KIP-848's rules for a request, which Kafka's shard class takes for granted. */
  private static void check(ConsumerGroupHeartbeatRequestData request, short version) {
    int epoch = request.memberEpoch();
    require(!request.groupId().isBlank(), "The group id is empty.");
    require(
        !request.memberId().isBlank() || (version == 0 && epoch == 0), "The member id is empty.");
    require(
        request.instanceId() == null || !request.instanceId().isBlank(),
        "The instance id is empty.");
    require(request.rackId() == null || !request.rackId().isBlank(), "The rack id is empty.");
    require(
        epoch >= ConsumerGroupHeartbeatRequest.LEAVE_GROUP_STATIC_MEMBER_EPOCH,
        "The member epoch is invalid.");
    require(
        epoch != ConsumerGroupHeartbeatRequest.LEAVE_GROUP_STATIC_MEMBER_EPOCH
            || request.instanceId() != null,
        "Only a member with an instance id can leave for a while.");
    if (epoch == ConsumerGroupHeartbeatRequest.JOIN_GROUP_MEMBER_EPOCH) {
      require(request.rebalanceTimeoutMs() >= 0, "A joining member needs a rebalance timeout.");
      require(
          request.topicPartitions() != null && request.topicPartitions().isEmpty(),
          "A joining member must report that it owns no partitions.");
      require(
          request.subscribedTopicNames() != null || request.subscribedTopicRegex() != null,
          "A joining member needs topic names or a regular expression.");
    }
    if (request.serverAssignor() != null && !ASSIGNORS.contains(request.serverAssignor())) {
      throw new UnsupportedAssignorException(
          "The assignor must be one of " + ASSIGNORS.stream().sorted().toList() + ".");
    }
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new InvalidRequestException(otherwise);
    }
  }
}
