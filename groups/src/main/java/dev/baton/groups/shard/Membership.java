package dev.baton.groups.shard;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.baton.core.api.GroupShard;
import dev.baton.core.port.Scheduler;
import dev.baton.groups.request.ClientCall;
import dev.baton.groups.request.PendingRequest;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.errors.UnknownMemberIdException;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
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
import org.apache.kafka.common.requests.JoinGroupResponse;
import org.apache.kafka.common.requests.LeaveGroupRequest;
import org.apache.kafka.common.requests.LeaveGroupResponse;
import org.apache.kafka.common.requests.SyncGroupRequest;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.coordinator.group.classic.ClassicGroup;
import org.apache.kafka.coordinator.group.modern.consumer.ConsumerGroup;

/** Joining, staying in and leaving a group, by the classic protocol and by KIP-848. */
public final class Membership {
  /** Kafka makes a member's id of its instance id or client id, a dash and a UUID. */
  private static final int MAX_ID_PREFIX_BYTES = Short.MAX_VALUE - 37;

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
  private final StartingPoints starts;
  private final Evictions evictions;
  private final ConsumerHeartbeats consumers;
  private final MemberSessions memberSessions;

  /** Joins and syncs that wait for other members. */
  private final Map<Seat, PendingRequest> parked = new LinkedHashMap<>();

  public Membership(
      GroupShard shard,
      ShardLog log,
      KafkaShard kafka,
      Sequencer sequencer,
      StartingPoints starts,
      Evictions evictions) {
    this.starts = starts;
    this.evictions = evictions;
    this.sequencer = sequencer;
    this.shard = shard;
    this.log = log;
    this.kafka = kafka;
    consumers = new ConsumerHeartbeats(shard, log, kafka, sequencer);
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
      String prefix =
          Objects.requireNonNullElse(request.groupInstanceId(), pending.origin().getClientId());
      if (Utils.utf8Length(prefix) > MAX_ID_PREFIX_BYTES) {
        throw new InvalidRequestException("The member's id would be too long.");
      }
      kafka.budget().requireForNewcomer();
      if (request.groupInstanceId() != null) {
        // A dead process's join would fence the one that has taken its place.
        sequencer.requireSentInThisTerm(pending);
      }
    }
    if (!request.memberId().isEmpty()
        && kafka.group(request.groupId()) instanceof ConsumerGroup modern
        && modern.isEmpty()) {
      // Kafka answers so too, but first drops the group from memory, and logs nothing.
      var refusal = (JoinGroupResponseData) pending.failure(Errors.UNKNOWN_MEMBER_ID.exception());
      log.answerProven(pending, refusal.setMemberId(request.memberId()));
      return;
    }
    if (request.groupInstanceId() != null
        && kafka.group(request.groupId()) instanceof ClassicGroup group
        && group.isPendingMember(request.memberId())
        && group.supportsProtocols(request.protocolType(), request.protocols())) {
      // That id was given to a member with no instance id. Kafka answers so too, by a crash of the
      // operation, which would be logged as this node's fault.
      throw Errors.UNKNOWN_SERVER_ERROR.exception();
    }
    kafka.budget().requireForChange(ShardBudget.bytesOf(request.protocols()));
    if (kafka.asksMembersFirst(request)) {
      throw Errors.COORDINATOR_LOAD_IN_PROGRESS.exception();
    }
    JoinGroupResponseData asBefore =
        pending.origin().getMayBeForced()
            ? ForcedJoins.answer(kafka.group(request.groupId()), request)
            : null;
    if (asBefore != null) {
      starts.onJoin(pending.origin(), request.groupId(), request.memberId());
      var answer = new JoinGroupResponse(asBefore, pending.version()).data();
      park(pending, request.groupId(), request.memberId(), completedFuture(answer));
      return;
    }
    var response = new CompletableFuture<JoinGroupResponseData>();
    long earlierBytes = ShardBudget.bytesOf(kafka.group(request.groupId()), request.memberId());
    kafka.join(pending.context(), request, response);
    starts.onJoin(pending.origin(), request.groupId(), request.memberId());
    if (!response.isDone() || response.join().errorCode() == Errors.NONE.code()) {
      String member =
          request.memberId().isEmpty()
              ? Long.toString(pending.origin().getConnection())
              : request.memberId();
      kafka.budget().onJoined(request, member, earlierBytes);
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
    if (ForcedJoins.assignsOtherPartitions(kafka.group(request.groupId()), request)) {
      kafka.startRebalance(request.groupId());
    }
    starts.onSync(pending.origin(), request.groupId());
    var response = new CompletableFuture<SyncGroupResponseData>();
    kafka.write(groups -> groups.classicGroupSync(pending.context(), request, response));
    park(pending, request.groupId(), request.memberId(), response);
  }

  public void heartbeat(PendingRequest pending, HeartbeatRequestData request) {
    requireGroup(request.groupId());
    var response = kafka.write(groups -> groups.classicGroupHeartbeat(pending.context(), request));
    log.answerHeartbeat(pending, response, response.errorCode() == Errors.NONE.code());
  }

  public void heartbeat(PendingRequest pending, ConsumerGroupHeartbeatRequestData request) {
    try {
      consumers.heartbeat(pending, request);
    } catch (UnknownMemberIdException evicted) {
      evictions.onTold(request.groupId(), request.memberId());
      throw evicted;
    }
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
    consumers.close();
    evictions.close();
    memberSessions.close();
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
      // The later to arrive may be the older, and librdkafka reports the other code for a join.
      boolean join = seat.api() == ApiKeys.JOIN_GROUP;
      Errors retry = join ? Errors.COORDINATOR_LOAD_IN_PROGRESS : Errors.REBALANCE_IN_PROGRESS;
      replaced.answer(replaced.failure(retry.exception()));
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
    // Kafka's group counts each mention as a member, and can then choose no protocol.
    if (request.protocols().stream().map(it -> it.name()).distinct().count()
        < request.protocols().size()) {
      return Errors.INCONSISTENT_GROUP_PROTOCOL;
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
}
