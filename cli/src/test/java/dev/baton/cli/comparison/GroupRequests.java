package dev.baton.cli.comparison;

import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestPartition;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestTopic;
import org.apache.kafka.common.message.OffsetDeleteResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopic;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopics;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;

/** Groups' offsets, and listing, describing and deleting groups. */
final class GroupRequests {
  private final Session session;
  private final Topics topics;
  private final MemberRequests members;

  /** Commits only rise, as a seek back is refused for a while after a change of connection. */
  private long offset;

  GroupRequests(Session session, Topics topics, MemberRequests members) {
    this.session = session;
    this.topics = topics;
    this.members = members;
  }

  void awaitCoordinator() {
    var find = new FindCoordinatorRequestData().setCoordinatorKeys(List.of("any"));
    var describe = new DescribeGroupsRequestData().setGroups(List.of("any"));
    do {
      session.ask(find, FindCoordinatorResponseData.class);
    } while (session.ask(describe, DescribeGroupsResponseData.class).groups().getFirst().errorCode()
        != Errors.GROUP_ID_NOT_FOUND.code());
  }

  void commit() {
    short version = session.nextVersion(ApiKeys.OFFSET_COMMIT);
    String group = members.anyGroup();
    var member = session.oneIn(8) ? MemberRequests.Member.NONE : members.anyMember(group);
    String name = topics.any();
    var topic = new OffsetCommitRequestTopic().setName(name).setTopicId(topics.id(name));
    int epoch = topics.epoch(topic.topicId());
    for (int count = 1 + session.below(2); count > 0; count--) {
      topic
          .partitions()
          .add(
              new OffsetCommitRequestPartition()
                  .setPartitionIndex(topics.anyPartition())
                  .setCommittedOffset(++offset)
                  .setCommittedLeaderEpoch(topics.anyEpoch(name, 1))
                  .setCommittedMetadata(
                      session.oneIn(3) ? null : session.pick(List.of("", "note"))));
    }
    boolean longMetadata = session.odd("long metadata");
    if (longMetadata) {
      topic
          .partitions()
          .add(
              new OffsetCommitRequestPartition()
                  .setPartitionIndex(2)
                  .setCommittedMetadata("x".repeat(5_000)));
    }
    if (member.epoch() < 0 && session.odd("negative offset")) {
      topic.partitions().getLast().setCommittedOffset(-1 - session.below(2));
    }
    boolean earlier = topics.isRecreated(name) && !session.isOdd() && session.oneIn(2);
    if (earlier) {
      session.mark("earlier epoch");
      topic.partitions().forEach(it -> it.setCommittedLeaderEpoch(0));
    }
    var request =
        new OffsetCommitRequestData()
            .setGroupId(group)
            .setMemberId(member.id())
            .setGenerationIdOrMemberEpoch(member.epoch())
            .setTopics(List.of(topic));
    if (group.isEmpty()) {
      // Every seed shares the group without a name, so it commits only what is refused.
      topic.partitions().forEach(partition -> partition.setPartitionIndex(99));
    }
    boolean future = topic.partitions().stream().anyMatch(it -> it.committedLeaderEpoch() > epoch);
    if (future) {
      session.mark("future epoch");
    }
    session.compare(request, version, OffsetCommitResponseData.class);
    if (future || earlier) {
      // Whatever became of it, both brokers must hold the same for later reads.
      topic.partitions().forEach(it -> it.setCommittedLeaderEpoch(epoch));
      // After a refusal, a partition that is named twice would seek back.
      topic.partitions().stream()
          .filter(it -> it.committedOffset() > 0)
          .forEach(it -> it.setCommittedOffset(++offset));
      if (longMetadata) {
        session.mark("long metadata");
      }
      session.compare(request, version, OffsetCommitResponseData.class);
    }
  }

