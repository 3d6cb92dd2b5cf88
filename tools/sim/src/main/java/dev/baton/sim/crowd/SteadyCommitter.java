package dev.baton.sim.crowd;

import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.protocol.Errors;

/** A group with no members, which commits a position each second, for its partitions in turn. */
final class SteadyCommitter {
  private static final long PERIOD_MS = 1_000;

  private final Crowd crowd;
  private final String group;
  private final List<Integer> partitions;
  private final JavaClient client;
  private int coordinator = -1;
  private boolean due;
  private boolean asking;
  private int turn;

  SteadyCommitter(Crowd crowd, int number, List<Integer> partitions) {
    this.crowd = crowd;
    this.partitions = partitions;
    group = "group-" + number;
    client = new JavaClient(crowd, "consumer-" + group, List.of(), 1, this::commitIfDue);
  }

  void start() {
    client.start(() -> crowd.timeline.afterMs(crowd.dice.nextLong(PERIOD_MS), this::tick));
  }

  private void tick() {
    due = true;
    commitIfDue();
    crowd.timeline.afterMs(PERIOD_MS, this::tick);
  }

  private void commitIfDue() {
    if (!due || asking) {
      return;
    } else if (coordinator < 0) {
      findCoordinator();
      return;
    }
    NodeLink link = client.withRoom(coordinator);
    if (link != null) {
      due = false;
      link.send(
          nextCommit(),
          OffsetCommitResponseData.class,
          answer -> coordinator = answer != null && isAccepted(answer) ? coordinator : -1);
    } else if (client.isBackingOff(coordinator)) {
      coordinator = -1;
    }
  }

  private static boolean isAccepted(OffsetCommitResponseData answer) {
    return answer.topics().getFirst().partitions().getFirst().errorCode() == Errors.NONE.code();
  }

  private OffsetCommitRequestData nextCommit() {
    int partition = partitions.get(turn++ % partitions.size());
    TopicPartition name = crowd.nameOf(partition);
    var offset =
        new OffsetCommitRequestPartition()
            .setPartitionIndex(name.partition())
            .setCommittedOffset(crowd.positions[partition]);
    return new OffsetCommitRequestData()
        .setGroupId(group)
        .setTopics(
            List.of(
                new OffsetCommitRequestTopic()
                    .setName(name.topic())
                    .setPartitions(List.of(offset))));
  }

  private void findCoordinator() {
    asking = true;
    client.askAnyNode(
        new FindCoordinatorRequestData().setCoordinatorKeys(List.of(group)),
        FindCoordinatorResponseData.class,
        answer -> {
          asking = false;
          coordinator = answer == null ? -1 : answer.coordinators().getFirst().nodeId();
          due &= coordinator >= 0;
        });
  }
}
