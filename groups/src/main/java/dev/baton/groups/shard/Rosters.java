package dev.baton.groups.shard;

import static org.apache.kafka.coordinator.group.classic.ClassicGroupState.PREPARING_REBALANCE;

import com.dynatrace.hash4j.hashing.Hashing;
import com.google.protobuf.ByteString;
import dev.baton.core.proto.KeyedWrite;
import dev.baton.groups.proto.RosterHead;
import dev.baton.groups.proto.RosterKey;
import dev.baton.groups.proto.RosterMember;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocolCollection;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.Group;
import org.apache.kafka.coordinator.group.classic.ClassicGroup;
import org.apache.kafka.coordinator.group.classic.ClassicGroupMember;
import org.apache.kafka.coordinator.group.generated.GroupMetadataKey;
import org.apache.kafka.coordinator.group.generated.GroupMetadataValue;
import org.apache.kafka.coordinator.group.modern.consumer.ConsumerGroup;
import org.apache.kafka.server.common.ApiMessageAndVersion;
import org.jspecify.annotations.Nullable;

/**
 * Logs what a classic group holds only in memory, and puts it back at load.
 *
 * <p>Kafka logs such a group when a rebalance ends, with each member's chosen protocol alone. That
 * leaves out the other protocols, a rebalance that is due, and the generation and member ids that a
 * rebalance under way has handed out. A roster has these. It is brought up to date by comparing it
 * with the group after an operation, so it does not matter which operation made the change.
 *
 * <p>Earlier builds ignore rosters. So one names the record that it amends, and is void without it.
 */
final class Rosters {
  /** A roster may be larger than one entry of the log. */
  private static final int BYTES_PER_WRITE = 2 << 20;

  private static final class Roster {
    long recordHash;
    int recordGeneration;
    boolean recordHasMembers;
    boolean rebalancing;

    /** The generation in which the group was loaded with no roster, if it was. */
    int partialIn = -1;

    @Nullable RosterHead head;

    /** The logged members. Each join replaces a member's protocols, so they show any change. */
    final Map<String, JoinGroupRequestProtocolCollection> members = new HashMap<>();

    final RosterTopics topics;

    Roster(String group, ShardBudget budget) {
      topics = new RosterTopics(group, budget);
    }
  }

  private final ShardLog log;
  private final ShardBudget budget;
  private final Function<String, @Nullable Group> groups;
  private final NavigableMap<String, Roster> rosters = new TreeMap<>();

  /** The groups to compare, and whether members may have changed while the head has not. */
  private final Map<String, Boolean> touched = new LinkedHashMap<>();

  /** Until the groups have loaded. */
  private final Map<String, Map<String, RosterMember>> loaded = new HashMap<>();

  Rosters(ShardLog log, ShardBudget budget, Function<String, @Nullable Group> groups) {
    this.log = log;
    this.budget = budget;
    this.groups = groups;
  }

  /** Takes any pair of the shard's state. */
  void load(ByteString key, ByteString value) {
    if (key.startsWith(ShardLog.ROSTER_HEAD_PREFIX)) {
      String group = key.substring(ShardLog.ROSTER_HEAD_PREFIX.size()).toStringUtf8();
      of(group).head = ShardLog.parse(RosterHead.parser(), value);
    } else if (key.startsWith(ShardLog.ROSTER_MEMBER_PREFIX)) {
      var name =
          ShardLog.parse(RosterKey.parser(), key.substring(ShardLog.ROSTER_MEMBER_PREFIX.size()));
      of(name.getGroup()).members.put(name.getMember(), new JoinGroupRequestProtocolCollection());
      RosterMember member = ShardLog.parse(RosterMember.parser(), value);
      loaded
          .computeIfAbsent(name.getGroup(), _ -> new LinkedHashMap<>())
          .put(name.getMember(), member);
    } else if (key.startsWith(ShardLog.ROSTER_TOPICS_PREFIX)) {
      var name =
          ShardLog.parse(RosterKey.parser(), key.substring(ShardLog.ROSTER_TOPICS_PREFIX.size()));
      of(name.getGroup()).topics.load(name.getTopics(), value);
    }
  }

  /** Takes any of Kafka's records, as it is loaded or logged. */
  void onRecord(CoordinatorRecord record, ByteString value) {
    if (record.key() instanceof GroupMetadataKey key) {
      var group = record.value() == null ? null : (GroupMetadataValue) record.value().message();
      Roster roster = of(key.group());
      roster.recordHash =
          group == null ? 0 : Hashing.xxh3_64().hashBytesToLong(value.toByteArray());
      roster.recordGeneration = group == null ? 0 : group.generation();
      roster.recordHasMembers = group != null && !group.members().isEmpty();
      roster.rebalancing = false;
      touch(key.group(), true);
    }
  }