  void fetchOffsets() {
    short version = session.nextVersion(ApiKeys.OFFSET_FETCH);
    String name = topics.any();
    List<Integer> partitions = List.of(topics.anyPartition(), 2);
    boolean all = version >= 2 && session.oneIn(3);
    var request = new OffsetFetchRequestData().setRequireStable(version >= 7 && session.oneIn(2));
    if (version < 8) {
      var topic = new OffsetFetchRequestTopic().setName(name).setPartitionIndexes(partitions);
      request.setGroupId(members.anyGroup()).setTopics(all ? null : List.of(topic));
    } else {
      var topic = new OffsetFetchRequestTopics().setName(name).setTopicId(topics.id(name));
      for (String id : anyGroups()) {
        var group =
            new OffsetFetchRequestGroup()
                .setGroupId(id)
                .setTopics(all ? null : List.of(topic.setPartitionIndexes(partitions)));
        if (!session.isOdd() && session.oneIn(3)) {
          var member = members.anyMember(id);
          group.setMemberId(member.id()).setMemberEpoch(member.epoch());
        }
        request.groups().add(group);
      }
    }
    session.compare(request, version, OffsetFetchResponseData.class, this::countEpochsFromFirst);
  }

  private void countEpochsFromFirst(OffsetFetchResponseData answer) {
    for (var topic : answer.topics()) {
      int first = topics.epoch(topics.id(topic.name()));
      topic.partitions().stream()
          .filter(it -> it.committedLeaderEpoch() >= 0)
          .forEach(it -> it.setCommittedLeaderEpoch(it.committedLeaderEpoch() - first));
    }
    for (var topic : answer.groups().stream().flatMap(it -> it.topics().stream()).toList()) {
      int first = topics.epoch(topic.name().isEmpty() ? topic.topicId() : topics.id(topic.name()));
      topic.partitions().stream()
          .filter(it -> it.committedLeaderEpoch() >= 0)
          .forEach(it -> it.setCommittedLeaderEpoch(it.committedLeaderEpoch() - first));
    }
  }

  void deleteOffsets() {
    short version = session.nextVersion(ApiKeys.OFFSET_DELETE);
    var partition = new OffsetDeleteRequestPartition().setPartitionIndex(topics.anyPartition());
    var request = new OffsetDeleteRequestData().setGroupId(members.anyGroup());
    request
        .topics()
        .add(
            new OffsetDeleteRequestTopic().setName(topics.any()).setPartitions(List.of(partition)));
    session.compare(request, version, OffsetDeleteResponseData.class);
  }

  void list() {
    short version = session.nextVersion(ApiKeys.LIST_GROUPS);
    var request = new ListGroupsRequestData();
    if (version >= 4 && session.oneIn(2)) {
      request.statesFilter().add(session.pick(List.of("Empty", "stable", "Confused")));
    }
    if (version >= 5 && session.oneIn(2)) {
      request.typesFilter().add(session.pick(List.of("classic", "Consumer", "share", "Odd")));
    }
    session.compare(
        request,
        version,
        ListGroupsResponseData.class,
        answer -> answer.groups().removeIf(group -> !session.owns(group.groupId())));
  }

  void describe() {
    short version = session.nextVersion(ApiKeys.DESCRIBE_GROUPS);
    var request =
        new DescribeGroupsRequestData()
            .setGroups(anyGroups())
            .setIncludeAuthorizedOperations(version >= 3 && session.oneIn(3));
    session.compare(request, version, DescribeGroupsResponseData.class);
  }

  void describeConsumers() {
    short version = session.nextVersion(ApiKeys.CONSUMER_GROUP_DESCRIBE);
    var request =
        new ConsumerGroupDescribeRequestData()
            .setGroupIds(anyGroups())
            .setIncludeAuthorizedOperations(session.oneIn(3));
    session.compare(request, version, ConsumerGroupDescribeResponseData.class);
  }

  void delete() {
    short version = session.nextVersion(ApiKeys.DELETE_GROUPS);
    var request = new DeleteGroupsRequestData().setGroupsNames(anyGroups());
    session.compare(request, version, DeleteGroupsResponseData.class);
  }

  private List<String> anyGroups() {
    var groups = new ArrayList<>(List.of(members.anyGroup()));
    String other = members.anyGroup();
    if (session.odd("named twice")) {
      groups.add(groups.getFirst());
    } else if (!groups.contains(other)) {
      groups.add(other);
    }
    return groups;
  }
}
