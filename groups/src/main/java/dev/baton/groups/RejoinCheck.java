package dev.baton.groups;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import dev.baton.core.api.Broker;
import dev.baton.core.api.Sender;
import dev.baton.core.model.Gather;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Requests;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.Topic;
import dev.baton.groups.request.AnswerRoom;
import dev.baton.groups.request.Asker;
import dev.baton.groups.request.Moment;
import dev.baton.groups.request.TopicIds;
import dev.baton.groups.routing.GroupClient;
import dev.baton.groups.shard.ClassicAssignments;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.DescribeGroupsResponseData.DescribedGroup;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.RequestHeader;

/**
 * Finds the classic members that would lose nothing by rejoining their groups, on the protocol
 * loop. A member goes on from its commits. Where it has none, only an empty partition has one place
 * at which it can start. Its connection cannot tell this if it has reopened since the member
 * joined, so the coordinator is asked for assignments and commits, as an admin client would.
 */
public final class RejoinCheck {
  /** A member that has not been cleared by then counts as at risk. */
  private static final long PATIENCE_MS = 2_000;

  private static final int GROUPS_AT_ONCE = 16;
  private static final int ANSWER_BYTES = 512 << 10;
  private static final short DESCRIBE_VERSION = 5;
  private static final short OFFSET_FETCH_VERSION = 7;

  public record Member(String group, String id) {}

  private final Broker broker;
  private final GroupApi groups;
  private final Set<Member> safe = new HashSet<>();
  private final Queue<Map.Entry<String, Set<Member>>> unchecked = new ArrayDeque<>();
  private boolean ended;

  /** Each is used once. */
  public RejoinCheck(Broker broker, GroupApi groups) {
    this.broker = broker;
    this.groups = groups;
  }

  public void findSafe(List<Member> members, Consumer<Set<Member>> done) {
    unchecked.addAll(members.stream().collect(groupingBy(Member::group, toSet())).entrySet());
    Scheduler.Timer limit = broker.scheduler().after(PATIENCE_MS, () -> end(done));
    var gather = new Gather();
    for (int i = 0; i < GROUPS_AT_ONCE; i++) {
      gather.partStarted();
      checkNextGroup(gather::partDone);
    }
    gather.then(
        () -> {
          limit.cancel();
          end(done);
        });
  }

  private void end(Consumer<Set<Member>> done) {
    if (!ended) {
      ended = true;
      unchecked.clear();
      done.accept(Set.copyOf(safe));
    }
  }

  private void checkNextGroup(Runnable allDone) {
    var next = unchecked.poll();
    if (next == null) {
      allDone.run();
      return;
    }
    String group = next.getKey();
    Runnable goOn = () -> broker.scheduler().soon(() -> checkNextGroup(allDone));
    ask(
        new DescribeGroupsRequestData().setGroups(List.of(group)),
        DESCRIBE_VERSION,
        described ->
            ask(
                new OffsetFetchRequestData().setGroupId(group).setTopics(null),
                OFFSET_FETCH_VERSION,
                commits ->
                    checkMembers(
                        next.getValue(),
                        ((DescribeGroupsResponseData) described).groups(),
                        committedIn((OffsetFetchResponseData) commits),
                        goOn)));
  }

  private void checkMembers(
      Set<Member> asked,
      List<DescribedGroup> answer,
      Set<TopicPartition> committed,
      Runnable done) {
    var gather = new Gather();
    if (!answer.isEmpty() && answer.getFirst().errorCode() == Errors.NONE.code()) {
      for (var described : answer.getFirst().members()) {
        var member = new Member(answer.getFirst().groupId(), described.memberId());
        if (asked.remove(member)) {
          gather.partStarted();
          checkAssignment(member, described.memberAssignment(), committed, gather::partDone);
        }
      }
      // These are members no longer, so they have no position to lose.
      safe.addAll(asked);
    }
    gather.then(done);
  }

  private void checkAssignment(
      Member member, byte[] assignment, Set<TopicPartition> committed, Runnable done) {
    List<TopicPartition> assigned = ClassicAssignments.partitionsIn(assignment);
    clearIfEmpty(member, assigned.stream().filter(it -> !committed.contains(it)).iterator(), done);
  }

  private void clearIfEmpty(Member member, Iterator<TopicPartition> uncommitted, Runnable done) {
    var withRecords = new HashSet<PartitionId>();
    var gather = new Gather();
    uncommitted.forEachRemaining(
        named -> {
          Topic topic = broker.catalog().topic(named.topic());
          if (topic != null && TopicIds.has(topic, named.partition())) {
            var partition = new PartitionId(topic.getNumber(), named.partition());
            broker.call(
                partition,
                Requests.BARRIER,
                gather.part(
                    bounds -> {
                      if (!Replies.isOk(bounds) || bounds.getOffset() > bounds.getStartOffset()) {
                        withRecords.add(partition);
                      }
                    }));
          }
        });
    gather.then(
        () -> {
          if (withRecords.isEmpty()) {
            safe.add(member);
          }
          done.run();
        });
  }

  private static Set<TopicPartition> committedIn(OffsetFetchResponseData commits) {
    var committed = new HashSet<TopicPartition>();
    for (var topic : commits.topics()) {
      topic.partitions().stream()
          .filter(it -> it.committedOffset() >= 0)
          .forEach(it -> committed.add(new TopicPartition(topic.name(), it.partitionIndex())));
    }
    return committed;
  }

  private void ask(ApiMessage request, short version, Consumer<ApiMessage> done) {
    Scheduler clock = broker.scheduler();
    groups.handle(
        new GroupClient(
            0, "", "", GroupClient.Kind.JAVA, new Moment(clock.nowMs(), 0), clock.wallClockMs()),
        new Asker(Sender.SELF, 0, new AnswerRoom(ANSWER_BYTES, ANSWER_BYTES)),
        new RequestHeader(ApiKeys.forId(request.apiKey()), version, "", 0),
        request,
        done);
  }
}
