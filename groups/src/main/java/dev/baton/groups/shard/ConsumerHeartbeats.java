package dev.baton.groups.shard;

import dev.baton.core.api.GroupShard;
import dev.baton.groups.request.ClientCall;
import dev.baton.groups.request.PendingRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.errors.UnsupportedAssignorException;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData.TopicPartitions;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ConsumerGroupHeartbeatRequest;
import org.apache.kafka.common.requests.ConsumerGroupHeartbeatResponse;
import org.apache.kafka.coordinator.group.Group;
import org.apache.kafka.coordinator.group.classic.ClassicGroup;
import org.apache.kafka.coordinator.group.modern.consumer.ConsumerGroup;
import org.apache.kafka.coordinator.group.modern.consumer.ConsumerGroupMember;

/** Joining, staying in and leaving a group by KIP-848, in which heartbeats do all three. */
final class ConsumerHeartbeats {
  private static final Set<String> ASSIGNORS =
      GroupSettings.KAFKA.consumerGroupAssignors().stream()
          .map(assignor -> assignor.name())
          .collect(Collectors.toUnmodifiableSet());

  private final GroupShard shard;
  private final ShardLog log;
  private final KafkaShard kafka;
  private final Sequencer sequencer;
  private final DeferredLeaves deferredLeaves;

  ConsumerHeartbeats(GroupShard shard, ShardLog log, KafkaShard kafka, Sequencer sequencer) {
    this.shard = shard;
    this.log = log;
    this.kafka = kafka;
    this.sequencer = sequencer;
    deferredLeaves = new DeferredLeaves(shard, log, sequencer);
  }

  void close() {
    deferredLeaves.close();
  }

  void heartbeat(PendingRequest pending, ConsumerGroupHeartbeatRequestData request) {
    if (pending.call().isRoutine()
        && deferredLeaves.isLastConnection(pending.origin(), request)
        && kafka.extendsSettledMember(request)) {
      deferredLeaves.onHeard(pending.origin(), request);
      log.answerHeartbeat(pending, carryOn(request), /* carryOn= */ true);
      return;
    }
    check(request, pending.version());
    if (!ClientCall.isLeave(request)) {
      admit(request);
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
      if (!repeatsAssignment(pending, request)) {
        distrustEarlyReport(pending, request);
        apply(pending, request);
      }
      deferredLeaves.onHeard(pending.origin(), request);
    }
  }

  /** Refuses what would cost too much, or what Kafka's code would fail on half way. */
  private void admit(ConsumerGroupHeartbeatRequestData request) {
    ConsumerGroupMember member = kafka.senderOf(request);
    if (request.subscribedTopicRegex() != null) {
      RegexCost.of(request.subscribedTopicRegex());
    } else if (member != null) {
      RegexCost.of(member.subscribedTopicRegex());
    }
    Group group = kafka.group(request.groupId());
    if (request.memberEpoch() > 0 && !(group instanceof ConsumerGroup)) {
      // A recovery may have lost it. Kafka would say that it is not found, which ends a client.
      throw Errors.UNKNOWN_MEMBER_ID.exception("The group has no such member.");
    }
    if (request.memberEpoch() == ConsumerGroupHeartbeatRequest.JOIN_GROUP_MEMBER_EPOCH) {
      kafka.budget().requireForNewcomer();
      if (group instanceof ClassicGroup classic && !hasChosenProtocol(classic)) {
        throw Errors.COORDINATOR_LOAD_IN_PROGRESS.exception(
            "The group's classic members have yet to choose an assignor.");
      }
    }
    List<String> names = request.subscribedTopicNames();
    if (names != null && (member == null || !member.subscribedTopicNames().containsAll(names))) {
      Set<String> known =
          group instanceof ConsumerGroup it ? it.subscribedTopicNames().keySet() : Set.of();
      kafka.budget().requireForChange(names.stream().mapToLong(String::length).sum());
      kafka.budget().requireForTopics(names.stream().filter(name -> !known.contains(name)).count());
    }
  }

