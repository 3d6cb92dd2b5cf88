package dev.baton.bench.light;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.Utils;

/**
 * The classic protocol, eager: at a rebalance a member commits, gives up everything, and rejoins.
 */
final class ClassicMembership implements Membership {
  private static final String ASSIGNOR = "roundrobin";

  private final LightMember member;
  private String memberId = "";
  private int generation = -1;
  private boolean stable;
  private boolean heartbeatInFlight;
  private boolean leaving;
  private int failures;

  ClassicMembership(LightMember member) {
    this.member = member;
  }

  @Override
  public void join() {
    member.client.loop.every(Stock.HEARTBEAT_INTERVAL_MS, () -> !leaving, this::heartbeat);
    sendJoin();
  }

  @Override
  public boolean isStable() {
    return stable;
  }

  @Override
  public String memberId() {
    return memberId;
  }

  @Override
  public int generation() {
    return generation;
  }

  @Override
  public void refused(Errors error) {
    if (!stable || leaving) {
      return;
    }
    if (error == Errors.REBALANCE_IN_PROGRESS) {
      stable = false;
      member.revoke(member.owned(), this::sendJoin);
    } else if (error == Errors.ILLEGAL_GENERATION || error == Errors.UNKNOWN_MEMBER_ID) {
      stable = false;
      member.loseAll();
      rejoinAfter(error);
    }
  }

  /** A static member leaves in silence, so that it can come back without a rebalance. */
  @Override
  public void leave(Runnable done) {
    leaving = true;
    if (member.instanceId != null || memberId.isEmpty()) {
      done.run();
      return;
    }
    var self = new LeaveGroupRequestData.MemberIdentity().setMemberId(memberId);
    member.coordinator.call(
        () -> new LeaveGroupRequestData().setGroupId(member.groupId).setMembers(List.of(self)),
        LeaveGroupResponseData.class,
        LeaveGroupResponseData::errorCode,
        _ -> done.run(),
        _ -> done.run());
  }

  private void sendJoin() {
    if (leaving) {
      return;
    }
    var subscription = new ConsumerPartitionAssignor.Subscription(member.client.routes.topics());
    var request =
        new JoinGroupRequestData()
            .setGroupId(member.groupId)
            .setMemberId(memberId)
            .setGroupInstanceId(member.instanceId)
            .setSessionTimeoutMs(Stock.SESSION_TIMEOUT_MS)
            .setRebalanceTimeoutMs(Stock.REBALANCE_TIMEOUT_MS)
            .setProtocolType(ConsumerProtocol.PROTOCOL_TYPE);
    request
        .protocols()
        .add(
            new JoinGroupRequestData.JoinGroupRequestProtocol()
                .setName(ASSIGNOR)
                .setMetadata(Utils.toArray(ConsumerProtocol.serializeSubscription(subscription))));
    member.coordinator.call(
        () -> request,
        JoinGroupResponseData.class,
        answer -> answer.errorCode() == Errors.MEMBER_ID_REQUIRED.code() ? 0 : answer.errorCode(),
        this::joined,
        this::rejoinAfter);
  }

  private void joined(JoinGroupResponseData answer) {
    memberId = answer.memberId();
    if (answer.errorCode() == Errors.MEMBER_ID_REQUIRED.code()) {
      sendJoin();
      return;
    }
    generation = answer.generationId();
    boolean assigns = memberId.equals(answer.leader()) && !answer.skipAssignment();
    var request =
        new SyncGroupRequestData()
            .setGroupId(member.groupId)
            .setMemberId(memberId)
            .setGroupInstanceId(member.instanceId)
            .setGenerationId(generation)
            .setProtocolType(ConsumerProtocol.PROTOCOL_TYPE)
            .setProtocolName(ASSIGNOR)
            .setAssignments(assigns ? assign(answer) : List.of());
    member.coordinator.call(
        () -> request,
        SyncGroupResponseData.class,
        SyncGroupResponseData::errorCode,
        this::synced,
        this::rejoinAfter);
  }

  private List<SyncGroupRequestData.SyncGroupRequestAssignment> assign(
      JoinGroupResponseData group) {
    List<TopicPartition> all = member.client.routes.all().stream().map(Route::name).toList();
    List<SyncGroupRequestData.SyncGroupRequestAssignment> assignments = new ArrayList<>();
    for (var each : group.members()) {
      var hand =
          new ConsumerPartitionAssignor.Assignment(
              Membership.deal(all, assignments.size(), group.members().size()));
      assignments.add(
          new SyncGroupRequestData.SyncGroupRequestAssignment()
              .setMemberId(each.memberId())
              .setAssignment(Utils.toArray(ConsumerProtocol.serializeAssignment(hand))));
    }
    return assignments;
  }

  private void synced(SyncGroupResponseData answer) {
    stable = true;
    failures = 0;
    var hand = ConsumerProtocol.deserializeAssignment(ByteBuffer.wrap(answer.assignment()));
    member.gain(hand.partitions().stream().map(member.client.routes::get).toList());
  }

  private void rejoinAfter(Errors error) {
    switch (error) {
      case UNKNOWN_MEMBER_ID -> memberId = "";
      case REBALANCE_IN_PROGRESS, ILLEGAL_GENERATION -> {}
      default -> member.reportUnlessRetriable("join", error);
    }
    generation = -1;
    member.client.after(Stock.RETRY_BACKOFF.backoff(failures++), this::sendJoin);
  }

  private void heartbeat() {
    if (!stable || heartbeatInFlight || leaving) {
      return;
    }
    heartbeatInFlight = true;
    var request =
        new HeartbeatRequestData()
            .setGroupId(member.groupId)
            .setMemberId(memberId)
            .setGroupInstanceId(member.instanceId)
            .setGenerationId(generation);
    member.coordinator.call(
        () -> request,
        HeartbeatResponseData.class,
        HeartbeatResponseData::errorCode,
        _ -> heartbeatInFlight = false,
        error -> {
          heartbeatInFlight = false;
          if (Stock.isRetriable(error)) {
            member.client.after(Stock.RETRY_BACKOFF.backoff(0), this::heartbeat);
          } else if (!LightMember.isRebalance(error)) {
            member.reportUnlessRetriable("heartbeat", error);
          } else if (request.generationId() == generation) {
            refused(error);
          }
        });
  }
}
