package dev.baton.kafka.admin;

import dev.baton.core.model.PartitionId;
import dev.baton.core.model.ProducerPosition;
import dev.baton.core.proto.Topic;
import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.routing.MetadataCache;
import dev.baton.kafka.wire.Client;
import dev.baton.kafka.wire.Exchange;
import dev.baton.kafka.wire.ShownTransactions;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.DescribeProducersRequestData;
import org.apache.kafka.common.message.DescribeProducersResponseData;
import org.apache.kafka.common.message.DescribeProducersResponseData.PartitionResponse;
import org.apache.kafka.common.message.DescribeProducersResponseData.ProducerState;
import org.apache.kafka.common.message.DescribeProducersResponseData.TopicResponse;
import org.apache.kafka.common.protocol.Errors;

/**
 * DescribeProducers. Any member answers from its own replica, once that is known to be current, and
 * another node asks the leader. Producers age by a steady clock here, so their last timestamps are
 * not known.
 */
public final class ProducersApi {
  /** Once an answer has this many, its further partitions are refused. */
  private static final int MAX_PRODUCERS = 50_000;

  private record Question(Client asker, PartitionId partition, PartitionResponse result) {}

  private final Mirror mirror;
  private final MetadataCache metadataCache;

  public ProducersApi(Mirror mirror, MetadataCache metadataCache) {
    this.mirror = mirror;
    this.metadataCache = metadataCache;
  }

  public void serve(Exchange exchange, DescribeProducersRequestData request) {
    if (exchange.awaitCatalog()) {
      return;
    }
    var response = new DescribeProducersResponseData();
    var questions = new ArrayDeque<Question>();
    for (var asked : request.topics()) {
      Topic topic = metadataCache.topic(asked.name());
      var results = new TopicResponse().setName(asked.name());
      response.topics().add(results);
      Errors ifMissing =
          org.apache.kafka.common.internals.Topic.isValid(asked.name())
              ? MetadataCache.missing(exchange.isCatalogConfirmed(), topic, Uuid.ZERO_UUID)
              : Errors.INVALID_TOPIC_EXCEPTION;
      for (int index : asked.partitionIndexes()) {
        var result = new PartitionResponse().setPartitionIndex(index);
        results.partitions().add(result);
        PartitionId partition = MetadataCache.partition(topic, index);
        if (partition == null) {
          result.setErrorCode(ifMissing.code());
        } else {
          questions.add(new Question(exchange.client(), partition, result));
        }
      }
    }
    confirmReplicas(
        questions.stream().map(Question::partition).distinct().toList(),
        current -> askInTurn(questions, current, MAX_PRODUCERS, () -> exchange.answer(response)));
  }

  /** All at once, as each may wait for a leader. */
  private void confirmReplicas(
      List<PartitionId> partitions, Consumer<Map<PartitionId, Boolean>> done) {
    var current = new HashMap<PartitionId, Boolean>();
    if (partitions.isEmpty()) {
      done.accept(current);
    }
    for (PartitionId partition : partitions) {
      mirror.<Boolean>ask(
          (core, answer) -> core.confirmReplica(partition, answer),
          isCurrent -> {
            current.put(partition, isCurrent);
            if (current.size() == partitions.size()) {
              done.accept(current);
            }
          });
    }
  }

  /** One partition in each turn of the protocol loop, so that writes pass in between. */
  private void askInTurn(
      Queue<Question> questions, Map<PartitionId, Boolean> current, int room, Runnable done) {
    if (questions.isEmpty() || room <= 0) {
      for (Question unasked : questions) {
        unasked.result.setErrorCode(Errors.MESSAGE_TOO_LARGE.code());
        unasked.result.setErrorMessage("The answer is full: ask for fewer partitions");
      }
      done.run();
      return;
    }
    Question next = questions.remove();
    mirror.<Optional<List<ProducerPosition>>>ask(
        (core, answer) -> core.producers(next.partition, answer),
        found -> {
          if (found.isPresent() && current.getOrDefault(next.partition, false)) {
            next.asker.setShownTransactions(ShownTransactions.of(next.partition, found.get()));
            next.result.setActiveProducers(
                found.get().stream().map(ProducersApi::stateOf).toList());
          } else {
            next.result.setErrorCode(Errors.NOT_LEADER_OR_FOLLOWER.code());
          }
          askInTurn(questions, current, room - next.result.activeProducers().size(), done);
        });
  }

  private static ProducerState stateOf(ProducerPosition producer) {
    return new ProducerState()
        .setProducerId(producer.id())
        .setProducerEpoch(producer.epoch())
        .setLastSequence(producer.lastSequence())
        .setCurrentTxnStartOffset(producer.openFrom())
        .setCoordinatorEpoch(-1);
  }
}