  private static boolean hasChosenProtocol(ClassicGroup group) {
    String chosen = group.protocolName().orElse(null);
    return group.allMembers().stream()
        .allMatch(it -> chosen != null && it.supportedProtocols().find(chosen) != null);
  }

  /**
   * Answers with what the member has been given already, where the next step could go unheard:
   *
   * <ul>
   *   <li>A plain heartbeat by another connection than the last may be an abandoned one. Had it
   *       raised the member's epoch, the member's own next one would be fenced.
   *   <li>A Java member that sends all its fields has missed an answer. If that gave it partitions,
   *       it would see no change in their revocation, and never acknowledge it.
   * </ul>
   */
  private boolean repeatsAssignment(
      PendingRequest pending, ConsumerGroupHeartbeatRequestData request) {
    ConsumerGroupMember member = kafka.memberOf(request);
    if (member == null || member.useClassicProtocol() || !changesNothing(request, member)) {
      return false;
    }
    boolean repeats =
        pending.call().isRoutine()
            ? deferredLeaves.wasHeardElsewhere(pending.origin(), request)
            : pending.origin().getJava()
                && request.rebalanceTimeoutMs() != -1
                && lacksGivenPartitions(request, member);
    if (repeats && kafka.extendSession(request)) {
      log.answerProven(pending, carryOn(request).setAssignment(assignmentOf(member)));
      return true;
    }
    return false;
  }

  private static boolean changesNothing(
      ConsumerGroupHeartbeatRequestData beat, ConsumerGroupMember member) {
    return (beat.instanceId() == null || beat.instanceId().equals(member.instanceId()))
        && (beat.rackId() == null || beat.rackId().equals(member.rackId()))
        && (beat.rebalanceTimeoutMs() == -1
            || beat.rebalanceTimeoutMs() == member.rebalanceTimeoutMs())
        && (beat.serverAssignor() == null
            || member.serverAssignorName().equals(Optional.of(beat.serverAssignor())))
        && (beat.subscribedTopicRegex() == null
            || beat.subscribedTopicRegex().equals(member.subscribedTopicRegex()))
        && (beat.subscribedTopicNames() == null
            || Set.copyOf(beat.subscribedTopicNames()).equals(member.subscribedTopicNames()));
  }

  private static boolean lacksGivenPartitions(
      ConsumerGroupHeartbeatRequestData beat, ConsumerGroupMember member) {
    return beat.topicPartitions() != null
        && member.partitionsPendingRevocation().isEmpty()
        && beat.topicPartitions().stream().mapToInt(it -> it.partitions().size()).sum()
            < member.assignedPartitions().values().stream().mapToInt(Map::size).sum();
  }

  private static ConsumerGroupHeartbeatResponseData.Assignment assignmentOf(
      ConsumerGroupMember member) {
    return ConsumerGroupHeartbeatResponse.createAssignment(member.assignedPartitions());
  }

  private static ConsumerGroupHeartbeatResponseData carryOn(
      ConsumerGroupHeartbeatRequestData request) {
    return new ConsumerGroupHeartbeatResponseData()
        .setMemberId(request.memberId())
        .setMemberEpoch(request.memberEpoch())
        .setHeartbeatIntervalMs(GroupSettings.KAFKA.consumerGroupHeartbeatIntervalMs());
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
    kafka.heartbeat(pending.context(), leave);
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
    boolean mayHaveMissed = !deferredLeaves.isLastConnection(pending.origin(), request);
    var response = kafka.heartbeat(pending.context(), request);
    ConsumerGroupMember member = kafka.senderOf(request);
    if (member == null) {
      deferredLeaves.onGone(request);
    } else if (mayHaveMissed && response.memberEpoch() > 0) {
      // Kafka tells of a change once, and that answer may have gone to an abandoned connection.
      response.setAssignment(assignmentOf(member));
    }
    log.answerHeartbeat(
        pending,
        response,
        response.memberEpoch() == request.memberEpoch() && response.assignment() == null);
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
