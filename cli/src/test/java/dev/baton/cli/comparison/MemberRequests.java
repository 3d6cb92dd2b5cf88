package dev.baton.cli.comparison;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Subscription;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData.MemberIdentity;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData.SyncGroupRequestAssignment;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.Utils;

/** Membership by both protocols. A group has one member at a time, so that no request waits. */
final class MemberRequests {
  record Member(String id, int epoch) {
    static final Member NONE = new Member("", -1);
  }

  /** No timer ends during a run. */
  private static final int TIMEOUT_MS = 1_000_000;

  private final Session session;
  private final Topics topics;
  private final Map<String, Member> members = new HashMap<>();
  private final Set<String> staticGroups = new HashSet<>();

  MemberRequests(Session session, Topics topics) {
    this.session = session;
    this.topics = topics;
  }

  String anyGroup() {
    return session.odd("empty group id")
        ? ""
        : session.name(session.pick(List.of("classic", "modern", "simple")) + session.below(2));
  }

  /** The group's member, if it has one, or an impostor. */
  Member anyMember(String group) {
    Member member = members.getOrDefault(group, Member.NONE);
    if (session.odd("unknown member")) {
      return new Member("nobody", 1);
    }
    return session.odd("wrong generation") ? new Member(member.id, member.epoch + 5) : member;
  }

  void join() {
    short version = session.nextVersion(ApiKeys.JOIN_GROUP);
    String group = group("classic");
    var subscription =
        ConsumerProtocol.serializeSubscription(new Subscription(List.of(topics.lasting())));
    var request =
        new JoinGroupRequestData()
            .setGroupId(group)
            .setMemberId(anyMember(group).id)
            .setSessionTimeoutMs(session.odd("short session") ? 1 : TIMEOUT_MS)
            .setRebalanceTimeoutMs(TIMEOUT_MS)
            .setProtocolType(session.odd("no protocol type") ? "" : "consumer");
    if (!session.odd("no protocols")) {
      request
          .protocols()
          .add(
              new JoinGroupRequestProtocol()
                  .setName("range")
                  .setMetadata(Utils.toArray(subscription)));
    }
    if (version >= 5
        && !session.isOdd()
        && (staticGroups.contains(group) || (!members.containsKey(group) && session.oneIn(2)))) {
      // A static member that restarts comes back without its member id.
      request.setGroupInstanceId("static").setMemberId(session.oneIn(2) ? "" : request.memberId());
      staticGroups.add(group);
    }
    var answer = join(request, version);
    if (answer.errorCode() == Errors.MEMBER_ID_REQUIRED.code()) {
      answer = join(request.setMemberId(answer.memberId()), version);
    }
    if (answer.errorCode() == 0) {
      members.put(group, new Member(answer.memberId(), answer.generationId()));
    }
  }

  private JoinGroupResponseData join(JoinGroupRequestData request, short version) {
    return session
        .compare(request, version, JoinGroupResponseData.class, answer -> alias(answer.memberId()))
        .orElseThrow();
  }

  void sync() {
    short version = session.nextVersion(ApiKeys.SYNC_GROUP);
    String group = group("classic");
    Member member = anyMember(group);
    var request =
        new SyncGroupRequestData()
            .setGroupId(group)
            .setMemberId(member.id)
            .setGenerationId(member.epoch)
            .setProtocolType(session.odd("no protocol type") ? null : "consumer")
            .setProtocolName(session.odd("other protocol") ? "sticky" : "range");
    request
        .assignments()
        .add(new SyncGroupRequestAssignment().setMemberId(member.id).setAssignment(new byte[] {1}));
    session.compare(request, version, SyncGroupResponseData.class);
  }

  void heartbeat() {
    short version = session.nextVersion(ApiKeys.HEARTBEAT);
    String group = session.oneIn(4) ? anyGroup() : group("classic");
    Member member = anyMember(group);
    var request =
        new HeartbeatRequestData()
            .setGroupId(group)
            .setMemberId(member.id)
            .setGenerationId(member.epoch)
            .setGroupInstanceId(version >= 3 && session.odd("unknown instance") ? "static" : null);
    session.compare(request, version, HeartbeatResponseData.class);
  }

  void leave() {
    short version = session.nextVersion(ApiKeys.LEAVE_GROUP);
    String group = group("classic");
    String id = anyMember(group).id;
    var request = new LeaveGroupRequestData().setGroupId(group);
    if (version < 3) {
      request.setMemberId(id);
    } else {
      request.members().add(new MemberIdentity().setMemberId(id));
    }
    session.compare(request, version, LeaveGroupResponseData.class);
    if (id.equals(members.getOrDefault(group, Member.NONE).id)) {
      members.remove(group);
      staticGroups.remove(group);
    }
  }

  void consumerHeartbeat() {
    short version = session.nextVersion(ApiKeys.CONSUMER_GROUP_HEARTBEAT);
    String group = group("modern");
    var request = new ConsumerGroupHeartbeatRequestData().setGroupId(group);
    if (members.containsKey(group)) {
      Member member = anyMember(group);
      request.setMemberId(member.id).setMemberEpoch(session.oneIn(5) ? -1 : member.epoch);
    } else {
      request
          .setMemberId(version == 0 || session.odd("no member id") ? "" : "member")
          .setRebalanceTimeoutMs(session.odd("no rebalance timeout") ? -1 : TIMEOUT_MS)
          .setSubscribedTopicNames(session.odd("no topics") ? null : List.of(topics.lasting()))
          .setTopicPartitions(session.odd("no partitions") ? null : List.of());
    }
    if (session.odd("unknown assignor")) {
      request.setServerAssignor("lottery");
    } else if (session.odd("empty rack")) {
      request.setRackId("");
    } else if (session.odd("illegal epoch")) {
      request.setMemberEpoch(-2 - session.below(2));
    } else if (version >= 1 && session.odd("illegal regex")) {
      request.setSubscribedTopicRegex("[");
    }
    var answer =
        session
            .compare(
                request,
                version,
                ConsumerGroupHeartbeatResponseData.class,
                a -> alias(a.memberId()))
            .orElseThrow();
    if (answer.errorCode() == 0 && answer.memberEpoch() < 0) {
      members.remove(group);
    } else if (answer.errorCode() == 0) {
      members.put(group, new Member(answer.memberId(), answer.memberEpoch()));
    }
  }

  private String group(String kind) {
    return session.odd("empty group id") ? "" : session.name(kind + session.below(2));
  }

  private void alias(String memberId) {
    if (memberId != null && !memberId.isEmpty()) {
      session.alias(memberId, "member of call " + session.calls().size());
    }
  }
}
