package dev.baton.adopt.link;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.AlterPartitionRequestData;
import org.apache.kafka.common.message.AlterPartitionRequestData.BrokerState;
import org.apache.kafka.common.message.AlterPartitionRequestData.PartitionData;
import org.apache.kafka.common.message.AlterPartitionRequestData.TopicData;
import org.apache.kafka.common.message.AlterPartitionResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.AlterPartitionRequest;
import org.apache.kafka.image.ClusterImage;

/**
 * Sends AlterPartition requests, one at a time, each with all changes that came meanwhile. The
 * controller commits a connection's requests one by one, and writes are closed while a change
 * waits.
 */
final class IsrChanges {
  /** Well below the records that the controller allows for one request. */
  private static final int MAX_PARTITIONS = 1_000;

  private record Key(Uuid topicId, int index) {}

  private record Change(
      Key key, BrokerState leader, PartitionData next, CompletableFuture<Integer> leaderEpoch) {}

  private final Function<AbstractRequest.Builder<?>, CompletableFuture<AbstractResponse>>
      controller;
  private List<Change> waiting = new ArrayList<>();
  private boolean sending;

  IsrChanges(Function<AbstractRequest.Builder<?>, CompletableFuture<AbstractResponse>> controller) {
    this.controller = controller;
  }

  synchronized CompletableFuture<Integer> add(
      KafkaPartition seen, List<Integer> isr, ClusterImage brokers) {
    Function<Integer, BrokerState> state =
        id -> new BrokerState().setBrokerId(id).setBrokerEpoch(brokers.brokerEpoch(id));
    var next =
        new PartitionData()
            .setPartitionIndex(seen.index())
            .setLeaderEpoch(seen.leaderEpoch())
            .setPartitionEpoch(seen.partitionEpoch())
            .setNewIsrWithEpochs(isr.stream().map(state).toList());
    var change =
        new Change(
            new Key(seen.topicId(), seen.index()),
            state.apply(seen.leader()),
            next,
            new CompletableFuture<>());
    waiting.add(change);
    if (!sending) {
      sendNext();
    }
    return change.leaderEpoch();
  }

  /** A request speaks for one leader, and names a partition once. */
  private synchronized void sendNext() {
    sending = !waiting.isEmpty();
    if (!sending) {
      return;
    }
    BrokerState leader = waiting.getFirst().leader();
    var sent = new HashMap<Key, Change>();
    var topics = new LinkedHashMap<Uuid, TopicData>();
    var left = new ArrayList<Change>();
    for (Change change : waiting) {
      if (sent.size() < MAX_PARTITIONS
          && change.leader().equals(leader)
          && sent.putIfAbsent(change.key(), change) == null) {
        topics
            .computeIfAbsent(change.key().topicId(), id -> new TopicData().setTopicId(id))
            .partitions()
            .add(change.next());
      } else {
        left.add(change);
      }
    }
    waiting = left;
    var request =
        new AlterPartitionRequestData()
            .setBrokerId(leader.brokerId())
            .setBrokerEpoch(leader.brokerEpoch())
            .setTopics(List.copyOf(topics.values()));
    var _ =
        controller
            .apply(new AlterPartitionRequest.Builder(request))
            .thenAccept(response -> complete(sent, (AlterPartitionResponseData) response.data()))
            .whenComplete(
                (_, failure) -> {
                  Throwable cause =
                      failure != null ? failure : Errors.UNKNOWN_SERVER_ERROR.exception();
                  sent.values()
                      .forEach(unanswered -> unanswered.leaderEpoch().completeExceptionally(cause));
                  sendNext();
                });
  }

  private static void complete(Map<Key, Change> sent, AlterPartitionResponseData answer) {
    Errors.forCode(answer.errorCode()).maybeThrow();
    for (var topic : answer.topics()) {
      for (var outcome : topic.partitions()) {
        Change change = sent.remove(new Key(topic.topicId(), outcome.partitionIndex()));
        if (change != null && outcome.errorCode() == Errors.NONE.code()) {
          change.leaderEpoch().complete(outcome.leaderEpoch());
        } else if (change != null) {
          change
              .leaderEpoch()
              .completeExceptionally(Errors.forCode(outcome.errorCode()).exception());
        }
      }
    }
  }
}
