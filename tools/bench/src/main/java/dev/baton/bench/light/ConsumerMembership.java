package dev.baton.bench.light;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * The protocol of KIP-848: heartbeats bring assignments, and say when they have been carried out.
 */
final class ConsumerMembership implements Membership {
  private static final int LEAVING = -1;
  private static final int LEAVING_FOR_A_WHILE = -2;

  private final LightMember member;
  private final String memberId = Uuid.randomUuid().toString();
  private int epoch;
  private int failures;

  /** Only the latest timer counts. */
  private int timer;

  private boolean inFlight;
  private boolean leaving;
  private boolean revoking;

  /** Whether the coordinator has yet to hear what the member owns. */
  private boolean ownedIsNews = true;

  private @Nullable Set<Route> target;

  ConsumerMembership(LightMember member) {
    this.member = member;
  }

  @Override
  public void join() {
    heartbeat();
  }

  @Override
  public boolean isStable() {
    return epoch > 0 && target == null && !ownedIsNews;
  }

  @Override
  public String memberId() {
    return memberId;
  }

  @Override
  public int generation() {
    return epoch;
  }

  @Override
  public void leave(Runnable done) {
    leaving = true;
    member.coordinator.call(
        () ->
            identified().setMemberEpoch(member.instanceId == null ? LEAVING : LEAVING_FOR_A_WHILE),
        ConsumerGroupHeartbeatResponseData.class,
        ConsumerGroupHeartbeatResponseData::errorCode,
        _ -> done.run(),
        _ -> done.run());
  }

  private void heartbeat() {
    if (inFlight || leaving) {
      return;
    }
    inFlight = true;
    member.coordinator.call(
        this::request,
        ConsumerGroupHeartbeatResponseData.class,
        ConsumerGroupHeartbeatResponseData::errorCode,
        this::answered,
        this::failed);
  }

  private ConsumerGroupHeartbeatRequestData identified() {
    return new ConsumerGroupHeartbeatRequestData()
        .setGroupId(member.groupId)
        .setMemberId(memberId)
        .setInstanceId(member.instanceId);
  }

  /** Fields are sent when they change, and all of them again after a failure. */
  private ConsumerGroupHeartbeatRequestData request() {
    var request = identified().setMemberEpoch(epoch);
    if (epoch == 0 || failures > 0) {
      request
          .setSubscribedTopicNames(member.client.routes.topics())
          .setRebalanceTimeoutMs(Stock.REBALANCE_TIMEOUT_MS);
    }
    if (ownedIsNews || failures > 0) {
      ownedIsNews = false;
      Map<Uuid, List<Integer>> byTopic = new HashMap<>();
      for (Route route : member.owned()) {
        byTopic
            .computeIfAbsent(route.topicId, _ -> new ArrayList<>())
            .add(route.name().partition());
      }
      request.setTopicPartitions(
          byTopic.entrySet().stream()
              .map(
                  topic ->
                      new ConsumerGroupHeartbeatRequestData.TopicPartitions()
                          .setTopicId(topic.getKey())
                          .setPartitions(topic.getValue()))
              .toList());
    }
    return request;
  }

  private void answered(ConsumerGroupHeartbeatResponseData answer) {
    inFlight = false;
    failures = 0;
    epoch = answer.memberEpoch();
    heartbeatAfter(ownedIsNews ? 0 : answer.heartbeatIntervalMs());
    if (answer.assignment() != null && !leaving) {
      Set<Route> given = new LinkedHashSet<>();
      for (var topic : answer.assignment().topicPartitions()) {
        member.client.routes.all().stream()
            .filter(route -> route.topicId.equals(topic.topicId()))
            .filter(route -> topic.partitions().contains(route.name().partition()))
            .forEach(given::add);
      }
      target = given;
      reconcile();
    }
  }

  private void reconcile() {
    Set<Route> wanted = target;
    if (wanted == null || revoking) {
      return;
    }
    List<Route> owned = member.owned();
    List<Route> taken = owned.stream().filter(route -> !wanted.contains(route)).toList();
    if (!taken.isEmpty()) {
      revoking = true;
      member.revoke(
          taken,
          () -> {
            revoking = false;
            acknowledge();
            reconcile();
          });
      return;
    }
    target = null;
    if (wanted.size() > owned.size()) {
      member.gain(wanted.stream().filter(route -> !owned.contains(route)).toList());
      acknowledge();
    }
  }

  private void acknowledge() {
    ownedIsNews = true;
    heartbeatAfter(0);
  }

  private void failed(Errors error) {
    inFlight = false;
    if (error == Errors.FENCED_MEMBER_EPOCH || error == Errors.UNKNOWN_MEMBER_ID) {
      epoch = 0;
      target = null;
      member.loseAll();
    } else {
      member.reportUnlessRetriable("heartbeat", error);
    }
    heartbeatAfter(Stock.RETRY_BACKOFF.backoff(failures++));
  }

  private void heartbeatAfter(long ms) {
    int mine = ++timer;
    member.client.after(
        ms,
        () -> {
          if (mine == timer) {
            heartbeat();
          }
        });
  }
}
