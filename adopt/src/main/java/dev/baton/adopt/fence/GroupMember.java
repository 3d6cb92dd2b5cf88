package dev.baton.adopt.fence;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.apache.kafka.common.internals.Topic.isInternal;

import dev.baton.core.api.SourceGroups.Position;
import dev.baton.core.api.SourceGroups.Standing;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Subscription;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData.MemberIdentity;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ConsumerGroupHeartbeatRequest;
import org.apache.kafka.common.requests.DescribeGroupsRequest;
import org.apache.kafka.common.requests.HeartbeatRequest;
import org.apache.kafka.common.requests.JoinGroupRequest;
import org.apache.kafka.common.requests.JoinGroupResponse;
import org.apache.kafka.common.requests.LeaveGroupRequest;
import org.apache.kafka.common.requests.LeaveGroupResponse;
import org.apache.kafka.common.requests.OffsetCommitRequest;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.apache.kafka.common.requests.OffsetFetchResponse;
import org.apache.kafka.common.requests.SyncGroupRequest;
import org.apache.kafka.common.utils.Utils;

/**
 * Baton's requests to one group's coordinator on Kafka. A future fails with the exception of
 * Kafka's error.
 *
 * @param coordinator sends a request to it
 */
record GroupMember(
    String group,
    Function<AbstractRequest.Builder<?>, CompletableFuture<AbstractResponse>> coordinator) {
  /** No other client has it, so Kafka refuses them all while Baton is a member. */
  static final String PROTOCOL = "baton";

  /** The same on every node, so that one takes another's place with no empty moment. */
  static final String INSTANCE_ID = "baton-fence";

  /** For which the join waits for a client that has asked for a member id, and gone. */
  static final int REBALANCE_MS = 10_000;

  /** Kafka's default limit. It is for how long Baton may be away. */
  private static final int MAX_SESSION_MS = 1_800_000;

  private static final int MIN_SESSION_MS = 50_000;

  record Membership(String member, int generation) {
    /** The group without a name can have no members, so it is read and written without one. */
    static final Membership NONE = new Membership("", -1);
  }

  CompletableFuture<Membership> joinAndSync() {
    return join(PROTOCOL, MAX_SESSION_MS).thenCompose(this::sync);
  }

  private CompletableFuture<Membership> join(String protocolType, int sessionMs) {
    var request =
        new JoinGroupRequestData()
            .setGroupId(group)
            .setGroupInstanceId(INSTANCE_ID)
            .setProtocolType(protocolType)
            .setSessionTimeoutMs(sessionMs)
            .setRebalanceTimeoutMs(REBALANCE_MS);
    request
        .protocols()
        .add(
            new JoinGroupRequestData.JoinGroupRequestProtocol()
                .setName(PROTOCOL)
                .setMetadata(
                    Utils.toArray(
                        ConsumerProtocol.serializeSubscription(
                            new Subscription(List.of()), (short) 0))));
    return coordinator
        .apply(new JoinGroupRequest.Builder(request))
        .thenCompose(
            response -> {
              var joined = (JoinGroupResponse) response;
              if (joined.error() == Errors.INVALID_SESSION_TIMEOUT
                  && sessionMs / 2 >= MIN_SESSION_MS) {
                return join(protocolType, sessionMs / 2);
              }
              joined.error().maybeThrow();
              return completedFuture(
                  new Membership(joined.data().memberId(), joined.data().generationId()));
            });
  }

  /** Kafka answers once its log has the membership, and so all commits from before the join. */
  private CompletableFuture<Membership> sync(Membership id) {
    var request =
        new SyncGroupRequestData()
            .setProtocolType(PROTOCOL)
            .setProtocolName(PROTOCOL)
            .setGroupId(group)
            .setGroupInstanceId(INSTANCE_ID)
            .setMemberId(id.member())
            .setGenerationId(id.generation());
    return expectNoError(new SyncGroupRequest.Builder(request)).thenApply(_ -> id);
  }

  /**
   * The heartbeat comes second. It shows that the membership stood during the read, and that the
   * coordinator did not resign, in which Kafka 3 says that a group has no offsets.
   */
  CompletableFuture<List<Position>> readAs(Membership id) {
    var beat =
        new HeartbeatRequestData()
            .setGroupId(group)
            .setGroupInstanceId(INSTANCE_ID)
            .setMemberId(id.member())
            .setGenerationId(id.generation());
    return id.equals(Membership.NONE)
        ? read(true)
        : read(true)
            .thenCompose(
                offsets ->
                    expectNoError(new HeartbeatRequest.Builder(beat)).thenApply(_ -> offsets));
  }

  /** With {@code stable} it fails while a commit is pending. */
  CompletableFuture<List<Position>> read(boolean stable) {
    var asked = new OffsetFetchRequestData.OffsetFetchRequestGroup().setGroupId(group);
    var request =
        new OffsetFetchRequestData()
            .setRequireStable(stable)
            .setGroups(List.of(asked.setTopics(null)));
    return coordinator
        .apply(OffsetFetchRequest.Builder.forTopicNames(request, true))
        .thenApply(response -> positionsOf((OffsetFetchResponse) response));
  }

  private List<Position> positionsOf(OffsetFetchResponse response) {
    var answer = response.group(group);
    Errors.forCode(answer.errorCode()).maybeThrow();
    var positions = new ArrayList<Position>();
    for (var topic : answer.topics()) {
      for (var it : topic.partitions()) {
        Errors.forCode(it.errorCode()).maybeThrow();
        if (it.committedOffset() >= 0 && !isInternal(topic.name())) {
          String metadata = Objects.requireNonNullElse(it.metadata(), "");
          positions.add(
              new Position(topic.name(), it.partitionIndex(), it.committedOffset(), metadata));
        }
      }
    }
    return positions;
  }

  CompletableFuture<?> commitAs(Membership id, List<Position> offsets) {
    var topics = new LinkedHashMap<String, OffsetCommitRequestTopic>();
    for (Position it : offsets) {
      topics
          .computeIfAbsent(it.topic(), name -> new OffsetCommitRequestTopic().setName(name))
          .partitions()
          .add(
              new OffsetCommitRequestPartition()
                  .setPartitionIndex(it.partition())
                  .setCommittedOffset(it.offset())
                  .setCommittedLeaderEpoch(it.leaderEpoch())
                  .setCommittedMetadata(it.metadata()));
    }
    var request =
        new OffsetCommitRequestData()
            .setGroupId(group)
            .setGroupInstanceId(id.equals(Membership.NONE) ? null : INSTANCE_ID)
            .setMemberId(id.member())
            .setGenerationIdOrMemberEpoch(id.generation())
            .setTopics(List.copyOf(topics.values()));
    return offsets.isEmpty()
        ? completedFuture(null)
        : expectNoError(OffsetCommitRequest.Builder.forTopicNames(request));
  }

  /**
   * An empty group keeps its last protocol type, and Kafka's tools refuse any but a consumer's. So
   * Baton joins once more, as a consumer.
   */
  CompletableFuture<?> leaveAsConsumer() {
    return leave()
        .thenCompose(
            wasMember ->
                wasMember
                    ? join(ConsumerProtocol.PROTOCOL_TYPE, MIN_SESSION_MS)
                        .thenCompose(_ -> leave())
                        .exceptionallyCompose(
                            it -> hasMembers(it) ? completedFuture(false) : failedFuture(it))
                    : completedFuture(false));
  }

  /**
   * This turns an empty classic group into one of the consumer protocol, whose offsets Kafka dates
   * by their commits. The next classic member turns it back.
   */
  CompletableFuture<?> visitByConsumerProtocol() {
    var leave =
        new ConsumerGroupHeartbeatRequestData()
            .setGroupId(group)
            .setMemberId(Uuid.randomUuid().toString())
            .setMemberEpoch(ConsumerGroupHeartbeatRequest.LEAVE_GROUP_MEMBER_EPOCH);
    var join =
        leave
            .duplicate()
            .setMemberEpoch(ConsumerGroupHeartbeatRequest.JOIN_GROUP_MEMBER_EPOCH)
            .setRebalanceTimeoutMs(REBALANCE_MS)
            .setSubscribedTopicNames(
                List.of(INSTANCE_ID)) // Kafka 4.0 wants one, which need not exist.
            .setTopicPartitions(List.of());
    return expectNoError(new ConsumerGroupHeartbeatRequest.Builder(join))
        .thenCompose(_ -> expectNoError(new ConsumerGroupHeartbeatRequest.Builder(leave)));
  }

  CompletableFuture<Standing> describe() {
    var request = new DescribeGroupsRequestData().setGroups(List.of(group));
    return coordinator
        .apply(new DescribeGroupsRequest.Builder(request))
        .thenApply(
            response -> {
              var found = ((DescribeGroupsResponseData) response.data()).groups().getFirst();
              if (found.errorCode() == Errors.GROUP_ID_NOT_FOUND.code()) {
                return Standing.DATED_BY_COMMITS;
              }
              Errors.forCode(found.errorCode()).maybeThrow();
              return standingOf(found.groupState(), found.protocolType());
            });
  }

  static Standing standingOf(String state, String protocolType) {
    if (protocolType.isEmpty() || state.equals("Dead")) {
      return Standing.DATED_BY_COMMITS;
    } else if (state.equals("Empty")) {
      return Standing.DATED_BY_LAST_LEAVE;
    }
    return protocolType.equals(PROTOCOL) ? Standing.HELD : Standing.HAS_MEMBERS;
  }

  static boolean hasMembers(Throwable failure) {
    Errors error = Errors.forException(failure);
    return error == Errors.INCONSISTENT_GROUP_PROTOCOL || error == Errors.GROUP_MAX_SIZE_REACHED;
  }

  private CompletableFuture<Boolean> leave() {
    var self = new MemberIdentity().setGroupInstanceId(INSTANCE_ID);
    return coordinator
        .apply(new LeaveGroupRequest.Builder(group, List.of(self)))
        .thenApply(
            response -> {
              Errors error = ((LeaveGroupResponse) response).error();
              if (error != Errors.UNKNOWN_MEMBER_ID && error != Errors.GROUP_ID_NOT_FOUND) {
                error.maybeThrow();
              }
              return error == Errors.NONE;
            });
  }

  private CompletableFuture<?> expectNoError(AbstractRequest.Builder<?> request) {
    return coordinator
        .apply(request)
        .thenAccept(response -> response.errorCounts().keySet().forEach(Errors::maybeThrow));
  }
}