  /** Amends the loaded groups, and returns those that must rebalance. */
  List<String> restore(Consumer<CoordinatorRecord> replay) {
    touched.clear();
    var rebalancing = new ArrayList<String>();
    rosters.forEach(
        (name, roster) -> {
          loaded.getOrDefault(name, Map.of()).forEach(roster.topics::note);
          RosterHead head = roster.head;
          boolean holds =
              head != null
                  && head.getRecordHash() == roster.recordHash
                  && !(groups.apply(name) instanceof ConsumerGroup);
          if (head != null && holds) {
            restore(name, roster, head, replay);
            if (head.getRebalancing()) {
              rebalancing.add(name);
            }
          } else if (roster.recordHasMembers) {
            roster.partialIn = roster.recordGeneration;
          }
          if (!holds && (head != null || !roster.members.isEmpty() || !roster.topics.isEmpty())) {
            touch(name, true);
          }
        });
    loaded.clear();
    return rebalancing;
  }

  private void restore(
      String name, Roster roster, RosterHead head, Consumer<CoordinatorRecord> replay) {
    Map<String, RosterMember> members = loaded.getOrDefault(name, Map.of());
    roster.rebalancing = head.getRebalancing();
    roster.partialIn = head.getPartial() ? head.getGeneration() : -1;
    if (roster.rebalancing) {
      replay.accept(recordOf(name, head, members));
    }
    if (groups.apply(name) instanceof ClassicGroup group) {
      members.forEach(
          (id, member) -> {
            var protocols = protocolsOf(member, roster.topics);
            if (group.hasMember(id)
                && (roster.rebalancing || protocols.find(head.getProtocol()) != null)) {
              group.updateMember(
                  group.member(id),
                  protocols,
                  member.getRebalanceTimeoutMs(),
                  member.getSessionTimeoutMs(),
                  null);
              roster.members.put(id, protocols);
            }
          });
      budget.onChanged(name, group);
    }
  }

  /** Whether some of the group's members may offer protocols that it does not know of. */
  boolean isPartial(ClassicGroup group) {
    Roster roster = rosters.get(group.groupId());
    return roster != null && roster.partialIn == group.generationId();
  }

  void touch(String group, boolean membersMayDiffer) {
    touched.merge(group, membersMayDiffer, Boolean::logicalOr);
  }

  /** A timer's key is its kind, its group and perhaps a member, and any of them may hold a dash. */
  void touchOwnerOf(String timer) {
    String rest = timer.substring(timer.indexOf('-') + 1);
    for (String group = rosters.floorKey(rest); group != null; ) {
      if (rest.startsWith(group)) {
        touch(group, true);
        group = rosters.lowerKey(group);
      } else {
        int common = Arrays.mismatch(rest.toCharArray(), group.toCharArray());
        group = rosters.floorKey(rest.substring(0, common));
      }
    }
  }

  Set<String> touched() {
    return touched.keySet();
  }

  /** Adds what has changed to a write that the caller must log at once. */
  void update(KeyedWrite.Builder write) {
    touched.forEach((group, membersMayDiffer) -> update(group, membersMayDiffer, write));
    touched.clear();
  }

  private void update(String name, boolean membersMayDiffer, KeyedWrite.Builder write) {
    Roster roster = of(name);
    if (!(groups.apply(name) instanceof ClassicGroup group)) {
      updateMembers(name, roster, List.of(), write);
      updateHead(name, roster, null, write);
      rosters.remove(name);
      return;
    }
    roster.rebalancing |=
        group.isInState(PREPARING_REBALANCE) || group.generationId() != roster.recordGeneration;
    var head =
        RosterHead.newBuilder()
            .setRecordHash(roster.recordHash)
            .setRebalancing(roster.rebalancing)
            .setPartial(isPartial(group))
            .setGeneration(group.generationId())
            .setProtocolType(group.protocolType().orElse(""))
            .setProtocol(group.protocolName().orElse(""))
            .setLeader(Objects.requireNonNullElse(group.leaderOrNull(), ""))
            .build();
    if (membersMayDiffer || !Objects.equals(head, roster.head)) {
      // A new member has not been told its id, and its repeated join would get another.
      var wanted =
          group.allMembers().stream()
              .filter(
                  it -> !it.isNew() && (roster.rebalancing || it.supportedProtocols().size() > 1))
              .toList();
      updateMembers(name, roster, wanted, write);
      updateHead(name, roster, roster.recordHasMembers || !wanted.isEmpty() ? head : null, write);
    }
  }

  private static void updateHead(
      String group, Roster roster, @Nullable RosterHead head, KeyedWrite.Builder write) {
    if (!Objects.equals(head, roster.head)) {
      var pair =
          write
              .addPairsBuilder()
              .setKey(ShardLog.ROSTER_HEAD_PREFIX.concat(ByteString.copyFromUtf8(group)));
      if (head != null) {
        pair.setValue(head.toByteString());
      }
      roster.head = head;
    }
  }

