package dev.baton.groups.shard;

import dev.baton.core.api.GroupShard;
import dev.baton.core.port.Scheduler;
import dev.baton.groups.request.ClientCall;
import dev.baton.groups.request.Exchange;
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
      Settings.KAFKA.consumerGroupAssignors().stream()
          .map(assignor -> assignor.name())
          .collect(Collectors.toUnmodifiableSet());

  /** A member that has no id yet is known by its connection. */
  private record Seat(ApiKeys api, String group, String member, long connection) {
    String session() {
      return Silences.classicSession(group, member);
    }
  }

  private final GroupShard shard;
  private final ShardLog log;
  private final KafkaShard kafka;
  private final Sequencer sequencer;
  private final Farewells farewells;
  private final Silences silences;

  /** Joins and syncs that wait for other members. */
  private final Map<Seat, Exchange> parked = new LinkedHashMap<>();

  public Membership(GroupShard shard, ShardLog log, KafkaShard kafka, Sequencer sequencer) {
    this.sequencer = sequencer;
    this.shard = shard;
    this.log = log;
    this.kafka = kafka;
    farewells = new Farewells(shard, log, sequencer);
    silences = new Silences(shard, log, kafka.tasks(), this::parkedSessions);
  }

  /** Once the groups have loaded. */
  public void start() {
    silences.start();
  }

  public void join(Exchange exchange, JoinGroupRequestData request) {
    Errors fault = faultOf(request);
    if (fault != Errors.NONE) {
      var refusal = (JoinGroupResponseData) exchange.failure(fault.exception());
      exchange.answer(refusal.setMemberId(request.memberId()));
      return;
    }
    if (request.memberId().isEmpty()) {
      kafka.room().requireForNewcomer();
      if (request.groupInstanceId() != null) {
        // A dead process's join would fence the one that has taken its place.
        sequencer.requireSentInThisTerm(exchange);
      }
    }
    int bytes = Room.bytesOf(request);
    kafka.room().requireForChange(bytes);
    var response = new CompletableFuture<JoinGroupResponseData>();
    kafka.write(groups -> groups.classicGroupJoin(exchange.context(), request, response, true));
    if (!response.isDone() || response.join().errorCode() == Errors.NONE.code()) {
      String member =
          request.memberId().isEmpty()
              ? Long.toString(exchange.origin().getConnection())
              : request.memberId();
      kafka.room().onJoined(request.groupId(), member, bytes);
    }
    park(
        exchange,
        request.groupId(),
        request.memberId(),
        response.thenApply(data -> new JoinGroupResponse(data, exchange.version()).data()));
  }

  public void sync(Exchange exchange, SyncGroupRequest sync) {
    if (!sync.areMandatoryProtocolTypeAndNamePresent()) {
      throw Errors.INCONSISTENT_GROUP_PROTOCOL.exception();
    }
    SyncGroupRequestData request = sync.data();
    requireGroup(request.groupId());
    kafka
        .room()
        .requireForChange(
            request.assignments().stream().mapToLong(it -> it.assignment().length).sum());
    var response = new CompletableFuture<SyncGroupResponseData>();
    kafka.write(groups -> groups.classicGroupSync(exchange.context(), request, response));
    park(exchange, request.groupId(), request.memberId(), response);
  }

  public void heartbeat(Exchange exchange, HeartbeatRequestData request) {
    requireGroup(request.groupId());
    var response = kafka.write(groups -> groups.classicGroupHeartbeat(exchange.context(), request));
    answerHeartbeat(exchange, response, response.errorCode() == Errors.NONE.code());
  }

  public void heartbeat(Exchange exchange, ConsumerGroupHeartbeatRequestData request) {
    if (exchange.call().isRoutine()
        && farewells.isLastConnection(exchange.origin(), request)
        && kafka.extendsSettledMember(request)) {
      farewells.onHeard(exchange.origin(), request);
      var response =
          new ConsumerGroupHeartbeatResponseData()
              .setMemberId(request.memberId())
              .setMemberEpoch(request.memberEpoch())
              .setHeartbeatIntervalMs(Settings.KAFKA.consumerGroupHeartbeatIntervalMs());
      answerHeartbeat(exchange, response, /* carryOn= */ true);
      return;
    }
    check(request, exchange.version());
    if (request.memberEpoch() == ConsumerGroupHeartbeatRequest.JOIN_GROUP_MEMBER_EPOCH) {
      kafka.room().requireForNewcomer();
    }
    if (request.subscribedTopicNames() != null) {
      kafka
          .room()
          .requireForChange(
              request.subscribedTopicNames().stream().mapToLong(String::length).sum());
    }
    if (request.memberId().isEmpty()) {
      var random = shard.random();
      request.setMemberId(new Uuid(random.nextLong(), random.nextLong()).toString());
    }
    if (ClientCall.isFarewell(request)) {
      farewells.admit(exchange, request, () -> apply(exchange, request));
    } else {
      if (!exchange.call().isRoutine()) {
        // An old report of what a member owns would give its partitions a second owner.
        sequencer.requireSentInThisTerm(exchange);
      }
      farewells.makeWayFor(request);
      releaseOwnInstanceId(exchange, request);
      distrustEarlyReport(exchange, request);
      apply(exchange, request);
      farewells.onHeard(exchange.origin(), request);
    }
  }

  /**
   * A static member repeats its join if a change of coordinator took the answer. Kafka would find
   * the instance id taken, by that very member, and clients take this for fatal. So the member
   * first leaves for a while, which keeps its partitions for it.
   */
  private void releaseOwnInstanceId(Exchange exchange, ConsumerGroupHeartbeatRequestData request) {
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
    kafka.write(groups -> groups.consumerGroupHeartbeat(exchange.context(), leave));
  }

  /**
   * Java reports one assignment while it already takes up the next. Kafka would see that it lacks
   * the next one's partitions, and give them to another member with no revocation. So until a
   * member has been told to give something up, it owns all that it was given. Java acknowledges
   * every assignment, whether or not it changes what it owns, which other clients do not.
   */
  private void distrustEarlyReport(Exchange exchange, ConsumerGroupHeartbeatRequestData request) {
    if (request.topicPartitions() == null || !exchange.origin().getJava()) {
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

  private void apply(Exchange exchange, ConsumerGroupHeartbeatRequestData request) {
    var response =
        kafka.write(groups -> groups.consumerGroupHeartbeat(exchange.context(), request));
    answerHeartbeat(
        exchange,
        response,
        response.memberEpoch() == request.memberEpoch() && response.assignment() == null);
  }

  public void leave(Exchange exchange, LeaveGroupRequest request) {
    requireGroup(request.data().groupId());
    LeaveGroupRequestData data = request.normalizedData();
    if (ClientCall.mayNameLaterMember(data)) {
      sequencer.requireSentInThisTerm(exchange);
    }
    LeaveGroupResponseData response;
    try {
      response = kafka.leave(exchange.context(), data);
    } catch (UnknownMemberIdException noSuchGroup) {
      response =
          new LeaveGroupResponseData()
              .setMembers(data.members().stream().map(Membership::unknown).toList());
    }
    log.answerProven(exchange, new LeaveGroupResponse(response, exchange.version()).data());
  }

  /** The next coordinator takes over the wait. */
  public void close() {
    List<Exchange> waiting = List.copyOf(parked.values());
    parked.clear();
    waiting.forEach(Exchange::handBack);
    farewells.close();
    silences.close();
  }

  /**
   * "Carry on" needs no proof: it grants nothing, and a deposed coordinator's commits are fenced.
   */
  private void answerHeartbeat(Exchange exchange, ApiMessage response, boolean carryOn) {
    if (carryOn) {
      log.afterWrites(exchange, () -> exchange.answer(response));
    } else {
      log.answerProven(exchange, response);
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Kafka completes these futures only with values.
  private void park(
      Exchange exchange,
      String group,
      String member,
      CompletableFuture<? extends ApiMessage> response) {
    if (log.isEnded()) {
      exchange.handBack();
      return;
    }
    long connection = member.isEmpty() ? exchange.origin().getConnection() : 0;
    var seat = new Seat(exchange.request().apiKey(), group, member, connection);
    silences.onHeard(seat.session());
    Exchange replaced = parked.put(seat, exchange);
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
                  if (parked.remove(seat, exchange)) {
                    log.answerProven(exchange, data);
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
        request.sessionTimeoutMs() >= Settings.KAFKA.classicGroupMinSessionTimeoutMs()
            && request.sessionTimeoutMs() <= Settings.KAFKA.classicGroupMaxSessionTimeoutMs();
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
