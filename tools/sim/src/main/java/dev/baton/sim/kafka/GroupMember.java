package dev.baton.sim.kafka;

import dev.baton.sim.kafka.KafkaClient.Answer;
import dev.baton.sim.kafka.KafkaClient.Coordinator;
import dev.baton.sim.world.Violation;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;

/**
 * The consumer of a pipeline, as far as its group sees it. Until it joins, it is one that assigns
 * itself its partitions. It joins by KIP-848, as the classic protocol draws member ids unseeded.
 */
public final class GroupMember {
  private static final int LEAVING_EPOCH = -1;

  private final KafkaClients clients;
  private final KafkaClient client;
  private final Coordinator coordinator;
  private String id = "";
  private int epoch = -1;

  public GroupMember(KafkaClients clients, String group) {
    this.clients = clients;
    client = new KafkaClient(clients, Library.JAVA_4);
    coordinator = new Coordinator(CoordinatorType.GROUP, group);
  }

  /**
   * Joins, and removes all earlier members as their session timeouts would. They do not notice.
   *
   * @param members the ids that have ever joined, to which it adds its own
   * @param done hears an error if it has been removed itself before it had the partition
   */
  public void takeOver(TopicPartition input, List<String> members, Consumer<Errors> done) {
    List<String> earlier = List.copyOf(members);
    id = "member" + clients.nextSerial();
    epoch = 0;
    members.add(id);
    join(input, earlier, 0, done);
  }

  /** Gives the group's offset, or zero if it has none. */
  public void fetchOffset(TopicPartition partition, boolean stable, LongConsumer done) {
    var check = clients.checks.offsetAsked(coordinator.key(), partition);
    var topic =
        new OffsetFetchRequestData.OffsetFetchRequestTopic()
            .setName(partition.topic())
            .setPartitionIndexes(List.of(partition.partition()));
    client.insist(
        coordinator,
        new OffsetFetchRequestData()
            .setGroupId(coordinator.key())
            .setRequireStable(stable)
            .setTopics(List.of(topic)),
        answer -> {
          if (!answer.isOk()) {
            throw new Violation(
                "ErrorsAreTrue", client + " got " + answer.error() + " for an offset");
          }
          var found =
              answer.as(OffsetFetchResponseData.class).topics().getFirst().partitions().getFirst();
          long offset = Math.max(found.committedOffset(), 0);
          check.accept(offset, found.metadata());
          done.accept(offset);
        });
  }

  public void die() {
    client.die();
  }

  Coordinator coordinator() {
    return coordinator;
  }

  String id() {
    return id;
  }

  int epoch() {
    return epoch;
  }

  /** An earlier member's join may arrive late, so the removals go round until one has helped. */
  private void join(TopicPartition input, List<String> earlier, int round, Consumer<Errors> done) {
    Consumer<Answer> next =
        answer -> {
          if (!answer.isOk()) {
            done.accept(answer.error());
            return;
          }
          var beat = answer.as(ConsumerGroupHeartbeatResponseData.class);
          epoch = beat.memberEpoch();
          if (beat.assignment() != null
              && beat.assignment().topicPartitions().stream()
                  .anyMatch(it -> it.partitions().contains(input.partition()))) {
            done.accept(Errors.NONE);
          } else {
            client.backOff(() -> join(input, earlier, round + 1, done));
          }
        };
    var request =
        heartbeat(id, epoch)
            .setRebalanceTimeoutMs(300_000)
            .setSubscribedTopicNames(List.of(input.topic()))
            .setTopicPartitions(List.of());
    if (earlier.isEmpty()) {
      client.insist(coordinator, request, next);
    } else {
      String rival = earlier.reversed().get(round % earlier.size());
      client.insist(
          coordinator,
          heartbeat(rival, LEAVING_EPOCH),
          _ -> client.insist(coordinator, request, next));
    }
  }

  private ConsumerGroupHeartbeatRequestData heartbeat(String member, int memberEpoch) {
    return new ConsumerGroupHeartbeatRequestData()
        .setGroupId(coordinator.key())
        .setMemberId(member)
        .setMemberEpoch(memberEpoch);
  }
}