  private void updateMembers(
      String group, Roster roster, List<ClassicGroupMember> wanted, KeyedWrite.Builder write) {
    var pairs = new ArrayList<KeyedWrite.Pair>();
    var gone = new HashSet<>(roster.members.keySet());
    wanted.forEach(member -> gone.remove(member.memberId()));
    for (String member : gone) {
      roster.members.remove(member);
      roster.topics.forget(member);
      pairs.add(pairOf(group, member).build());
    }
    for (ClassicGroupMember member : wanted) {
      if (isReplaced(roster, member)) {
        RosterMember value = valueOf(member, roster.topics, pairs);
        roster.topics.note(member.memberId(), value);
        pairs.add(pairOf(group, member.memberId()).setValue(value.toByteString()).build());
      }
    }
    roster.topics.dropUnnamed(pairs);
    var part = KeyedWrite.newBuilder();
    long bytes = 0;
    for (KeyedWrite.Pair pair : pairs) {
      part.addPairs(pair);
      bytes += pair.getSerializedSize();
      if (bytes >= BYTES_PER_WRITE) {
        log.append(part, () -> {});
        part = KeyedWrite.newBuilder();
        bytes = 0;
      }
    }
    write.addAllPairs(part.getPairsList());
  }

  @SuppressWarnings("ReferenceEquality")
  private static boolean isReplaced(Roster roster, ClassicGroupMember member) {
    var protocols = member.supportedProtocols();
    return roster.members.put(member.memberId(), protocols) != protocols;
  }

  private Roster of(String group) {
    return rosters.computeIfAbsent(group, _ -> new Roster(group, budget));
  }

  /** The record that Kafka would log if the rebalance ended now, with the old assignments. */
  private CoordinatorRecord recordOf(
      String name, RosterHead head, Map<String, RosterMember> members) {
    var value =
        new GroupMetadataValue()
            .setProtocolType(head.getProtocolType())
            .setProtocol(members.isEmpty() ? null : head.getProtocol())
            .setGeneration(head.getGeneration())
            .setLeader(members.containsKey(head.getLeader()) ? head.getLeader() : null);
    members.forEach(
        (id, member) -> {
          var chosen = protocolsOf(member, of(name).topics).find(head.getProtocol());
          String instance = member.hasInstanceId() ? member.getInstanceId() : null;
          value
              .members()
              .add(
                  new GroupMetadataValue.MemberMetadata()
                      .setMemberId(id)
                      .setGroupInstanceId(instance)
                      .setClientId(member.getClientId())
                      .setClientHost(member.getClientHost())
                      .setRebalanceTimeout(member.getRebalanceTimeoutMs())
                      .setSessionTimeout(member.getSessionTimeoutMs())
                      .setSubscription(chosen == null ? new byte[0] : chosen.metadata())
                      .setAssignment(assignmentOf(name, id, instance)));
        });
    return CoordinatorRecord.record(
        new GroupMetadataKey().setGroup(name),
        new ApiMessageAndVersion(value, value.highestSupportedVersion()));
  }

  private byte[] assignmentOf(String name, String member, @Nullable String instance) {
    if (groups.apply(name) instanceof ClassicGroup group) {
      String id = instance == null ? member : group.staticMemberId(instance);
      if (id != null && group.hasMember(id)) {
        return group.member(id).assignment();
      }
    }
    return new byte[0];
  }

  private static KeyedWrite.Pair.Builder pairOf(String group, String member) {
    var key = RosterKey.newBuilder().setGroup(group).setMember(member).build();
    return KeyedWrite.Pair.newBuilder()
        .setKey(ShardLog.ROSTER_MEMBER_PREFIX.concat(key.toByteString()));
  }

  private static RosterMember valueOf(
      ClassicGroupMember member, RosterTopics topics, List<KeyedWrite.Pair> pairs) {
    var value =
        RosterMember.newBuilder()
            .setClientId(member.clientId())
            .setClientHost(member.clientHost())
            .setRebalanceTimeoutMs(member.rebalanceTimeoutMs())
            .setSessionTimeoutMs(member.sessionTimeoutMs());
    member.groupInstanceId().ifPresent(value::setInstanceId);
    for (var protocol : member.supportedProtocols()) {
      value.addProtocols(topics.shorten(protocol.metadata(), pairs).setName(protocol.name()));
    }
    return value.build();
  }

  private static JoinGroupRequestProtocolCollection protocolsOf(
      RosterMember member, RosterTopics topics) {
    var protocols = new JoinGroupRequestProtocolCollection();
    for (var protocol : member.getProtocolsList()) {
      protocols.add(
          new JoinGroupRequestProtocol()
              .setName(protocol.getName())
              .setMetadata(topics.metadataOf(protocol)));
    }
    return protocols;
  }
}
